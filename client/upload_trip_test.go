package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// chunkedSize is too large to travel in a log entry, in bytes.
const chunkedSize = 16 << 10

// measureStatAfterSave returns how long reader takes to find a new file of size bytes, right after writer has saved it.
func measureStatAfterSave(writer, reader *testClient, name string, size int) time.Duration {
	data := generateData(name, size)
	writer.save(name, data)
	startTime := time.Now()
	require.EqualValues(reader.t, size, reader.stat(name).Size)
	duration := time.Since(startTime)
	reader.requireContent(name, data)
	return duration
}

func TestReaderWaitsNoTripForTheConfirmationOfAnUpload(t *testing.T) {
	// The only wait that remains is for the news that the chunk is stored to reach the reader's region.
	oneWayDelays := map[[2]string]time.Duration{{"east", "west"}: westRoundTrip / 2, {"east", "europe"}: europeRoundTrip / 2, {"west", "europe"}: 40 * time.Millisecond}
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, writerRegion := range regionNames {
			writer := connectClient(t, cluster, writerRegion)
			for _, readerRegion := range regionNames {
				reader, directory := connectClient(t, cluster, readerRegion), writerRegion+"-"+readerRegion
				require.NoError(t, writer.Mkdir(t.Context(), directory, 0o755))
				measureStatAfterSave(writer, reader, directory+"/first", chunkedSize)
				inlineDuration := measureStatAfterSave(writer, reader, directory+"/inline", 1)
				chunkedDuration := measureStatAfterSave(writer, reader, directory+"/chunked", chunkedSize)
				t.Logf("%s: inline %v, chunked %v", directory, inlineDuration, chunkedDuration)
				oneWayDelay := oneWayDelays[[2]string{writerRegion, readerRegion}] + oneWayDelays[[2]string{readerRegion, writerRegion}]
				assert.LessOrEqual(t, chunkedDuration, max(inlineDuration, oneWayDelay)+2*time.Millisecond, directory)
			}
		}
	})
}

func TestConfirmationOverlapsTheReleaseOfItsWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, silent := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		writer.save("file", generateData("first", chunkedSize))
		waitUntil(t, "the file is cached", func() bool { return silent.countRequests(func() { silent.stat("file") }) == 0 })
		cluster.Partition(silent.host.Name)
		startTime, data := time.Now(), generateData("second", chunkedSize)
		writer.save("file", data)
		require.Greater(t, time.Since(startTime), volume.RecoveryAge)
		connectClient(t, cluster, "europe").requireContent("file", data)

		families, err := cluster.Metrics("east-node-0").Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if labels := metric.GetLabel(); len(labels) > 0 && labels[0].GetValue() == "upload_confirmed" {
					require.Zero(t, metric.GetCounter().GetValue(), "recovery had to confirm the upload")
				}
			}
		}
	})
}
