package chunkserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
)

// The small node fills up after the client has fetched its view, so about half of the uploads choose it.
func TestUploadLeavesAFullGroupWhileAnotherHasSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 4)
		cluster.moveFirstGroups(2, east, cluster.nodes[3])
		for index, node := range cluster.nodes {
			if cluster.capacity = 1 << 30; index == 0 {
				cluster.capacity = 64 << 20
			}
			node.start()
		}
		cluster.waitUntilHealthy()
		time.Sleep(time.Minute)
		client := cluster.newClient(east)
		_, err := client.Capacity(t.Context())
		require.NoError(t, err)
		for counter := uint64(1000); cluster.nodes[east].mu.replica.store.GetUsage().FreeBytes >= chunk.MaxSmallSize; counter++ {
			reference := client.makeReference(counter)
			reference.Size = chunk.MaxSmallSize / 2
			reference.Checksum = chunk.ComputeChecksum(getContent(reference))
			cluster.nodes[east].storeDirectly(reference)
		}
		var uploads []*chunkclient.Upload
		for seed := range uint64(48) {
			uploads = append(uploads, client.startUpload(seed, chunk.MaxSmallSize))
		}
		movedCount := 0
		for _, upload := range uploads {
			if err := upload.Wait(t.Context()); err != nil {
				require.NotErrorIs(t, err, chunk.ErrNoSpace)
				require.ErrorIs(t, err, chunk.ErrUnavailable)
				movedCount++
			}
		}
		require.Positive(t, movedCount)
		client.uploadChunks(movedCount, chunk.MaxSmallSize)
	})
}
