package rafthost

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// requireServingNodes checks, at every maintenance round of duration, which of nodes should serve shard 0.
func (cluster *testCluster) requireServingNodes(duration time.Duration, nodes, expected []volume.NodeID) {
	cluster.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(raftgroup.MaintenanceInterval) {
		serving := slices.DeleteFunc(slices.Clone(nodes), func(node volume.NodeID) bool {
			return !cluster.getMachine(node, 0).role.Load().ShouldServe()
		})
		require.ElementsMatch(cluster.t, expected, serving, "after %v", time.Since(start))
	}
}

func TestOnlyTheSlowReplicaStopsServingUntilItRecovers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync 600ms", "delay 600ms", "congestion 600ms"} {
		for degraded, healthy := range map[volume.NodeID][]volume.NodeID{east: {west, europe}, west: {east, europe}} {
			t.Run(fmt.Sprintf("%s at node %d", name, degraded), func(t *testing.T) {
				runCluster(t, clusterOptions{shardCount: 1}, func(_ *testing.T, cluster *testCluster) {
					cluster.startLoad()
					listDegradations()[name](cluster, degraded)
					time.Sleep(10 * time.Second)
					cluster.requireServingNodes(30*time.Second, cluster.getNodes(), healthy)
					cluster.heal()
					time.Sleep(15 * time.Second)
					cluster.requireServingNodes(5*time.Second, cluster.getNodes(), cluster.getNodes())
				})
			})
		}
	}
}

func TestSlowReplicasKeepServingWithoutAFastQuorum(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync 600ms", "congestion 600ms"} {
		t.Run(name+" at every node", func(t *testing.T) {
			runCluster(t, clusterOptions{shardCount: 1}, func(_ *testing.T, cluster *testCluster) {
				cluster.startLoad()
				for _, node := range cluster.getNodes() {
					listDegradations()[name](cluster, node)
				}
				cluster.requireServingNodes(20*time.Second, cluster.getNodes(), cluster.getNodes())
				cluster.heal()
				cluster.requireServingNodes(20*time.Second, cluster.getNodes(), cluster.getNodes())
			})
		})
		t.Run(name+" at one of two survivors", func(t *testing.T) {
			runCluster(t, clusterOptions{shardCount: 1}, func(_ *testing.T, cluster *testCluster) {
				survivors := []volume.NodeID{east, west}
				cluster.startLoad()
				listDegradations()[name](cluster, west)
				time.Sleep(10 * time.Second)
				cluster.stop(europe)
				time.Sleep(5 * time.Second)
				cluster.requireServingNodes(20*time.Second, survivors, survivors)
			})
		})
	}
}

// After a sudden delay, a node's heartbeats still report the links that it had before.
func TestOutdatedReportOfLinksAttractsNoLeadership(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
		time.Sleep(15 * time.Second)
		term := cluster.getStatus(east, 0).Term
		for _, node := range []volume.NodeID{east, west} {
			cluster.links[[2]volume.NodeID{node, europe}].failsPings.Store(true)
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, term, cluster.getStatus(east, 0).Term)
	})
}
