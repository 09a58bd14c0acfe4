package lockclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

// runWithClients runs test in virtual time.
func runWithClients(t *testing.T, test func(t *testing.T, shard *fakeShard, first, second *fakeSession)) {
	synctest.Test(t, func(t *testing.T) {
		shard := newFakeShard(t, 1)
		test(t, shard, shard.newClient(), shard.newClient())
	})
}

func startLock(ctx context.Context, session *fakeSession, ownerID uint64, bytes lockrange.Range) <-chan error {
	result := make(chan error, 1)
	go func() { result <- session.lock(ctx, ownerID, bytes) }()
	time.Sleep(10 * oneWayDelay)
	return result
}

func requireNoLocks(t *testing.T, shard *fakeShard) {
	time.Sleep(5 * idleTimeout)
	listing, _ := lock.List(shard.store, 1<<20)
	require.Empty(t, listing)
	for _, session := range shard.sessions {
		require.Zero(t, session.manager.tableCount.Load())
	}
}

func TestRelockIsLocalAndIdleLockIsReturned(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, client, _ *fakeSession) {
		for ownerID := range uint64(100) {
			require.NoError(t, client.lock(t.Context(), ownerID, exclusive))
			client.unlock(ownerID)
			time.Sleep(idleTimeout / 2)
		}
		require.Equal(t, 1, shard.getOperationCount())
		requireNoLocks(t, shard)
	})
}

func TestNonblockingRequestGetsLazilyHeldLock(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, first, second *fakeSession) {
		for range 3 {
			require.NoError(t, first.tryLock(1, exclusive))
			require.ErrorIs(t, first.tryLock(2, shared), ErrConflict)
			require.ErrorIs(t, second.tryLock(1, shared), ErrConflict)
			first.unlock(1)
			first, second = second, first
		}
	})
}

func TestNonblockingRequestWaitsForASilentHolder(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, holder, other *fakeSession) {
		holder.ignoresEvents = true
		require.NoError(t, holder.tryLock(1, exclusive))
		result := make(chan error, 1)
		go func() { result <- other.tryLock(1, exclusive) }()
		time.Sleep(volume.SessionTerm)
		require.Empty(t, result)
		holder.expire()
		require.NoError(t, <-result)
	})
}

func TestFindConflictReportsOnlyLocksThatAProcessHolds(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, holder, other *fakeSession) {
		held := lockrange.Range{Start: 10, End: 19, Mode: lockrange.Shared}
		require.NoError(t, holder.lock(t.Context(), 5, exclusive))
		holder.unlock(5)
		require.NoError(t, holder.lock(t.Context(), 5, held))
		for session, expected := range map[*fakeSession]Conflict{holder: {Range: held, PID: 5}, other: {Range: held}} {
			conflict, isFound, err := session.manager.FindConflict(t.Context(), session, testTarget, Owner{ID: 6}, exclusive)
			require.NoError(t, err)
			require.True(t, isFound)
			require.Equal(t, expected, conflict)
			_, isFound, err = session.manager.FindConflict(t.Context(), session, testTarget, Owner{ID: 6}, shared)
			require.NoError(t, err)
			require.False(t, isFound)
		}
	})
}

func TestBusyClientStarvesNoOtherClient(t *testing.T) {
	for _, mode := range []lockrange.Range{exclusive, shared} {
		runWithClients(t, func(t *testing.T, _ *fakeShard, busy, other *fakeSession) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var lockers sync.WaitGroup
			for ownerID := range uint64(30) {
				time.Sleep(7 * time.Millisecond)
				lockers.Go(func() {
					for busy.lock(ctx, ownerID, mode) == nil && sleepUnlessDone(ctx, 100*time.Millisecond) {
						busy.unlock(ownerID)
					}
				})
			}
			for range 5 {
				assert.NoError(t, other.lock(ctx, 1, exclusive))
				other.unlock(1)
				time.Sleep(time.Second)
			}
			cancel()
			lockers.Wait()
		})
	}
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	time.Sleep(duration)
	return ctx.Err() == nil
}

func TestWaitingWriterDoesNotDeadlockDependentReaders(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, reader, writer *fakeSession) {
		require.NoError(t, reader.lock(t.Context(), 1, shared))
		written := startLock(t.Context(), writer, 1, exclusive)
		third := shard.newClient()
		require.NoError(t, reader.lock(t.Context(), 2, shared))
		require.NoError(t, third.lock(t.Context(), 1, shared))
		require.Empty(t, written)
		reader.unlock(1)
		reader.unlock(2)
		third.unlock(1)
		require.NoError(t, <-written)
	})
}

func TestInterruptedWaiterLeavesTheQueue(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, waiter *fakeSession) {
		require.NoError(t, holder.lock(t.Context(), 1, exclusive))
		ctx, cancel := context.WithCancel(t.Context())
		result := startLock(ctx, waiter, 1, exclusive)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		holder.unlock(1)
		requireNoLocks(t, shard)
	})
}

func TestUntouchedLockIsReclaimed(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, other *fakeSession) {
		require.NoError(t, holder.lock(t.Context(), 1, exclusive))
		waiting := startLock(t.Context(), holder, 2, exclusive)
		holder.expire()
		require.ErrorIs(t, <-waiting, router.ErrSessionEnded)
		holder = shard.openSession(holder.manager, false)
		require.NoError(t, holder.manager.CheckWritable())
		require.ErrorIs(t, other.tryLock(1, shared), ErrConflict)
	})
}

func TestLazyLockIsUselessAfterTheSession(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, other *fakeSession) {
		require.NoError(t, holder.tryLock(1, exclusive))
		holder.unlock(1)
		holder.expire()
		require.ErrorIs(t, holder.tryLock(1, exclusive), router.ErrSessionEnded)
		require.NoError(t, other.tryLock(1, exclusive))
		require.ErrorIs(t, shard.openSession(holder.manager, false).tryLock(1, exclusive), ErrConflict)
	})
}

func TestLostLockBlocksWritesUntilReleased(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		runWithClients(t, func(t *testing.T, shard *fakeShard, holder, other *fakeSession) {
			require.NoError(t, holder.lock(t.Context(), 1, exclusive))
			holder.expire()
			if !isEvicted {
				require.NoError(t, other.tryLock(1, exclusive))
				other.unlock(1)
			}
			holder = shard.openSession(holder.manager, isEvicted)
			require.ErrorIs(t, holder.manager.CheckWritable(), ErrLockLost)
			require.ErrorIs(t, holder.tryLock(1, exclusive), ErrLockLost)
			require.ErrorIs(t, holder.manager.Release(testTarget, 1, 0, 9), ErrLockLost)
			require.ErrorIs(t, holder.manager.CheckWritable(), ErrLockLost)
			holder.unlock(1)
			require.NoError(t, holder.manager.CheckWritable())
			require.NoError(t, holder.tryLock(1, exclusive))
		})
	}
}

func TestCloseReturnsOnlyUnusedRanges(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, client, _ *fakeSession) {
		require.NoError(t, client.tryLock(1, exclusive))
		require.NoError(t, client.manager.Release(testTarget, 1, 10, lockrange.MaxOffset))
		client.manager.Close()
		listing, _ := lock.List(shard.store, 1<<20)
		held := lockrange.DecodeAll(listing[0].GetTable().GetHolders()[0].GetRanges())
		require.Equal(t, []lockrange.Range{{End: 9, Mode: lockrange.Exclusive}}, held)
		require.ErrorIs(t, client.tryLock(1, exclusive), router.ErrSessionEnded)
	})
}

func TestClosedManagerListsRangesUntilTheirRelease(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, client, _ *fakeSession) {
		require.NoError(t, client.tryLock(1, exclusive))
		client.manager.Close()
		require.Equal(t, lockrange.Set{exclusive}, client.manager.ListRanges(testTarget, 1))
		require.NoError(t, client.manager.Release(testTarget, 1, 10, lockrange.MaxOffset))
		require.Equal(t, lockrange.Set{{End: 9, Mode: lockrange.Exclusive}}, client.manager.ListRanges(testTarget, 1))
		client.unlock(1)
		require.Empty(t, client.manager.ListRanges(testTarget, 1))
	})
}

func TestRangeLimit(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, client, _ *fakeSession) {
		require.NoError(t, client.tryLock(1, exclusive))
		client.unlock(1)
		for offset := uint64(0); offset < 2*MaxRangeCount; offset += 2 {
			require.NoError(t, client.tryLock(1, lockrange.Range{Start: offset, End: offset, Mode: lockrange.Shared}))
		}
		require.ErrorIs(t, client.tryLock(2, shared), ErrLimit)
	})
}

// exclusionChecker records what each process believes that it holds.
type exclusionChecker struct {
	mu   sync.Mutex
	held map[uint64]lockrange.Range
}

func (checker *exclusionChecker) record(t *testing.T, ownerID uint64, bytes lockrange.Range) {
	checker.mu.Lock()
	defer checker.mu.Unlock()
	checker.held[ownerID] = bytes
	for otherID, other := range checker.held {
		assert.False(t, otherID != ownerID && other.ConflictsWith(bytes), "owner %d got %v while owner %d holds %v", ownerID, bytes, otherID, other)
	}
}

func runRandomProcess(t *testing.T, random *rand.Rand, session *fakeSession, ownerID uint64, checker *exclusionChecker) {
	for range 40 {
		start := random.Uint64N(4)
		bytes := lockrange.Range{Start: start, End: start + random.Uint64N(3), Mode: lockrange.Mode(1 + random.IntN(2))}
		isInterrupted := random.IntN(4) == 0
		timeout := 2 * time.Minute
		if isInterrupted {
			timeout = time.Duration(random.Int64N(int64(200 * time.Millisecond)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err := session.manager.Acquire(ctx, session, testTarget, Owner{ID: ownerID, Descriptor: ownerID}, bytes, random.IntN(3) > 0)
		cancel()
		if errors.Is(err, ErrConflict) || (isInterrupted && errors.Is(err, context.DeadlineExceeded)) {
			continue
		}
		if !assert.NoError(t, err) {
			return
		}
		checker.record(t, ownerID, bytes)
		time.Sleep(time.Duration(random.Int64N(int64(60 * time.Millisecond))))
		if random.IntN(3) == 0 {
			bytes.Mode = lockrange.Shared
			checker.record(t, ownerID, bytes)
			assert.NoError(t, session.tryLock(ownerID, bytes), "a downgrade cannot fail")
			time.Sleep(oneWayDelay)
		}
		checker.record(t, ownerID, lockrange.Range{})
		session.unlock(ownerID)
		time.Sleep(time.Duration(random.IntN(8)/7) * 2 * idleTimeout)
	}
}

func TestRandomProcessesExcludeEachOtherAndFinish(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shard := newFakeShard(t, seed)
				shard.maxJitter, shard.eventLossRate = 10*oneWayDelay, float64(seed%3)*0.3
				checker := &exclusionChecker{held: make(map[uint64]lockrange.Range)}
				var processes sync.WaitGroup
				for client := range uint64(3) {
					session := shard.newClient()
					for ownerID := 3 * client; ownerID < 3*client+3; ownerID++ {
						processes.Go(func() { runRandomProcess(t, rand.New(rand.NewPCG(seed, ownerID+1)), session, ownerID, checker) })
					}
				}
				processes.Wait()
				requireNoLocks(t, shard)
			})
		})
	}
}
