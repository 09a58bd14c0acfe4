package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func TestCooldownGrowsToItsLimitAndResets(t *testing.T) {
	policy, key, now := lease.NewPolicy(), volume.InodeKey(2), startTime
	measureCooldown := func() (seconds int) {
		for policy.RecordRecall(key, now); policy.IsCoolingDown(key, now); now = now.Add(time.Second) {
			seconds++
		}
		return seconds
	}
	for _, expected := range []int{0, 1, 2, 4, 8, 16, 30, 30} {
		require.Equal(t, expected, measureCooldown())
	}
	require.True(t, policy.IsRecalledRepeatedly(key))
	now = now.Add(time.Minute)
	require.Zero(t, measureCooldown())
}

func TestFindQuietSubtreeStopsBelowWritesAndCooldowns(t *testing.T) {
	policy, chain := lease.NewPolicy(), []volume.InodeID{4, 3, 2, 1}
	findRoot := func(now time.Time) volume.InodeID {
		root, _ := policy.FindQuietSubtree(chain, now)
		return root
	}
	policy.RecordWrite([]volume.InodeID{2, 1}, startTime)
	policy.Prune(startTime.Add(time.Second))
	require.EqualValues(t, 3, findRoot(startTime.Add(time.Second)))
	later := startTime.Add(time.Minute)
	require.EqualValues(t, 1, findRoot(later))
	policy.RecordRecall(volume.SubtreeKey(1), later)
	require.EqualValues(t, 2, findRoot(later))
	policy.RecordWrite(chain, later)
	require.Zero(t, findRoot(later))
}

func TestDirectoryIsBusyAfterTwoRecentChanges(t *testing.T) {
	policy := lease.NewPolicy()
	policy.RecordEntryChange(1, 7, startTime)
	require.False(t, policy.IsBusy(1, startTime))
	require.False(t, policy.IsChangedByOthers(1, 7, startTime))
	require.True(t, policy.IsChangedByOthers(1, 8, startTime))
	policy.RecordEntryChange(1, 8, startTime)
	require.True(t, policy.IsBusy(1, startTime))
	require.True(t, policy.IsChangedByOthers(1, 8, startTime))
	require.False(t, policy.IsBusy(1, startTime.Add(time.Minute)))
}

func TestDirectoryIsVolatileWhileChangesRecurAfterPauses(t *testing.T) {
	for interval, expected := range map[time.Duration]bool{time.Millisecond: false, 1500 * time.Millisecond: true, 30 * time.Second: true, 5 * time.Minute: false} {
		policy, now := lease.NewPolicy(), startTime
		for range 10_000 {
			now = now.Add(interval)
			policy.Prune(now)
			policy.RecordFileAddition(1, now)
			policy.RecordEntryChange(1, 7, now)
		}
		require.Equal(t, expected, policy.IsVolatile(1, now.Add(10*time.Second)), "a change every %v", interval)
		require.False(t, policy.IsVolatile(1, now.Add(2*time.Minute)), "a change every %v", interval)
	}
}
