package chunkserver_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

func saveFile(t *testing.T, volume *client.Client, seed uint64, size int) {
	t.Helper()
	require.NoError(t, volume.WriteFile(t.Context(), fmt.Sprint(seed), chunktest.GenerateData(seed, size), 0o644))
}

func requireFile(t *testing.T, volume *client.Client, seed uint64, size int) {
	t.Helper()
	data, err := volume.ReadFile(t.Context(), fmt.Sprint(seed))
	require.NoError(t, err)
	require.True(t, bytes.Equal(chunktest.GenerateData(seed, size), data), "content of file %d", seed)
}

// The files are saved while europe is down, so that only east and west have them when east loses its disk.
func TestHealthyStatusMeansThatAnotherRegionMayFail(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const fileCount, size = 10, 300_000
		writer := testclient.Connect(t, cluster, "west")
		cluster.Kill("europe")
		for seed := range uint64(fileCount) {
			saveFile(t, writer, seed, size)
		}
		require.NoError(t, writer.Close(t.Context()))
		cluster.Wipe("east")
		cluster.Start("all")
		cluster.WaitUntilHealthy()
		cluster.Kill("west")
		reader := testclient.Connect(t, cluster, "east")
		for seed := range uint64(fileCount) {
			requireFile(t, reader, seed, size)
		}
	})
}

// The writer is much faster than collection, so it has to be slowed.
func TestChurnBeyondTheCapacityNeverFailsAndSpaceReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("writes hundreds of MiB")
	}
	t.Parallel()
	const size, liveCount = 3 << 20, 3
	const fileCount = 3 * chunkstore.MinCapacity / 2 / size
	options := testcluster.Options{Node: config.Node{Capacity: chunkstore.MinCapacity}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		writer := testclient.Connect(t, cluster, "east")
		for seed := range uint64(fileCount) {
			saveFile(t, writer, seed, size)
			if seed >= liveCount {
				require.NoError(t, writer.Remove(t.Context(), fmt.Sprint(seed-liveCount)))
			}
		}
		chunktest.WaitUntil(t, 2*time.Minute, "disk use within 10% of three times the live data", func() bool {
			time.Sleep(5 * time.Second)
			return sumDiskBytes(t, cluster) <= 3*liveCount*size*1.1
		})
		reader := testclient.Connect(t, cluster, "europe")
		for seed := uint64(fileCount - liveCount); seed < fileCount; seed++ {
			requireFile(t, reader, seed, size)
		}
	})
}

func sumDiskBytes(t *testing.T, cluster *testcluster.Cluster) (total float64) {
	for _, name := range []string{"east-node-0", "west-node-0", "europe-node-0"} {
		families, err := cluster.Metrics(name).Gather()
		require.NoError(t, err)
		index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == "kivo_chunk_disk_bytes" })
		require.NotEqual(t, -1, index)
		total += families[index].Metric[0].Gauge.GetValue()
	}
	return total
}
