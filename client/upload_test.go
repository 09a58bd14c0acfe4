package client_test

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// uploadGate holds the connections of a client that carry chunks, and lets metadata pass.
type uploadGate struct {
	opened chan struct{}
	// isBypassed lets chunks pass while it is set.
	isBypassed atomic.Bool
}

func newUploadGate() *uploadGate { return &uploadGate{opened: make(chan struct{})} }

// gatedSize is more than any connection without chunks sends during a test, in bytes.
const gatedSize = 64 << 10

type gatedConnection struct {
	net.Conn
	gate        *uploadGate
	writtenSize atomic.Int64
}

func (connection *gatedConnection) Write(data []byte) (int, error) {
	if connection.writtenSize.Add(int64(len(data))) > gatedSize && !connection.gate.isBypassed.Load() {
		<-connection.gate.opened
	}
	return connection.Conn.Write(data)
}

func (gate *uploadGate) install(options *client.Options) {
	dial := options.Dial
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &gatedConnection{Conn: connection, gate: gate}, nil
	}
}

func TestCloseWaitsForChunksBesideItsCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		gate := newUploadGate()
		west, europe := connectClient(t, cluster, "west", gate.install), connectClient(t, cluster, "europe")
		data := generateData("file", 200_000)
		var isClosed atomic.Bool
		var calls sync.WaitGroup
		calls.Go(func() {
			assert.NoError(t, west.WriteFile(t.Context(), "file", data, 0o644))
			isClosed.Store(true)
		})
		waitUntil(t, "the commit is submitted", func() bool { return west.getMetric("kivo_client_commits_total") == 2 })
		time.Sleep(200 * time.Millisecond)
		calls.Go(func() {
			content, err := europe.ReadFile(t.Context(), "file")
			assert.NoError(t, err)
			assert.True(t, slices.Equal(data, content))
		})
		time.Sleep(200 * time.Millisecond)
		assert.False(t, isClosed.Load())
		close(gate.opened)
		calls.Wait()
		require.Zero(t, west.getMetric("kivo_client_repeated_commits_total"))
	})
}

func TestRolledBackCommitsAreRepeated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		gate := newUploadGate()
		west, europe := connectClient(t, cluster, "west", gate.install), connectClient(t, cluster, "europe")
		data := generateData("file", 200_000)
		file := west.open("file", os.O_RDWR|os.O_CREATE|os.O_TRUNC)
		var syncs sync.WaitGroup
		startSync := func() {
			syncs.Go(func() { assert.NoError(t, file.Sync()) })
			time.Sleep(time.Millisecond)
		}
		writeAll(t, file, data)
		startSync()
		writeAll(t, file, []byte("chained"))
		startSync()
		require.NoError(t, file.Handle().Append(t.Context(), []byte("appended")))
		startSync()

		// The read returns when recovery has rolled back the content.
		time.Sleep(200 * time.Millisecond)
		content, err := europe.ReadFile(t.Context(), "file")
		close(gate.opened)
		syncs.Wait()
		require.NoError(t, err)
		require.Empty(t, content)
		require.NoError(t, file.Close())
		require.EqualValues(t, 2, west.getMetric("kivo_client_repeated_commits_total"))
		for _, reader := range []*testClient{west, europe} {
			reader.requireContent("file", slices.Concat(data, []byte("chainedappended")))
		}
	})
}

func TestWriteChainedToRolledBackCommitIsRepeated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		gate := newUploadGate()
		west, europe := connectClient(t, cluster, "west", gate.install), connectClient(t, cluster, "europe")
		pieces := append([][]byte{generateData("file", 200_000)}, slices.Collect(slices.Chunk(generateData("tail", 300), 1))...)
		file := west.open("file", os.O_RDWR|os.O_CREATE)
		var syncs sync.WaitGroup
		// A commit is always unanswered, so each is chained, and some apply after the rollback.
		for _, piece := range pieces {
			writeAll(t, file, piece)
			syncs.Go(func() { assert.NoError(t, file.Sync()) })
			time.Sleep(10 * time.Millisecond)
		}
		close(gate.opened)
		syncs.Wait()
		require.NoError(t, file.Close())
		require.Positive(t, west.getMetric("kivo_client_repeated_commits_total"))
		europe.requireContent("file", slices.Concat(pieces...))
	})
}
