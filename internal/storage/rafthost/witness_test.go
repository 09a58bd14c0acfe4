package rafthost

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// restartWithoutWitness stops europe, lets east and west commit, isolates west, and restarts east and europe.
// With isRolledBack, east's disk is from after europe stopped and before those commits. It requires east to wait.
func restartWithoutWitness(t *testing.T, cluster *testCluster, isRolledBack bool) {
	cluster.losePower(0, europe)
	time.Sleep(2 * raftgroup.WitnessTolerance)
	disk := cluster.copyDisk(east, 100)
	for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
		cluster.write(west, group, 50, 100)
	}
	time.Sleep(time.Second)
	cluster.isolate(west)
	if cluster.losePower(0, east); isRolledBack {
		cluster.replaceDisk(east, disk)
	}
	time.Sleep(time.Second) // No envelope of east is still on its way to europe.
	cluster.startAll()
	time.Sleep(2 * raftgroup.DiskValidationTimeout)
	for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
		require.ErrorIs(t, cluster.executeWithin(10*time.Second, europe, group, []byte("x")), context.DeadlineExceeded)
	}
	require.Equal(t, []volume.NodeID{west}, cluster.getHost(east).GetStatus().AwaitedNodes)
}

func runWithAndWithoutRollback(t *testing.T, test func(t *testing.T, cluster *testCluster, isRolledBack bool)) {
	for name, isRolledBack := range map[string]bool{"old disk": true, "current disk": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) { test(t, cluster, isRolledBack) })
		})
	}
}

func TestNodeWaitsForTheOnlyPeerThatCanConfirmItsDisk(t *testing.T) {
	runWithAndWithoutRollback(t, func(t *testing.T, cluster *testCluster, isRolledBack bool) {
		restartWithoutWitness(t, cluster, isRolledBack)
		cluster.losePower(0, east)
		cluster.start(east)
		require.ErrorIs(t, cluster.executeWithin(10*time.Second, europe, 0, []byte("x")), context.DeadlineExceeded, "a restart confirms nothing")
		cluster.heal()
		cluster.verifyReplicas()
		status := cluster.getHost(east).GetStatus()
		require.Equal(t, isRolledBack, status.WasRolledBack)
		require.Empty(t, status.AwaitedNodes)
	})
}

func TestAbandonedNodeRebuildsFromThoseThatContinued(t *testing.T) {
	runWithAndWithoutRollback(t, func(t *testing.T, cluster *testCluster, isRolledBack bool) {
		restartWithoutWitness(t, cluster, isRolledBack)
		if isRolledBack {
			cluster.history.forgetEntries() // The operator has accepted their loss.
		}
		require.ErrorContains(t, cluster.getHost(europe).TrustDisk(t.Context(), []volume.NodeID{west}), "waits for nodes []")
		require.NoError(t, cluster.getHost(east).TrustDisk(t.Context(), []volume.NodeID{west}))
		cluster.write(europe, 0, 5, 100)
		cluster.losePower(0, east, europe)
		cluster.startAll()
		cluster.write(east, 0, 5, 100)

		abandoned := cluster.getMachine(west, 0)
		cluster.heal()
		cluster.waitUntil("west has dropped its replica", func() bool { return cluster.getMachine(west, 0) != abandoned })
		cluster.verifyReplicas()
		require.False(t, cluster.getHost(east).GetStatus().WasRolledBack)
		cluster.losePower(0, europe)
		cluster.write(west, 0, 5, 100)
	})
}

// Europe never receives east's last positions itself.
func TestRelayedPositionConfirmsOrExposesADisk(t *testing.T) {
	runWithAndWithoutRollback(t, func(t *testing.T, cluster *testCluster, isRolledBack bool) {
		cluster.losePower(0, europe)
		time.Sleep(2 * raftgroup.WitnessTolerance)
		disk := cluster.copyDisk(east, 100)
		cluster.write(west, 0, 5, 100)
		if cluster.losePower(0, east); isRolledBack {
			cluster.replaceDisk(east, disk)
		}
		time.Sleep(time.Second) // No envelope of east is still on its way to europe.
		cluster.start(europe)
		cluster.write(europe, 0, 5, 100)
		time.Sleep(time.Second)
		cluster.losePower(0, west, europe)
		cluster.start(east)
		cluster.start(europe)
		cluster.waitUntil("east has a verdict on its disk", func() bool {
			status := cluster.getHost(east).GetStatus()
			return status.IsDiskValidated || status.WasRolledBack
		})
		require.Equal(t, isRolledBack, cluster.getHost(east).GetStatus().WasRolledBack)
		require.Equal(t, !isRolledBack, cluster.getHost(east).GetStatus().IsDiskValidated)
		cluster.start(west)
		cluster.verifyReplicas()
		require.Equal(t, isRolledBack, cluster.getHost(east).GetStatus().DiskGeneration > 0)
	})
}

func TestAnyTwoNodesResumeAfterAllLostPower(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		for _, nodes := range [][]volume.NodeID{{east, west}, {west, europe}, {europe, east}} {
			time.Sleep(2 * raftgroup.WitnessTolerance)
			cluster.losePower(0, cluster.getNodes()...)
			cluster.start(nodes[0])
			cluster.start(nodes[1])
			cluster.write(nodes[0], 0, 3, 100)
			cluster.startAll()
			cluster.waitUntilHealthy()
		}
		stopLoad()
		cluster.verifyReplicas()
	})
}

func (history *history) forgetEntries() {
	history.mu.Lock()
	defer history.mu.Unlock()
	clear(history.chains)
	clear(history.lastIndexes)
	clear(history.acknowledged)
}
