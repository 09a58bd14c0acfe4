package lock

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	scopeDirectory volume.InodeID = iota + 1
	scopeFile
)

func isAlwaysActive(volume.Region, uint64) bool { return true }

func TestFileOfADelegatedDirectoryIsNotDelegated(t *testing.T) {
	store := kv.NewMemory()
	delegations := LoadDelegations(store, isAlwaysActive, getLatestVersion)
	delegations.Delegate(store, scopeDirectory, 0, 1, 10, time.Time{})
	delegations.DelegateFile(store, scopeFile, scopeDirectory, 1, 1, 11)
	require.Equal(t, scopeDirectory, delegations.SelectScope(scopeFile, scopeDirectory))
	delegations.Yield(store, scopeDirectory, 10)
	delegations.DelegateFile(store, scopeFile, scopeDirectory, 1, 1, 12)
	require.Equal(t, scopeFile, delegations.SelectScope(scopeFile, scopeDirectory))
}

func TestYieldOfAContendedFileLeavesNoRecord(t *testing.T) {
	store := kv.NewMemory()
	delegations := LoadDelegations(store, isAlwaysActive, getLatestVersion)
	delegations.DelegateFile(store, scopeFile, scopeDirectory, 1, 1, 10)
	delegations.RecordContention(store, scopeFile, CoolDownTime, time.Now())
	delegations = LoadDelegations(store, isAlwaysActive, getLatestVersion)
	require.Equal(t, map[volume.InodeID]uint64{scopeFile: 10}, maps.Collect(delegations.AllContended()))
	delegations.Yield(store, scopeFile, 10)
	require.Empty(t, maps.Collect(delegations.AllContended()))
	require.Empty(t, maps.Collect(LoadDelegations(store, isAlwaysActive, getLatestVersion).All()))
}

func TestFileOfAnExpiredGenerationIsFrozenUntilTheLastWithdrawal(t *testing.T) {
	store, isActive := kv.NewMemory(), true
	delegations := LoadDelegations(store, func(volume.Region, uint64) bool { return isActive }, getLatestVersion)
	delegations.DelegateFile(store, scopeFile, scopeDirectory, 1, 1, 10)
	delegations.Enroll(store, 7, 1, 1, 10)
	isActive = false
	delegations.PruneFiles(store)
	status, _ := delegations.GetStatus(delegations.SelectScope(scopeFile, scopeDirectory))
	require.Equal(t, Frozen, status)
	delegations.Withdraw(store, 7)
	require.Empty(t, maps.Collect(LoadDelegations(store, isAlwaysActive, getLatestVersion).All()))
}

func TestDelegatedFilesAreLimitedAndLeaveRoomForDirectories(t *testing.T) {
	store := kv.NewMemory()
	delegations := LoadDelegations(store, isAlwaysActive, getLatestVersion)
	for offset := range volume.InodeID(MaxFileDelegationCount + 1) {
		delegations.DelegateFile(store, scopeFile+offset, scopeDirectory, 1, 1, 10)
	}
	delegations = LoadDelegations(store, isAlwaysActive, getLatestVersion)
	require.Len(t, maps.Collect(delegations.All()), MaxFileDelegationCount)
	delegations.Delegate(store, scopeDirectory, 0, 1, 11, time.Time{})
	require.Len(t, maps.Collect(delegations.All()), MaxFileDelegationCount+1)
}
