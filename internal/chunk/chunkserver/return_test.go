package chunkserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxRemoteUploadDuration is that of an upload from east through west while europe stores the second copy, with a margin.
const maxRemoteUploadDuration = 130 * time.Millisecond

// getMaxUploadDuration uploads one chunk after another for period.
func (client *testClient) getMaxUploadDuration(period time.Duration) (maxDuration time.Duration) {
	for endTime := time.Now().Add(period); time.Now().Before(endTime); {
		startTime := time.Now()
		client.uploadChunks(1, 5000)
		maxDuration = max(maxDuration, time.Since(startTime))
	}
	return maxDuration
}

func TestUploadsReturnToARestartedStoreOnlyOnceItIsPrompt(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		cluster.nodes[east].kill()
		client.getMaxUploadDuration(3 * time.Second)
		require.NoError(t, cluster.network.Delay("east-node-0", 120*time.Millisecond))
		cluster.nodes[east].start()
		require.Less(t, client.getMaxUploadDuration(5*time.Second), maxRemoteUploadDuration)
		cluster.heal()
		require.Less(t, client.getMaxUploadDuration(3*time.Second), maxRemoteUploadDuration)
		require.Less(t, client.getMaxUploadDuration(time.Second), 40*time.Millisecond, "uploads have returned to the local store")
	})
}

// A client that made no call during the outage does not know of it.
func TestStartingStoreRefusesUploadsWithoutAuthorizingThem(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		cluster.nodes[east].kill()
		cluster.nodes[east].authorizationDelay = time.Second
		cluster.nodes[east].start()
		require.Less(t, client.getMaxUploadDuration(time.Millisecond), 400*time.Millisecond)
	})
}
