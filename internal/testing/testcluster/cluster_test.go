package testcluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestClusterBecomesHealthyAfterEachFault(t *testing.T) {
	faults := map[string]func(*testcluster.Cluster){
		"stop":       func(cluster *testcluster.Cluster) { cluster.Stop("east") },
		"kill":       func(cluster *testcluster.Cluster) { cluster.Kill("west-node-0") },
		"power loss": func(cluster *testcluster.Cluster) { cluster.LosePower("all") },
		"wipe":       func(cluster *testcluster.Cluster) { cluster.Wipe("europe") },
		"old disk":   func(cluster *testcluster.Cluster) { cluster.RestoreDisk("east", cluster.CopyDisk("east")) },
		"partition":  func(cluster *testcluster.Cluster) { cluster.Partition("europe") },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				injectFault(cluster)
				require.False(t, cluster.GetStatus().IsHealthy)
				cluster.Heal("all")
				cluster.Start("all")
				cluster.WaitUntilHealthy()
			})
		})
	}
}
