package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// maxReturnSaveDuration is a save of two commits through another region's node, with its upload first, plus one handoff.
const maxReturnSaveDuration = 600 * time.Millisecond

// startSaves saves a new file in directory every 50 ms. stop returns the duration of the slowest save.
func (c *testClient) startSaves(directory string) (stop func() time.Duration) {
	var workers sync.WaitGroup
	var mu sync.Mutex
	var maxDuration time.Duration
	stopped := make(chan struct{})
	workers.Go(func() {
		for index := 0; ; index++ {
			select {
			case <-stopped:
				return
			case <-time.After(50 * time.Millisecond):
			}
			workers.Go(func() {
				startTime := time.Now()
				assert.NoError(c.t, c.WriteFile(c.t.Context(), fmt.Sprint(directory, "/", index), make([]byte, 10_000), 0o644))
				mu.Lock()
				defer mu.Unlock()
				maxDuration = max(maxDuration, time.Since(startTime))
			})
		}
	})
	return func() time.Duration {
		close(stopped)
		workers.Wait()
		return maxDuration
	}
}

// A failback is due 5 s after the hub has joined. It recalls what the acting owner's clients cache, and all of the shard waits for that.
func TestFailbackWaitsForNoKilledClient(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		require.NoError(t, east.Mkdir(t.Context(), "east", 0o755))
		require.NoError(t, europe.Mkdir(t.Context(), "europe", 0o755))
		east.save("code", nil)
		cluster.Kill("east")
		time.Sleep(5 * time.Second)
		reader := connectClient(t, cluster, "west")
		inode := reader.stat("code").Inode

		stopEast, stopEurope := east.startSaves("east"), europe.startSaves("europe")
		cluster.Start("east")
		time.Sleep(4500 * time.Millisecond)
		assert.EqualValues(t, 1, getOwner(t, cluster, inode).Location.OwnerRegion)
		reader.host.Disconnect()
		time.Sleep(5 * time.Second)
		assert.Less(t, stopEast(), maxReturnSaveDuration)
		assert.Less(t, stopEurope(), maxReturnSaveDuration)
		require.EqualValues(t, 0, getOwner(t, cluster, inode).Location.OwnerRegion)
	})
}
