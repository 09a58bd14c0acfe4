package lockclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
)

// runWithSlowCommits gives holder a CommitChanges that sends its cutoff on cutoffs, and so waits for the test.
func runWithSlowCommits(t *testing.T, test func(t *testing.T, holder, other *fakeSession, cutoffs <-chan time.Time)) {
	synctest.Test(t, func(t *testing.T) {
		shard, cutoffs := newFakeShard(t, 1), make(chan time.Time)
		holder := shard.newCommittingClient(func(cutoff time.Time) {
			select {
			case cutoffs <- cutoff:
			case <-t.Context().Done():
			}
		})
		test(t, holder, shard.newClient(), cutoffs)
	})
}

func TestHandoverWaitsForTheChangesBeforeTheUnlock(t *testing.T) {
	runWithSlowCommits(t, func(t *testing.T, holder, other *fakeSession, cutoffs <-chan time.Time) {
		require.NoError(t, holder.lock(t.Context(), 1, exclusive))
		granted := startLock(t.Context(), other, 1, shared)
		unlockTime := time.Now()
		require.NoError(t, holder.lock(t.Context(), 1, shared))
		relocked := startLock(t.Context(), holder, 1, exclusive)
		operationCount := holder.shard.getOperationCount()
		time.Sleep(10 * pollInterval)
		require.Empty(t, granted)
		require.LessOrEqual(t, holder.shard.getOperationCount()-operationCount, 10, "only the waiter polls")

		require.Equal(t, unlockTime, <-cutoffs)
		require.NoError(t, <-granted)
		other.unlock(1)
		require.NoError(t, <-relocked)
	})
}

func TestIdleLockIsReturnedAfterTheCommit(t *testing.T) {
	runWithSlowCommits(t, func(t *testing.T, holder, _ *fakeSession, cutoffs <-chan time.Time) {
		var unlockTime time.Time
		for range 10 {
			require.NoError(t, holder.lock(t.Context(), 1, exclusive))
			unlockTime = time.Now()
			holder.unlock(1)
			time.Sleep(idleTimeout / 2)
		}
		time.Sleep(5 * idleTimeout)
		listing, _ := lock.List(holder.shard.store, 1<<20)
		require.Len(t, listing, 1)
		require.Equal(t, unlockTime, <-cutoffs, "a relock commits nothing")
		requireNoLocks(t, holder.shard)
	})
}

func TestRangeUnlockedDuringACommitWaitsForTheNext(t *testing.T) {
	runWithSlowCommits(t, func(t *testing.T, holder, other *fakeSession, cutoffs <-chan time.Time) {
		first, second := lockrange.Range{End: 9, Mode: lockrange.Exclusive}, lockrange.Range{Start: 10, End: 19, Mode: lockrange.Exclusive}
		require.NoError(t, holder.lock(t.Context(), 2, second))
		firstGranted, secondGranted := startLock(t.Context(), other, 1, first), startLock(t.Context(), other, 2, second)
		unlockTime := time.Now()
		holder.unlock(2)

		require.True(t, (<-cutoffs).Before(unlockTime))
		require.NoError(t, <-firstGranted)
		time.Sleep(5 * pollInterval)
		require.Empty(t, secondGranted)
		require.Equal(t, unlockTime, <-cutoffs)
		require.NoError(t, <-secondGranted)
	})
}

func TestHandoverAfterAnUnlockWaitsForNoLaterChange(t *testing.T) {
	runWithSlowCommits(t, func(t *testing.T, holder, other *fakeSession, cutoffs <-chan time.Time) {
		require.NoError(t, holder.lock(t.Context(), 1, exclusive))
		granted := startLock(t.Context(), other, 1, exclusive)
		unlockTime := time.Now()
		// The unlock waits for its own commit.
		time.Sleep(5 * time.Second)
		require.NoError(t, holder.manager.Release(testTarget, 1, 0, lockrange.MaxOffset))
		require.False(t, (<-cutoffs).After(unlockTime))
		require.NoError(t, <-granted)
	})
}
