package chunkserver

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/volume"
)

// shrinkShare leaves freeSize bytes of share.
func shrinkShare(t *testing.T, share *budgetShare, freeSize int64) {
	require.True(t, share.TryAcquire(share.size-freeSize))
}

func TestReceivedUploadsCountTowardsABudget(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		const admittedCount, clientCount, size = 2, 6, 3 << 20
		transfers := cluster.nodes[east].mu.replica.transfers
		receiveShare, uploadShare := transfers.receiveBudget[chunk.Bulk], transfers.uploadBudget[chunk.Bulk]
		shrinkShare(t, receiveShare, admittedCount*(size+chunk.MaxPayloadOffset))
		shrinkShare(t, uploadShare, 0)
		var uploads []*chunkclient.Upload
		for seed := range uint64(clientCount) {
			uploads = append(uploads, cluster.newClient(east).startUpload(seed, size))
		}
		time.Sleep(admissionTimeout / 2)
		require.EqualValues(t, admittedCount*size, uploadShare.waitingBytes.Load(), "the other batches stay in their sockets")
		require.Zero(t, countRoundTrips(time.Second, func() { cluster.newClient(east).uploadChunks(8, chunk.MaxSmallSize) }))
		uploadShare.Release(uploadShare.size)
		for _, upload := range uploads {
			require.NoError(t, upload.Wait(t.Context()))
		}
		require.True(t, receiveShare.TryAcquire(admittedCount*(size+chunk.MaxPayloadOffset)))
	})
}

func TestRefusedBatchKeepsItsStream(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, share := cluster.newClient(east), cluster.nodes[east].mu.replica.transfers.receiveBudget[chunk.Bulk]
		shrinkShare(t, share, 0)
		startTime := time.Now()
		client.requireContent(client.uploadChunks(1, volume.MaxChunkSize)...)
		require.InDelta(t, admissionTimeout.Seconds(), time.Since(startTime).Seconds(), 2, "another region took the chunk after the refusal")
		share.Release(share.size)
		time.Sleep(time.Minute)
		client.requireContent(client.uploadChunks(4, volume.MaxChunkSize)...)
	})
}

// stallingConnection drops everything after its first remainingSize bytes.
type stallingConnection struct {
	net.Conn
	remainingSize atomic.Int64
}

func (connection *stallingConnection) Write(data []byte) (int, error) {
	remainingSize := connection.remainingSize.Add(-int64(len(data))) + int64(len(data))
	_, err := connection.Conn.Write(data[:min(max(remainingSize, 0), int64(len(data)))])
	return len(data), err
}

func TestStalledSenderLosesItsMemoryToOthers(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		share := cluster.nodes[east].mu.replica.transfers.receiveBudget[chunk.Bulk]
		shrinkShare(t, share, volume.MaxChunkSize+chunk.MaxPayloadOffset)
		stalled := cluster.newClientWithConnections(east, func(connection net.Conn) net.Conn {
			stalling := &stallingConnection{Conn: connection}
			stalling.remainingSize.Store(volume.MaxChunkSize / 2)
			return stalling
		})
		stalled.startUpload(1, volume.MaxChunkSize)
		time.Sleep(3 * time.Second)
		require.False(t, share.TryAcquire(volume.MaxChunkSize), "without waiters the stalled batch keeps its memory")
		startTime := time.Now()
		cluster.newClient(east).uploadChunks(1, volume.MaxChunkSize)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
