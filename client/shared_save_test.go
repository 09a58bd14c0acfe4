package client_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestSaveInARetainedDirectoryOverlapsTheConfirmationWithItsData(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := retainEverywhere(t, cluster)
		// The first name of a region takes the right to add names.
		for _, region := range allRegions {
			clients[region].save("east/first-"+region, nil)
		}
		// The create's confirmation by the farthest region, or two commits, whichever is longer.
		for region, floorMilliseconds := range map[string]int{"east": 70, "west": 90, "europe": 140} {
			name, data, startTime := "east/from-"+region, generateData(region, 9000), time.Now()
			clients[region].save(name, data)
			require.InDelta(t, time.Duration(floorMilliseconds)*time.Millisecond, time.Since(startTime), float64(5*time.Millisecond), region)
			for _, reader := range clients {
				reader.requireContent(name, data)
			}
		}
	})
}

func TestCloseOfACreateWaitsForARetainerThatIsCutOff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := retainEverywhere(t, cluster)
		clients["west"].save("east/first", nil)
		clients["europe"].requireAbsent("east/new")
		cluster.Partition("europe")
		startTime := time.Now()
		created := clients["west"].open("east/new", os.O_WRONLY|os.O_CREATE)
		require.Less(t, time.Since(startTime), europeRoundTrip)
		writeAll(t, created, []byte("saved"))
		require.NoError(t, created.Close())
		require.Greater(t, time.Since(startTime), 2*time.Second, "europe may still serve the absence of the name")
		cluster.Heal("all")
		clients["europe"].requireContent("east/new", []byte("saved"))
	})
}

func TestEveryRegionRetainsADirectoryThatAllSaveInto(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, connectClient(t, cluster, "east").MkdirAll(t.Context(), "shared", 0o755))
		const warmupTime, totalTime = 10 * time.Second, 15 * time.Second
		var writers sync.WaitGroup
		startTime := time.Now()
		// At the cost of two confirmations per save, the other writers would outweigh europe's lookups.
		for writerIndex, region := range []string{"east", "east", "west", "west", "europe"} {
			writer := connectClient(t, cluster, region)
			writers.Go(func() {
				for index := 0; time.Since(startTime) < totalTime; index++ {
					name, saveTime := fmt.Sprint("shared/", region, writerIndex, "-", index), time.Now()
					_, err := writer.Lstat(t.Context(), name)
					assert.ErrorIs(t, err, syscall.ENOENT)
					assert.NoError(t, writer.WriteFile(t.Context(), name, []byte(name), 0o644))
					if saveTime.Sub(startTime) > warmupTime {
						assert.Less(t, time.Since(saveTime), 3*europeRoundTrip, "%s has taken a trip for its lookup", name)
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		writers.Wait()
	})
}
