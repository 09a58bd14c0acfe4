package lockclient

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
)

// runWithLoad runs test while each of clientCount other clients repeats step.
func runWithLoad(t *testing.T, clientCount int, step func(context.Context, *fakeSession), test func(context.Context, *fakeSession)) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, client, _ *fakeSession) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		for range clientCount {
			session := shard.newClient()
			time.Sleep(7 * time.Millisecond)
			load.Go(func() {
				for sleepUnlessDone(ctx, 10*time.Millisecond) {
					step(ctx, session)
				}
			})
		}
		time.Sleep(time.Second)
		test(ctx, client)
	})
}

func TestQueriesDoNotConflictWithAWriter(t *testing.T) {
	runWithLoad(t, 17, func(ctx context.Context, session *fakeSession) {
		_, _, _ = session.manager.FindConflict(ctx, session, testTarget, Owner{ID: 1}, shared)
	}, func(ctx context.Context, writer *fakeSession) {
		assert.NoError(t, writer.manager.Acquire(ctx, writer, testTarget, Owner{ID: 1}, exclusive, false))
	})
}

func TestNonblockingReadersDoNotStarveAWriter(t *testing.T) {
	runWithLoad(t, 17, func(_ context.Context, session *fakeSession) {
		_ = session.tryLock(1, shared)
		session.unlock(1)
	}, func(ctx context.Context, writer *fakeSession) {
		assert.NoError(t, writer.lock(ctx, 1, exclusive))
	})
}

func TestRestartedWaitKeepsItsPosition(t *testing.T) {
	runWithLoad(t, 4, func(ctx context.Context, session *fakeSession) {
		_ = session.lock(ctx, 1, exclusive)
		time.Sleep(5 * time.Millisecond)
		session.unlock(1)
	}, func(ctx context.Context, waiter *fakeSession) {
		err := context.DeadlineExceeded
		// The grant usually arrives between two attempts.
		for err != nil && sleepUnlessDone(ctx, restartTimeout/2) {
			attempt, cancel := context.WithTimeout(ctx, time.Millisecond)
			err = waiter.lock(attempt, 1, exclusive)
			cancel()
		}
		assert.NoError(t, err)
	})
}

func TestBusyTableReturnsReleasedRanges(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, client, other *fakeSession) {
		require.NoError(t, other.tryLock(1, lockrange.Range{Mode: lockrange.Exclusive}))
		for record := range uint64(100) {
			require.NoError(t, client.tryLock(1, lockrange.Range{Start: 2*record + 2, End: 2*record + 2, Mode: lockrange.Exclusive}))
			client.unlock(1)
		}
		time.Sleep(4 * oneWayDelay)
		listing, _ := lock.List(shard.store, 1<<20)
		for _, holder := range listing[0].GetTable().GetHolders() {
			require.LessOrEqual(t, len(holder.GetRanges()), maxLazyRangeCount)
		}
	})
}
