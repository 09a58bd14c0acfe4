package chunkserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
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

// Half of the groups are on the nodes with the shards. The writer chooses its groups before it learns that europe is cut off.
func TestUnsafePairRefusesUploadsOnlyWhileASafeGroupIsUsable(t *testing.T) {
	runClusterWithoutColocation(t, func(t *testing.T, cluster *testCluster, _ *diskFault) {
		const safeGroupCount = 2
		cluster.moveFirstGroups(safeGroupCount, east, cluster.nodes[3])
		cluster.moveFirstGroups(safeGroupCount, west, cluster.nodes[4])
		time.Sleep(linkDetectionTime)
		cluster.waitUntilHealthy()
		client := cluster.newClient(east)
		client.uploadChunks(1, 5000)
		cluster.partition("europe")
		time.Sleep(3 * time.Second)

		var uploads []*chunkclient.Upload
		for seed := range uint64(64) {
			uploads = append(uploads, client.startUpload(seed, 5000))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		refusedCount := 0
		for _, upload := range uploads {
			if err := upload.Wait(ctx); upload.Reference().PlacementGroup < safeGroupCount {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, chunkclient.ErrUnavailable)
				cluster.nodes[east].requireDecision(upload.Reference(), false)
				refusedCount++
			}
		}
		require.Positive(t, refusedCount)
		for _, reference := range client.uploadChunks(16, 5000) {
			require.Less(t, reference.PlacementGroup, uint32(safeGroupCount))
		}

		cluster.nodes[4].kill()
		time.Sleep(20 * time.Second)
		client.uploadChunks(16, 5000)
	})
}
