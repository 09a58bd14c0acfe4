package fsmodel_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

func connectClient(t *testing.T, cluster *testcluster.Cluster, region string) fsmodel.FileSystem {
	connected := testclient.Connect(t, cluster, region)
	return &clientFileSystem{ctx: t.Context(), inodes: connected.Inodes()}
}

// TestClusterMatchesModel changes the tree through one region and reads it through another at every step.
func TestClusterMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				clients := []fsmodel.FileSystem{connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")}
				root, err := clients[0].Create(uint64(client.RootInode), "model", syscall.S_IFDIR|0o755, 0, "")
				require.NoError(t, err)
				runner := fsmodel.NewRunner(t, seed, root, clients...)
				runner.AddDirectories(12)
				for step := range 300 {
					switch runner.Step(); {
					case seed%2 == 1 && step == 150:
						cluster.LosePower([]string{"east", "europe"}[seed/2%2])
					case seed%2 == 1 && step == 200:
						cluster.Start("all")
					}
				}
				runner.CompareAll()

				cluster.WaitUntilHealthy()
				for _, region := range []string{"east", "west", "europe"} {
					report, err := fsck.CheckCluster(t.Context(), cluster.Admin().Endpoint, region, false)
					require.NoError(t, err)
					require.Empty(t, report.Problems)
					require.NotContains(t, report.ShardInodeCounts, uint64(0), "every shard takes part")
				}
			})
		})
	}
}
