package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/storage/kv"
)

// startScatteredWrites starts count Writes of 500 extents, each of which the replicas take 100 ms to apply.
func (client *modelClient) startScatteredWrites(inode uint64, count int) (calls []*call) {
	const extentCount = 500
	for _, member := range client.simulation.nodes {
		member.extentDuration = 200 * time.Microsecond
	}
	for range count {
		write := &metapb.Write{Inode: inode}
		for index := range uint64(extentCount) {
			write.Extents = append(write.Extents, &metapb.Extent{Offset: 2 * index, Length: 1, InlineData: []byte{1}})
		}
		calls = append(calls, client.startRequest(newOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})))
	}
	return calls
}

func TestExpensiveWritesCostNoLeaseAndDelayNoOtherClient(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const writeCount = 80
		bulk, other := sim.connectClient(west), sim.connectClient(west)
		bulkFile, otherFile := bulk.createFile(root, "a"), other.createFile(root, "b")
		entryCount := sim.countEntries(isOperation)
		writes := bulk.startScatteredWrites(bulkFile, writeCount)
		sim.awaitResponse(writes[writeCount/2])

		appended := other.execute(newAppend(otherFile))
		require.Less(t, appended.response.Result.Index, sim.awaitResponse(writes[writeCount/2+10]).Result.Index)
		sim.awaitIndexes(writes)
		require.Zero(t, sim.countEntries(isExpiry))
		require.Equal(t, entryCount+writeCount+1, sim.countEntries(isOperation), "no operation is proposed twice")
	})
}

func TestConfirmationPassesTheQueuedWritesOfItsClient(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(west)
		bulkFile := client.createFile(root, "a")
		_, confirmation := client.upload("b")
		writes := client.startScatteredWrites(bulkFile, 30)
		confirmed := client.execute(confirmation)
		require.Less(t, confirmed.response.Result.Index, sim.awaitResponse(writes[len(writes)-1]).Result.Index)
	})
}

// Each call would deadlock if it waited for the replica.
func TestHeartbeatsAndReadinessDoNotWaitForABusyReplica(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		replica, client := sim.nodes[east].replica, sim.connectClient(east)
		require.NoError(t, replica.View(func(kv.Reader) {
			require.Positive(t, client.attachment.Renew().DurationNanoseconds)
			client.attachment.Detach(false)
			client.attachment = replica.Attach(client.stream, east)
			require.Positive(t, client.attachment.Renew().DurationNanoseconds)
			require.True(t, replica.HasLease())
		}))
		client.createFile(root, "a")
	})
}

func TestFencedSessionIsNotRenewed(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		fence := &metapb.Command{Kind: &metapb.Command_Fence{Fence: &metapb.SessionList{Sessions: []uint64{uint64(client.session)}}}}
		sim.waitUntil("the session is fenced", sim.startCommand(east, fence))
		require.Zero(t, client.attachment.Renew().DurationNanoseconds)
		client.attachTo(east)
		sim.runStep()
		require.Zero(t, client.attachment.Renew().DurationNanoseconds)
	})
}

func TestOwnershipFollowsTheRegionOfTheClient(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(west)
		client.attachTo(europe)
		file := client.createFile(client.makeDirectory(root, "directory"), "a")
		require.Equal(t, west, sim.getOwner(file))
		for range 30 {
			sim.awaitIndexes(client.startAppends(file, 5))
			sim.advanceTime(ownership.BucketDuration)
			sim.nodes[east].replica.MigrateOwnership(t.Context(), east, nil)
		}
		require.Equal(t, west, sim.getOwner(file))
	})
}
