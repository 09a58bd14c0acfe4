package chunkserver

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/volume"
)

func TestVerifyChunksCountsOnlyCopiesThatMatchTheirChecksums(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		references := append(client.uploadChunks(1, 5000), client.makeReference(1000))
		cluster.waitUntilHealthy()
		chunktest.FlipBytes(t, cluster.nodes[west].disk, "/chunks/segments", ".segment", 100, 10_000)
		copies, err := cluster.nodes[east].VerifyChunks(t.Context(), references)
		require.NoError(t, err)
		require.Equal(t, []volume.RegionSet{volume.AllRegions.Without(west), 0}, copies)

		// These take several calls.
		copies, err = cluster.nodes[east].VerifyChunks(t.Context(), append(slices.Repeat(references[1:], 2500), references[0]))
		require.NoError(t, err)
		require.Equal(t, make([]volume.RegionSet, 2500), copies[:2500])
		require.True(t, copies[2500].Has(europe))
	})
}

func TestVerifyChunksFinishesOnASlowDisk(t *testing.T) {
	// These chunks fit into one call, and reading them takes 1.25 times its timeout.
	const chunkCount = 1000
	const readDuration = chunk.TransferTimeout * 5 / 4 * verificationConcurrency / chunkCount
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		cluster.nodes[west].wrapFS = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
					time.Sleep(readDuration)
				}
				return nil
			}))
		}
		cluster.startAll()
		references := cluster.newClient(east).uploadChunks(1, 5000)
		cluster.waitUntilHealthy()
		start := time.Now()
		copies, err := cluster.nodes[east].VerifyChunks(t.Context(), slices.Repeat(references, chunkCount))
		require.NoError(t, err)
		require.Greater(t, time.Since(start), chunk.TransferTimeout, "the reads must outlast one call")
		require.Equal(t, slices.Repeat([]volume.RegionSet{volume.AllRegions}, chunkCount), copies)
	})
}
