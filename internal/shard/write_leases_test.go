package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func newWriteLeaseRequest(inode uint64, name string) *metapb.Request {
	return &metapb.Request{Kind: &metapb.Request_AcquireWriteLease{AcquireWriteLease: &metapb.AcquireWriteLease{Inode: inode, Name: []byte(name)}}}
}

func TestLeaderThatHasNotAppliedACreateConfirmsNoTransferOfItsFile(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		creator, other := sim.connectClient(east), sim.connectClient(west)
		held := creator.execute(newWriteLeaseRequest(root, "a")).response.WriteLease
		create := sim.newCreate(root, "a")
		write := create.GetOperation().GetNamespace().GetWrite()
		write.Fence = &metapb.WriteFence{Token: held.Token}
		sim.nodes[east].isApplyPaused = true
		creator.startRequest(create)
		sim.advanceTime(4 * oneWayDelay)

		acquired := other.startRequest(newWriteLeaseRequest(write.Inode, ""))
		sim.advanceTime(6 * oneWayDelay)
		require.Nil(t, acquired.response, "two sessions have the exclusive lease")
		sim.nodes[east].isApplyPaused = false
		sim.advanceTime(6 * oneWayDelay)
		require.Nil(t, acquired.response, "two sessions have the exclusive lease")
		creator.attachment.Acknowledge([]uint64{held.Id})
		require.Greater(t, sim.awaitResponse(acquired).WriteLease.Token, held.Token)
	})
}

func TestNameThatIsGrantedDuringASnapshotIsNotReportedAbsent(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		holder, waiter := sim.connectClient(east), sim.connectClient(east)
		held := holder.execute(newWriteLeaseRequest(root, "a")).response.WriteLease
		holder.createFile(root, "a")
		waiting := waiter.startRequest(newWriteLeaseRequest(root, "a"))
		sim.advanceTime(oneWayDelay)
		sim.nodes[east].replica.Suspend()
		holder.attachment.Acknowledge([]uint64{held.Id})
		require.True(t, sim.awaitResponse(waiting).WriteLease.IsNamePresent)
	})
}

func TestLookupOffersNoLeaseOnANameThatWasCreatedBeforeItsResponse(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader, holder := sim.connectClient(east), sim.connectClient(east), sim.connectSlowClient(europe)
		removed := writer.createFile(root, "a")
		holder.cacheName(root, "a")
		writer.startRequest(newUnlink(root, "a", removed))
		sim.advanceTime(3 * oneWayDelay)
		request := newLookup(root, "a")
		request.GetLookup().IsAbsenceUncached = true
		lookup := reader.startRequest(request)
		writer.startRequest(sim.newCreate(root, "a"))
		response := sim.awaitResponse(lookup)
		require.Zero(t, response.Names[0].Entry.GetInode())
		require.Nil(t, response.WriteLease)
	})
}
