package lockclient

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/posix/lockrange"
)

// Writers arrive on random clients while earlier ones hold the lock or wait. Readers, which may overtake, come in between.
func TestWritersAreGrantedInOrderOfArrival(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shard, random := newFakeShard(t, seed), rand.New(rand.NewPCG(seed, 1))
				shard.maxJitter = time.Duration(seed%2) * oneWayDelay
				sessions := []*fakeSession{shard.newClient(), shard.newClient(), shard.newClient()}
				grants := make(chan uint64, 30)
				var processes sync.WaitGroup
				for ownerID := range uint64(cap(grants)) {
					session, holdTime := sessions[random.IntN(len(sessions))], time.Duration(random.Int64N(int64(2*time.Second)))
					target := []lockrange.Range{exclusive, exclusive, shared}[random.IntN(3)]
					processes.Go(func() {
						assert.NoError(t, session.lock(t.Context(), ownerID, target))
						if target == exclusive {
							grants <- ownerID
						}
						time.Sleep(holdTime)
						session.unlock(ownerID)
					})
					time.Sleep(15 * oneWayDelay)
				}
				processes.Wait()
				var order []uint64
				for len(grants) > 0 {
					order = append(order, <-grants)
				}
				require.True(t, slices.IsSorted(order), "order of grants: %v", order)
				requireNoLocks(t, shard)
			})
		})
	}
}

func TestFirstWaiterTakesOverFromAnEndedSession(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, holder, first *fakeSession) {
		require.NoError(t, holder.tryLock(1, exclusive))
		firstResult := startLock(t.Context(), first, 1, exclusive)
		time.Sleep(pollInterval / 4)
		secondResult := startLock(t.Context(), shard.newClient(), 1, exclusive)
		// The second waiter is the next to repeat its request.
		time.Sleep(pollInterval + 3*pollInterval/4)
		holder.expire()
		time.Sleep(2 * pollInterval)
		require.Len(t, firstResult, 1)
		require.Empty(t, secondResult)
		first.unlock(1)
		require.NoError(t, <-secondResult)
	})
}

func TestWaitersOfOneClientNeedNoOperation(t *testing.T) {
	runWithClients(t, func(t *testing.T, shard *fakeShard, client, _ *fakeSession) {
		var processes sync.WaitGroup
		for ownerID := range uint64(20) {
			processes.Go(func() {
				assert.NoError(t, client.lock(t.Context(), ownerID, exclusive))
				time.Sleep(overtakeDelay / 4)
				client.unlock(ownerID)
			})
			time.Sleep(oneWayDelay)
		}
		processes.Wait()
		require.Equal(t, 1, shard.getOperationCount())
	})
}

func TestUpgradePassesAnEarlierLocalWaiter(t *testing.T) {
	runWithClients(t, func(t *testing.T, _ *fakeShard, client, other *fakeSession) {
		require.NoError(t, client.tryLock(1, shared))
		localResult, otherResult := startLock(t.Context(), client, 2, exclusive), startLock(t.Context(), other, 1, exclusive)
		require.NoError(t, client.lock(t.Context(), 1, exclusive))
		client.unlock(1)
		require.NoError(t, <-localResult)
		client.unlock(2)
		require.NoError(t, <-otherResult)
	})
}
