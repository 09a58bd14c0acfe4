package lockclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

func TestCutOffWaiterDoesNotPreventAReclaim(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, waiter *fakeSession) {
		require.NoError(t, holder.tryLock(1, exclusive))
		result := startLock(t.Context(), waiter, 1, exclusive)
		holder.expire()
		waiter.expire()
		require.ErrorIs(t, <-result, router.ErrSessionEnded)
		require.NoError(t, shard.openSession(holder.manager, false).manager.CheckWritable())
	})
}

func TestOnlyOwnersWhoseRangesWereTakenAreLost(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, other *fakeSession) {
		taken, queried := lockrange.Range{End: 9, Mode: lockrange.Exclusive}, lockrange.Range{Start: 10, End: 19, Mode: lockrange.Exclusive}
		require.NoError(t, holder.tryLock(1, taken))
		require.NoError(t, holder.tryLock(2, queried))
		holder.expire()
		require.NoError(t, other.tryLock(1, taken))
		_, isFound, err := other.manager.FindConflict(t.Context(), other, testTarget, Owner{ID: 1}, queried)
		require.NoError(t, err)
		require.False(t, isFound)

		holder = shard.openSession(holder.manager, false)
		require.ErrorIs(t, holder.manager.Release(testTarget, 1, taken.Start, taken.End), ErrLockLost)
		require.NoError(t, holder.manager.CheckWritable())
		require.ErrorIs(t, other.tryLock(1, queried), ErrConflict)
		require.NoError(t, holder.manager.Release(testTarget, 2, queried.Start, queried.End))
	})
}
