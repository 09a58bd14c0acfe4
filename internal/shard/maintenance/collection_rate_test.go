package maintenance_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

func TestEachRoundCoversEveryEarlierOrphan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundDuration, fileCount = 40 * time.Second, 300
		v := namespacetest.NewVolume(t, 1)
		f := &fixture{Volume: v, t: t, fs: namespacetest.FileSystem{Client: v.NewClient(0, 0)}}
		openInode := volume.InodeID(f.createFile("open"))
		require.NoError(t, f.fs.Unlink(root, "open"))

		var mu sync.Mutex
		isPending, isOpen, startTime := map[volume.InodeID]bool{}, true, time.Now()
		// Rounds follow each other without a pause, and a call waits for the end of the next one.
		collectOpenInodes := func(ctx context.Context, candidates []volume.InodeID) (func(volume.InodeID) bool, error) {
			mu.Lock()
			for _, inode := range candidates {
				assert.False(t, isPending[inode], "inode %d is in two calls", inode)
				isPending[inode] = true
			}
			wasOpen := isOpen
			mu.Unlock()
			select {
			case <-time.After(2*roundDuration - time.Since(startTime)%roundDuration):
			case <-ctx.Done():
			}
			mu.Lock()
			defer mu.Unlock()
			for _, inode := range candidates {
				delete(isPending, inode)
			}
			return func(inode volume.InodeID) bool { return wasOpen && inode == openInode }, ctx.Err()
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			maintenance.Run(ctx, maintenance.Config{ShardCount: 1, Shards: v, Chunks: v.ChunkStore, CollectOpenInodes: collectOpenInodes, Logger: slog.New(slog.DiscardHandler)})
		})

		const maxAge = volume.SessionTerm + 2*roundDuration + 15*time.Second
		for index := range fileCount {
			f.appendData(f.createFile(fmt.Sprint(index)), chunkData)
			require.NoError(t, f.fs.Unlink(root, fmt.Sprint(index)))
			time.Sleep(time.Second)
			require.LessOrEqual(t, f.GetQueueLength(metapb.Queue_QUEUE_ORPHANS), uint64(maxAge/time.Second))
		}
		time.Sleep(maxAge)
		require.EqualValues(t, 1, f.GetQueueLength(metapb.Queue_QUEUE_ORPHANS))
		require.Zero(t, f.CountChunks())

		mu.Lock()
		isOpen = false
		mu.Unlock()
		f.WaitUntilEmpty(2*maxAge, metapb.Queue_QUEUE_ORPHANS)
	})
}
