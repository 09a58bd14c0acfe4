package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func TestCooldownGrowsToItsLimitAndResets(t *testing.T) {
	advisor, key, now := lease.NewAdvisor(), volume.InodeKey(2), startTime
	measureCooldown := func() (seconds int) {
		for advisor.RecordRecall(key, now); advisor.IsCoolingDown(key, now); now = now.Add(time.Second) {
			seconds++
		}
		return seconds
	}
	for _, expected := range []int{0, 1, 2, 4, 8, 16, 30, 30} {
		require.Equal(t, expected, measureCooldown())
	}
	require.True(t, advisor.IsRecalledRepeatedly(key))
	now = now.Add(time.Minute)
	require.Zero(t, measureCooldown())
}

func TestFindQuietSubtreeStopsBelowWritesAndCooldowns(t *testing.T) {
	advisor, chain := lease.NewAdvisor(), []volume.InodeID{4, 3, 2, 1}
	findRoot := func(now time.Time) volume.InodeID {
		root, _ := advisor.FindQuietSubtree(chain, now)
		return root
	}
	advisor.RecordWrite([]volume.InodeID{2, 1}, startTime)
	advisor.Prune(startTime.Add(time.Second))
	require.EqualValues(t, 3, findRoot(startTime.Add(time.Second)))
	later := startTime.Add(time.Minute)
	require.EqualValues(t, 1, findRoot(later))
	advisor.RecordRecall(volume.SubtreeKey(1), later)
	require.EqualValues(t, 2, findRoot(later))
	advisor.RecordWrite(chain, later)
	require.Zero(t, findRoot(later))
}

func TestDirectoryIsBusyAfterTwoRecentChanges(t *testing.T) {
	advisor := lease.NewAdvisor()
	advisor.RecordEntryChange(1, 7, startTime)
	require.False(t, advisor.IsBusy(1, startTime))
	require.False(t, advisor.IsChangedByOthers(1, 7, startTime))
	require.True(t, advisor.IsChangedByOthers(1, 8, startTime))
	advisor.RecordEntryChange(1, 8, startTime)
	require.True(t, advisor.IsBusy(1, startTime))
	require.True(t, advisor.IsChangedByOthers(1, 8, startTime))
	require.False(t, advisor.IsBusy(1, startTime.Add(time.Minute)))
}
