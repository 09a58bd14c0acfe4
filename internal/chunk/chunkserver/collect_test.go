package chunkserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
)

func TestOnlyANodeOfItsShardDeletesAChunk(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		references := cluster.newClient(east).uploadChunks(1, 5000)
		cluster.waitUntilHealthy()
		require.ErrorIs(t, cluster.nodes[3].DeleteChunks(t.Context(), references), chunk.ErrUnavailable)
		cluster.requireThreeCopies(references...)
		require.NoError(t, cluster.nodes[east].DeleteChunks(t.Context(), references))
	})
}

func TestNodeOfAnotherHistoryNeitherDeletesNorRefusesAChunk(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, untrusted := cluster.newClient(east), cluster.nodes[europe]
		references := client.uploadChunks(1, 5000)
		cluster.waitUntilHealthy()
		cluster.untrustedNode.Store(uint32(untrusted.member.ID))
		require.ErrorIs(t, untrusted.DeleteChunks(t.Context(), references), chunk.ErrUnavailable)
		cluster.requireThreeCopies(references...)
		absent := client.makeReference(1000)
		untrusted.requireNoDecision(absent)
		cluster.nodes[east].requireDecision(absent, false)
	})
}
