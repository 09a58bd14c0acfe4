package maintenance_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

func connectClient(t *testing.T, cluster *testcluster.Cluster, region string) (*client.Client, *testcluster.Client) {
	host := cluster.NewClient(region)
	return testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), host
}

// waitForReport runs fsck until isExpected holds of its report and of the number of chunks that west stores.
func waitForReport(t *testing.T, cluster *testcluster.Cluster, isExpected func(report *fsck.Report, storedCount int64) bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(2 * time.Second) {
		report, err := fsck.CheckCluster(t.Context(), cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		var storedCount int64
		for _, node := range cluster.GetStatus().Nodes {
			if node.Region == "west" {
				storedCount += node.Sections["chunks"].Values["chunks"]
			}
		}
		if isExpected(report, storedCount) {
			return
		}
		require.True(t, time.Now().Before(deadline), "%d chunks are stored, and fsck reports %+v", storedCount, report)
	}
}

func TestClusterCollectsAllButOpenFilesAcrossFailover(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := t.Context()
		writer, _ := connectClient(t, cluster, "west")
		reader, _ := connectClient(t, cluster, "europe")
		for number := range 24 {
			require.NoError(t, writer.MkdirAll(ctx, fmt.Sprintf("/tree/%02d", number%4), 0o755))
			require.NoError(t, writer.WriteFile(ctx, fmt.Sprintf("/tree/%02d/file%d", number%4, number%8), chunkData, 0o644))
		}
		open, err := reader.Open(ctx, "/tree/00/file0")
		require.NoError(t, err)
		require.NoError(t, writer.RemoveAll(ctx, "/tree"))
		cluster.LosePower("east")

		waitForReport(t, cluster, func(report *fsck.Report, storedCount int64) bool { return report.InodeCount == 2 && storedCount == 1 })
		content, err := io.ReadAll(open)
		require.NoError(t, err)
		require.Equal(t, chunkData, content)
		require.NoError(t, open.Close())
		waitForReport(t, cluster, func(report *fsck.Report, storedCount int64) bool { return report.InodeCount == 1 && storedCount == 0 })
	})
}

func TestClusterMergesAppendsUnderReader(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, _ := connectClient(t, cluster, "west")
		reader, _ := connectClient(t, cluster, "europe")
		log, err := writer.OpenFile(t.Context(), "/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o644)
		require.NoError(t, err)
		var expected []byte
		for record := range 200 {
			data := bytes.Repeat([]byte{byte(record)}, 3000)
			_, err := log.Write(data)
			require.NoError(t, err)
			if expected = append(expected, data...); record%10 == 9 {
				content, err := reader.ReadFile(t.Context(), "/log")
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, content), "after record %d", record)
			}
		}
		require.NoError(t, log.Close())
		waitForReport(t, cluster, func(report *fsck.Report, _ int64) bool { return report.ChunkCount == 2 })
	})
}

// TestClusterRecoversRenameOfDeadClient disconnects the client at each stage of a rename across shards.
func TestClusterRecoversRenameOfDeadClient(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := t.Context()
		observer, _ := connectClient(t, cluster, "west")
		require.NoError(t, observer.MkdirAll(ctx, "/source", 0o755))
		require.NoError(t, observer.MkdirAll(ctx, "/01", 0o755))
		countsByOutcome := map[bool]int{}
		for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 40 * time.Millisecond {
			source, target := fmt.Sprint("/source/after", delay), fmt.Sprint("/01/after", delay)
			require.NoError(t, observer.Mkdir(ctx, source, 0o755))
			mover, host := connectClient(t, cluster, "europe")
			go func() { _ = mover.Rename(ctx, source, target) }()
			time.Sleep(delay)
			host.Disconnect()
			time.Sleep(time.Second)
			_, sourceErr := observer.Stat(ctx, source)
			_, targetErr := observer.Stat(ctx, target)
			require.NotEqual(t, sourceErr == nil, targetErr == nil, "after %v: %v, %v", delay, sourceErr, targetErr)
			countsByOutcome[targetErr == nil]++
		}
		require.Len(t, countsByOutcome, 2)
		waitForReport(t, cluster, func(report *fsck.Report, _ int64) bool { return report.SkippedInodeCount == 0 })
	})
}
