package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// The region would grant a lease between its request and the offer, which then confirms a transfer without a recall.
func TestRightThatIsBeingAcquiredIsNotOfferedAsIdle(t *testing.T) {
	for name, expectedOfferCount := range map[string]int{"idle": 1, "acquiring": 0} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				file, client := sim.connectClient(east).createFile(root, "a"), sim.connectClient(west)
				sim.advanceTime(time.Second)
				if expectedOfferCount == 0 {
					client.startRequest(newWriteLeaseRequest(file, ""))
				}
				unlock := newOperation(nil)
				unlock.GetOperation().Kind = &metapb.Operation_Lock{Lock: &metapb.LockOperation{Inode: file, Downgrades: []*metapb.LockRange{{End: 1}}}}
				client.startRequest(unlock)
				sim.advanceTime(time.Second)
				require.Equal(t, 1, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetOperation().GetLock() != nil }))
				require.Equal(t, expectedOfferCount, sim.countEntries((*metapb.LogEntry).GetIsWriteRightIdle))
			})
		})
	}
}

// The return of a lease may wait for a create, so the right to add names must not wait for that return. A grant must.
func TestNameRightWaitsForNoLeaseOfAFile(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		former, next := sim.connectClient(europe), sim.connectClient(west)
		parent := former.makeOwnedDirectory("parent")
		file := former.createFile(parent, "leased")
		held := former.execute(newWriteLeaseRequest(file, "")).response.WriteLease
		// The create has stored the right to its file. West takes it, and the handoff then also waits for the uncovered lease.
		acquired := next.startRequest(newWriteLeaseRequest(file, ""))
		sim.advanceTime(5 * oneWayDelay)
		sim.startHandoff(parent, west)
		sim.advanceTime(5 * oneWayDelay)
		create := next.startRequest(sim.newExclusiveCreate(parent))
		sim.advanceTime(10 * oneWayDelay)
		require.NotNil(t, create.response, "the create waits for the lease of another file")
		require.Zero(t, sim.awaitErrno(create))
		require.Nil(t, acquired.response, "two sessions have the exclusive lease")
		former.attachment.Acknowledge([]uint64{held.Id})
		require.Greater(t, sim.awaitResponse(acquired).WriteLease.Token, held.Token)
	})
}
