package maintenance_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/testing/fsmodel"
)

// failingChunks cannot delete the chunks of inode.
type failingChunks struct {
	maintenance.Chunks
	inode uint64
}

func (store failingChunks) DeleteChunks(ctx context.Context, chunks []*metapb.ChunkReference) error {
	reachable := slices.DeleteFunc(slices.Clone(chunks), func(chunk *metapb.ChunkReference) bool { return chunk.Inode == store.inode })
	if err := store.Chunks.DeleteChunks(ctx, reachable); err != nil || len(reachable) == len(chunks) {
		return err
	}
	return errors.New("a placement group is unreachable")
}

func TestFailingDeletionBlocksNoLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// This exceeds one batch.
		const overwriteCount = 4200
		v := namespacetest.NewVolume(t, 1)
		f := &fixture{Volume: v, t: t, fs: namespacetest.FileSystem{Client: v.NewClient(0, 0)}}
		failing, other := f.createFile("failing"), f.createFile("other")
		for _, inode := range append([]uint64{failing}, slices.Repeat([]uint64{other}, overwriteCount)...) {
			for _, edit := range []fsmodel.Edit{{Kind: fsmodel.EditAppend, Data: chunkData}, {Kind: fsmodel.EditTruncate}} {
				sequence, err := f.fs.Client.ApplyChain(f.fs.Client.NewWrites(inode, []fsmodel.Edit{edit}))
				require.NoError(t, err)
				_, err = f.fs.Client.Execute(0, namespacetest.WrapConfirmation(inode, sequence))
				require.NoError(t, err)
			}
		}
		runMaintenance := func(chunks maintenance.Chunks) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			maintenance.Run(ctx, maintenance.Config{ShardCount: 1, Shards: v, Chunks: chunks, Logger: slog.New(slog.DiscardHandler)})
		}
		runMaintenance(failingChunks{v.ChunkStore, failing})
		require.Equal(t, 1, v.CountChunks())
		runMaintenance(v.ChunkStore)
		require.Zero(t, v.CountChunks())
	})
}
