package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

const (
	stormClientCount    = 6
	stormDirectoryCount = 12
	stormFileCount      = 600
	stormNodeCount      = 2
)

// storm is a region of clients that cache the same files, hold a lock each, and keep reading and saving.
type storm struct {
	t         *testing.T
	clients   []*testClient
	startTime time.Time
	workers   sync.WaitGroup
	stopped   chan struct{}

	mu sync.Mutex
	// saveDurations is indexed by the second in which a save started.
	saveDurations map[int][]time.Duration
}

func getCachedName(index int) string {
	return fmt.Sprintf("code/%d/%d", index%stormDirectoryCount, index)
}

func startStorm(t *testing.T, cluster *testcluster.Cluster, region string) *storm {
	load := &storm{t: t, stopped: make(chan struct{}), saveDurations: map[int][]time.Duration{}}
	writer := connectClient(t, cluster, region)
	for index := range stormDirectoryCount {
		require.NoError(t, writer.MkdirAll(t.Context(), fmt.Sprint("code/", index), 0o755))
	}
	var group sync.WaitGroup
	for index := range stormFileCount {
		group.Go(func() { writer.save(getCachedName(index), nil) })
	}
	group.Wait()
	for index := range stormClientCount {
		worker := connectClient(t, cluster, region)
		load.clients = append(load.clients, worker)
		group.Go(func() {
			assert.NoError(t, worker.MkdirAll(t.Context(), fmt.Sprint("own/", index), 0o755))
			assert.NoError(t, worker.open(fmt.Sprint("own/", index, "/lock"), os.O_RDWR|os.O_CREATE).Handle().SetLock(t.Context(), stormLock, true))
			worker.statCachedFiles()
		})
	}
	group.Wait()
	load.startTime = time.Now()
	for index, worker := range load.clients {
		load.workers.Go(func() { load.runClient(worker, index) })
	}
	return load
}

var stormLock = client.Lock{Kind: client.LockKindFlock, Mode: client.LockModeExclusive}

func (c *testClient) statCachedFiles() {
	for index := range stormFileCount {
		c.stat(getCachedName(index))
	}
}

func (load *storm) runClient(worker *testClient, clientIndex int) {
	random := rand.New(rand.NewPCG(1, uint64(clientIndex)))
	for index := 0; ; index++ {
		select {
		case <-load.stopped:
			return
		case <-time.After(time.Duration(random.Int64N(int64(400 * time.Millisecond)))):
		}
		name := getCachedName(random.IntN(stormFileCount))
		load.workers.Go(func() {
			_, err := worker.Stat(load.t.Context(), name)
			assert.NoError(load.t, err)
		})
		load.workers.Go(func() {
			start := time.Now()
			assert.NoError(load.t, worker.WriteFile(load.t.Context(), fmt.Sprint("own/", clientIndex, "/", index), make([]byte, 10_000), 0o644))
			load.mu.Lock()
			defer load.mu.Unlock()
			second := int(start.Sub(load.startTime).Seconds())
			load.saveDurations[second] = append(load.saveDurations[second], time.Since(start).Round(time.Millisecond))
		})
	}
}

func (load *storm) stop() {
	close(load.stopped)
	load.workers.Wait()
	for second := range len(load.saveDurations) {
		if durations := slices.Sorted(slices.Values(load.saveDurations[second])); len(durations) > 0 {
			load.t.Logf("second %d: median save %v, slowest %v", second, durations[len(durations)/2], durations[len(durations)-1])
		}
	}
}

// requireCachesKept checks the revalidation requests since the first connection, and that little has to be fetched again.
func (load *storm) requireCachesKept(moveCount int) {
	var group sync.WaitGroup
	for _, worker := range load.clients {
		group.Go(func() {
			assert.Less(load.t, worker.countRequests(worker.statCachedFiles), stormFileCount/10)
			assert.LessOrEqual(load.t, worker.getMetric("kivo_client_revalidations_total"), float64(10*stormNodeCount*moveCount))
		})
	}
	group.Wait()
}

func TestClientsOfDeadRegionKeepCachesAndLocks(t *testing.T) {
	for _, region := range []string{"east", "west"} {
		t.Run(region, func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, testcluster.Options{NodesPerRegion: stormNodeCount}, func(t *testing.T, cluster *testcluster.Cluster) {
				load := startStorm(t, cluster, region)
				time.Sleep(6 * time.Second)
				cluster.Kill(region)
				time.Sleep(10 * time.Second)
				load.requireCachesKept(1)
				t.Logf("restart in second %v", time.Since(load.startTime))
				cluster.Start(region)
				time.Sleep(16 * time.Second)
				load.requireCachesKept(2)
				load.stop()

				competitor := connectClient(t, cluster, "europe")
				for index := range load.clients {
					handle := competitor.open(fmt.Sprint("own/", index, "/lock"), os.O_RDWR).Handle()
					require.ErrorIs(t, handle.SetLock(t.Context(), stormLock, false), syscall.EAGAIN)
				}
			})
		})
	}
}
