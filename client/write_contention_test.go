package client_test

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestLongQueueOfWritersSharesItsCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const writerCount = 90
		reader := connectClient(t, cluster, "east")
		reader.save("file", nil)
		var files []*client.File
		for index := range writerCount {
			files = append(files, connectClient(t, cluster, []string{"east", "west", "europe"}[index%3]).open("file", os.O_WRONLY))
		}
		// One commit for each writer in turn would take over 40 s.
		require.NoError(t, cluster.Network.Delay("east-node-0>west-node-0", 400*time.Millisecond))
		require.NoError(t, cluster.Network.Delay("east-node-0>europe-node-0", 400*time.Millisecond))
		var writers sync.WaitGroup
		for index, file := range files {
			writers.Go(func() {
				for round := range 2 {
					startTime := time.Now()
					_, err := file.WriteAt([]byte{byte(round + 1)}, int64(index))
					assert.NoError(t, err)
					assert.Less(t, time.Since(startTime), 30*time.Second)
				}
				assert.NoError(t, file.Close())
			})
		}
		writers.Wait()
		cluster.Heal("all")
		reader.requireContent("file", bytes.Repeat([]byte{2}, writerCount))
	})
}

func TestLongQueueOfTruncationsSharesItsCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const writerCount = 90
		reader := connectClient(t, cluster, "east")
		reader.save("file", bytes.Repeat([]byte("old"), 10))
		var writers []*testClient
		for index := range writerCount {
			writers = append(writers, connectClient(t, cluster, []string{"east", "west", "europe"}[index%3]))
		}
		// One commit for each truncation in turn would take over 40 s.
		require.NoError(t, cluster.Network.Delay("east-node-0>west-node-0", 400*time.Millisecond))
		require.NoError(t, cluster.Network.Delay("east-node-0>europe-node-0", 400*time.Millisecond))
		var saves sync.WaitGroup
		for _, writer := range writers {
			saves.Go(func() {
				startTime := time.Now()
				file, err := writer.OpenFile(t.Context(), "file", os.O_WRONLY|os.O_TRUNC, 0)
				if assert.NoError(t, err) {
					_, err = file.Write([]byte("new"))
					assert.NoError(t, errors.Join(err, file.Close()))
				}
				assert.Less(t, time.Since(startTime), 30*time.Second)
			})
		}
		saves.Wait()
		cluster.Heal("all")
		reader.requireContent("file", []byte("new"))
	})
}

func TestTruncationAfterALongWaitStaysBufferedWithoutOtherWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		first, second := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		first.save("file", []byte("old"))
		time.AfterFunc(10*time.Second, first.openPinned().pin.Release)
		truncated := second.open("file", os.O_WRONLY|os.O_TRUNC)
		first.requireContent("file", []byte("old"))
		require.NoError(t, truncated.Close())
		first.requireContent("file", nil)
	})
}

func TestWriteThroughWaitsForALaterPin(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const name = "file"
		first, second := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		first.save(name, nil)
		early, written := first.openPinned(), second.open(name, os.O_WRONLY)
		var calls sync.WaitGroup
		calls.Go(func() { writeAll(t, written, []byte("w")) })
		time.Sleep(10 * time.Second)
		early.pin.Release()

		// The request for this pin precedes the one for the observe lease. The page must include the write, or precede it.
		late, page := first.openPinned(), make([]byte, 2)
		_, _ = late.ReadAt(page, 0) // The file may end earlier.
		time.Sleep(time.Second)
		page[1] = 's'
		require.NoError(t, late.Handle().WritePinned(t.Context(), late.pin, page, 0))
		late.pin.Release()
		calls.Wait()
		// The write has committed, although its file is still open.
		first.requireContent(name, []byte("ws"))
		for _, file := range []*client.File{early.File, late.File, written} {
			require.NoError(t, file.Close())
		}
	})
}
