package maintenance_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/volume"
)

// completionRecorder records the most completions of one command.
type completionRecorder struct {
	*namespacetest.Volume
	maxCount *atomic.Int64
}

func (recorder completionRecorder) Execute(ctx context.Context, shard volume.ShardID, command *metapb.NamespaceCommand) (*metapb.NamespaceCommandResult, error) {
	if count := int64(len(command.Completions)); count > recorder.maxCount.Load() && command.Completions[0].Queue == metapb.Queue_QUEUE_ORPHANS {
		recorder.maxCount.Store(count)
	}
	return recorder.Volume.Execute(ctx, shard, command)
}

func TestCollectionCopiesNoRowsToTheHistoryOfAFullDisk(t *testing.T) {
	for _, isSnapshotDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const oldFileCount = 40
			v := namespacetest.NewVolume(t, 1)
			f := &fixture{Volume: v, t: t, fs: namespacetest.FileSystem{Client: v.NewClient(0, 0)}}
			var isFull atomic.Bool
			var maxCompletionCount atomic.Int64
			isFull.Store(true)
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() {
				maintenance.Run(ctx, maintenance.Config{
					ShardCount: 1, Shards: completionRecorder{v, &maxCompletionCount}, Chunks: v.ChunkStore, Logger: slog.New(slog.DiscardHandler),
					IsShardFull: func(_ volume.ShardID, purpose disk.Purpose) bool {
						return isFull.Load() && purpose == disk.PurposeGrowth
					},
					CollectOpenInodes: func(context.Context, []volume.InodeID) (func(volume.InodeID) bool, error) {
						return func(volume.InodeID) bool { return false }, nil
					},
				})
			})

			names := []string{"grown", "new"}
			for index := range oldFileCount {
				names = append(names, fmt.Sprint(index))
				require.NoError(t, f.fs.SetXattr(f.createFile(fmt.Sprint(index)), "user.value", strings.Repeat("v", 60_000)))
			}
			grown := f.createFile("grown")
			f.appendData(grown, []byte("old"))
			id := &metapb.SnapshotID{Number: 1, Nonce: 1}
			_, err := v.GetSnapshotShards().Cut(ctx, id, snapshotcut.Plan{})
			require.NoError(t, err)
			expected := v.DescribeTree(id)
			f.appendData(grown, chunkData)
			f.appendData(f.createFile("new"), chunkData)
			time.Sleep(2 * time.Second)
			for _, name := range names {
				require.NoError(t, f.fs.Unlink(root, name))
			}

			time.Sleep(time.Minute)
			require.EqualValues(t, oldFileCount, f.GetQueueLength(metapb.Queue_QUEUE_ORPHANS))
			require.Zero(t, f.CountChunks(), "what frees more than it copies is collected")
			require.Equal(t, expected, v.DescribeTree(id))

			if isSnapshotDeleted {
				v.DeleteSnapshot(id)
			} else {
				isFull.Store(false)
			}
			f.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_ORPHANS)
			if !isSnapshotDeleted {
				require.Equal(t, expected, v.DescribeTree(id))
				require.Less(t, maxCompletionCount.Load(), int64(oldFileCount/2), "a command copies about 1 MiB")
			}
			f.RequireConsistent()
		})
	}
}
