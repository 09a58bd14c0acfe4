package rafthost

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

// offerCommits starts a commit through each of nodes every 200 µs for duration,
// and checks that each takes at most maxDelay more than its round trip.
func (cluster *testCluster) offerCommits(duration, maxDelay time.Duration, nodes ...volume.NodeID) {
	roundTrips := map[volume.NodeID]time.Duration{east: testRoundTrips[0][1], west: testRoundTrips[0][1], europe: testRoundTrips[0][2]}
	var commits sync.WaitGroup
	for start := time.Now(); time.Since(start) < duration; time.Sleep(200 * time.Microsecond) {
		for _, node := range nodes {
			commits.Go(func() {
				start := time.Now()
				assert.NoError(cluster.t, cluster.executeWithin(time.Minute, node, 0, cluster.history.newValue(10)))
				assert.LessOrEqual(cluster.t, time.Since(start), roundTrips[node]+maxDelay, "node %d", node)
			})
		}
	}
	commits.Wait()
}

func TestBusyLeaderSendsOneEnvelopePerPeerAndIteration(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		const syncDuration = maxAwaitedSyncDuration / 2
		for _, node := range cluster.getNodes() {
			cluster.syncDelays[node].Store(int64(syncDuration))
		}
		sentEnvelopes := cluster.getHost(east).metrics.sentEnvelopes
		start, startCount := time.Now(), testutil.ToFloat64(sentEnvelopes)
		cluster.offerCommits(300*time.Millisecond, 3*(minIterationInterval+syncDuration), east, west, europe)
		require.LessOrEqual(t, testutil.ToFloat64(sentEnvelopes)-startCount, 2*float64(time.Since(start)/minIterationInterval))
		cluster.verifyReplicas()
	})
}

func TestBusyLeaderDoesNotWaitForAStalledSync(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		var load sync.WaitGroup
		// West then commits with the acknowledgement of europe, which takes one round trip to each. East applies only what it has synced.
		load.Go(func() {
			cluster.offerCommits(200*time.Millisecond, testRoundTrips[0][2]+6*minIterationInterval, west, europe)
		})
		time.Sleep(100 * time.Millisecond)
		cluster.syncDelays[east].Store(int64(time.Second))
		time.Sleep(10 * time.Millisecond)
		cluster.syncDelays[east].Store(0)
		load.Wait()
	})
}
