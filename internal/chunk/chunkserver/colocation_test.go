package chunkserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/storage/disk"
)

// runClusterWithoutColocation puts the shards on other nodes than the groups. fault applies to the groups' disk in europe.
func runClusterWithoutColocation(t *testing.T, test func(t *testing.T, cluster *testCluster, fault *diskFault)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, fault := newTestCluster(t, 5), &diskFault{}
		for _, shard := range cluster.clusterMap.Get().Shards {
			shard.Nodes[east], shard.Nodes[west] = uint32(cluster.nodes[3].member.ID), uint32(cluster.nodes[4].member.ID)
		}
		cluster.nodes[europe].wrapFS = fault.wrapFS
		defer fault.block(0)
		cluster.startAll()
		test(t, cluster, fault)
	})
}

func TestUploadWaitsForTheThirdCopyUnlessTwoNodesShareAShard(t *testing.T) {
	runClusterWithoutColocation(t, func(t *testing.T, cluster *testCluster, fault *diskFault) {
		fault.delay.Store(int64(300 * time.Millisecond))
		fault.block(disk.Writes)
		reference := cluster.newClient(east).uploadChunks(1, 5000)[0]
		require.Equal(t, chunkstore.StateStored, cluster.nodes[europe].getState(reference))
	})
}

func TestRecoveryWaitsForTheThirdCopyUnlessTwoNodesShareAShard(t *testing.T) {
	runClusterWithoutColocation(t, func(t *testing.T, cluster *testCluster, _ *diskFault) {
		client := cluster.newClient(east)
		for copyCount := 1; copyCount <= 2; copyCount++ {
			reference := client.makeReference(uint64(copyCount))
			for _, node := range cluster.nodes[:copyCount] {
				node.storeDirectly(reference)
			}
			cluster.nodes[east].requireDecision(reference, true)
			require.Equal(t, chunkstore.StateStored, cluster.nodes[europe].getState(reference))
		}
	})
}

func TestFailedThirdNodeBlocksNeitherUploadsNorRecovery(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, *diskFault){
		"killed":  func(cluster *testCluster, _ *diskFault) { cluster.nodes[europe].kill() },
		"cut off": func(cluster *testCluster, _ *diskFault) { cluster.partition("europe") },
		"hung":    func(_ *testCluster, fault *diskFault) { fault.block(disk.Writes) },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithoutColocation(t, func(t *testing.T, cluster *testCluster, fault *diskFault) {
				client := cluster.newClient(east)
				injectFault(cluster, fault)
				require.Zero(t, countRoundTrips(maxPacingDelay+time.Second, func() { client.uploadChunks(1, 5000) }))
				time.Sleep(linkDetectionTime)
				ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
				defer cancel()
				isDurable, err := cluster.nodes[east].ResolveUpload(ctx, client.uploadChunks(1, 5000)[0])
				require.NoError(t, err)
				require.True(t, isDurable)
				require.NoError(t, ctx.Err())
			})
		})
	}
}
