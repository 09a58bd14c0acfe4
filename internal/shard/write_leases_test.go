package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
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

func TestFirstLeaseExcludesOtherSessionsFromTheNewFile(t *testing.T) {
	for region := range volume.AllRegions.All() {
		t.Run(fmt.Sprint("region ", region), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				creator := sim.connectClient(west)
				create := creator.execute(sim.newExclusiveCreate(root))
				first := create.firstLease.WriteLease
				acquired := sim.connectClient(region).startRequest(newWriteLeaseRequest(create.response.Result.Namespace.Inode, ""))
				sim.advanceTime(20 * oneWayDelay)
				require.Nil(t, acquired.response, "two sessions have the exclusive lease")
				creator.attachment.Acknowledge([]uint64{first.Id})
				require.Greater(t, sim.awaitResponse(acquired).WriteLease.Token, first.Token)
			})
		})
	}
}
