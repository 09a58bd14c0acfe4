package rafthost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestStatesLostOnTwoNodesAreFetchedFromTheThird(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 200, 1000)
		time.Sleep(2 * stateFlushInterval)
		damagedNodes := []volume.NodeID{west, east}
		for _, node := range damagedNodes {
			cluster.stop(node)
			require.NoError(t, cluster.disks[node].RemoveAll("/data/metadata/state"))
		}
		for _, node := range damagedNodes {
			cluster.start(node)
		}
		cluster.write(europe, 0, 20, 1000)
		cluster.verifyReplicas()
	})
}

func TestStatesLostOnTwoNodesAreFetchedFromAThirdThatLags(t *testing.T) {
	t.Parallel()
	for name, stopEurope := range map[string]func(*testCluster){
		"flushed state": func(cluster *testCluster) { cluster.stop(europe) },
		// Europe restarts with a commit index below the start of the other logs.
		"power loss": func(cluster *testCluster) { cluster.losePower(0, europe) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				time.Sleep(2 * stateFlushInterval)
				cluster.write(europe, 0, 40, 100)
				time.Sleep(time.Second)
				stopEurope(cluster)
				cluster.write(east, 0, 20, 100)
				time.Sleep(2 * stateFlushInterval)
				for _, node := range []volume.NodeID{west, east} {
					cluster.stop(node)
					require.NoError(t, cluster.disks[node].RemoveAll("/data/metadata/state"))
				}
				cluster.startAll()
				cluster.write(europe, 0, 20, 100)
				cluster.verifyReplicas()
			})
		})
	}
}
