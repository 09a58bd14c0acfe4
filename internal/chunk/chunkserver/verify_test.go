package chunkserver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
