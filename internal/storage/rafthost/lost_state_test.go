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
