package rafthost

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// restoreTwoRegions stops all nodes, and gives east and west older copies of their disks from one moment.
func restoreTwoRegions(cluster *testCluster) {
	cluster.write(east, 0, 5, 100)
	cluster.losePower(0, east, west, europe)
	eastDisk, westDisk := cluster.copyDisk(east, 100), cluster.copyDisk(west, 100)
	restoredIndexes := make(map[raftgroup.GroupID]uint64)
	for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
		restoredIndexes[group] = cluster.history.getLastIndex(group)
	}
	cluster.startAll()
	cluster.write(east, 0, 50, 100)
	time.Sleep(2 * time.Second)
	cluster.losePower(0, east, west, europe)
	time.Sleep(time.Second) // No envelope is still in flight.
	cluster.replaceDisk(east, eastDisk)
	cluster.replaceDisk(west, westDisk)
	cluster.history.discardEntries(europe, restoredIndexes)
}

// discardEntries forgets the entries after lastIndexes. The node that kept them replays them until it is rebuilt.
func (history *history) discardEntries(node volume.NodeID, lastIndexes map[raftgroup.GroupID]uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	history.discardedNode, history.discardedChains, history.lastIndexes = node, make(map[uint64]bool), lastIndexes
	for position, chain := range history.chains {
		if position.index > lastIndexes[position.group] {
			history.discardedChains[chain] = true
			delete(history.chains, position)
			delete(history.acknowledged, position)
		}
	}
}

func TestTwoRunningRestoredRegionsIgnoreALatePeerUntilItIsWiped(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		restoreTwoRegions(cluster)
		cluster.start(east)
		cluster.start(west)
		cluster.write(east, 0, 5, 100)
		cluster.start(europe)
		time.Sleep(10 * time.Second)
		cluster.write(east, 0, 5, 100)
		require.Equal(t, []volume.NodeID{europe}, cluster.getHost(east).GetStatus().RejectedNodes)
		require.Zero(t, cluster.getHost(europe).GetStatus().DiskGeneration, "only an operator discards the newer history")

		cluster.losePower(0, europe)
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(europe)
		cluster.verifyReplicas()
		require.Zero(t, cluster.getHost(east).GetStatus().DiskGeneration)
		require.Positive(t, cluster.getHost(europe).GetStatus().DiskGeneration)

		cluster.losePower(0, east, west, europe)
		cluster.startAll()
		cluster.verifyReplicas()
		require.Zero(t, cluster.getHost(west).GetStatus().DiskGeneration, "europe has forgotten the discarded positions")
	})
}

func TestTwoRestoredRegionsDiscardNothingBeforeTheyRun(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		restoreTwoRegions(cluster)
		cluster.startAll()
		time.Sleep(10 * time.Second)
		require.Equal(t, []volume.NodeID{europe}, cluster.getHost(east).GetStatus().ConflictingNodes)
		for _, node := range cluster.getNodes() {
			require.Zero(t, cluster.getHost(node).GetStatus().DiskGeneration)
		}
		cluster.losePower(0, europe)
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(europe)
		cluster.write(east, 0, 5, 100)
		cluster.verifyReplicas()
	})
}

func TestEmptyDiskIsNoWitness(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		restartWithoutWitness(t, cluster, true)
		cluster.losePower(0, west)
		cluster.replaceDisk(west, vfs.NewCrashableMem())
		cluster.heal()
		cluster.start(west)
		require.ErrorIs(t, cluster.executeWithin(20*time.Second, europe, 0, []byte("x")), context.DeadlineExceeded)

		cluster.history.forgetEntries()
		require.NoError(t, cluster.getHost(east).TrustDisk(t.Context(), []volume.NodeID{west}))
		cluster.write(europe, 0, 5, 100)
		cluster.verifyReplicas()
	})
}

// Europe was in contact with east until the end, so the loss of west's disk needs no TrustDisk.
func TestEmptyDiskIsNotAwaitedIfAnotherWitnessConfirms(t *testing.T) {
	for name, stopped := range map[string][]volume.NodeID{"europe runs": {east, west}, "europe restarts": {east, west, europe}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				time.Sleep(2 * raftgroup.WitnessTolerance)
				cluster.write(east, 0, 5, 100)
				cluster.losePower(0, stopped...)
				cluster.replaceDisk(west, vfs.NewCrashableMem())
				for _, node := range slices.Backward(stopped) {
					cluster.start(node)
					time.Sleep(2 * raftgroup.DiskValidationTimeout)
				}
				require.Empty(t, cluster.getHost(east).GetStatus().AwaitedNodes)
				cluster.write(east, 0, 5, 100)
				cluster.verifyReplicas()
			})
		})
	}
}

// East's copy is from the moment at which all nodes lost power, so no witness can expose it.
func TestHistoriesOfAnUndetectedRollbackShareNoTerm(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.losePower(0, east, west, europe)
		disk := cluster.copyDisk(east, 100)
		cluster.start(east)
		cluster.start(west)
		cluster.write(east, 0, 5, 100)
		time.Sleep(10 * time.Second)
		discardedTerm := cluster.getStatus(west, 0).Term
		cluster.isolate(west)
		cluster.replaceDisk(east, disk)
		time.Sleep(time.Second) // No envelope is still in flight.
		cluster.history.forgetEntries()

		cluster.start(east)
		cluster.start(europe)
		cluster.write(east, 0, 50, 100)
		time.Sleep(10 * time.Second)
		require.Greater(t, cluster.getStatus(europe, 0).Term, discardedTerm)
		discarded := cluster.getMachine(west, 0)
		cluster.heal()
		for machine := discarded; machine == nil || machine == discarded; machine = cluster.getMachine(west, 0) {
			time.Sleep(time.Millisecond)
		}
		require.Zero(t, cluster.getHost(west).store.ReadAppliedState(0).Index, "a crash before the snapshot would revive the forked state")
		cluster.verifyReplicas()
	})
}
