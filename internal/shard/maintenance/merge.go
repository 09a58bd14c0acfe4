package maintenance

import (
	"context"
	"crypto/sha256"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// minMergeSize is the shortest run of inline extents that is worth a chunk.
	minMergeSize         = 16 << 10
	maxConcurrentUploads = 8
)

// inlineRun is the content of adjacent inline extents.
type inlineRun struct {
	inode       volume.InodeID
	offset      uint64
	data        []byte
	extentCount int
}

// mergeExtents moves runs of inline extents to the chunk stores. If a file
// changes meanwhile, apply ignores its merge and the sweep deletes the chunk.
func (s *service) mergeExtents(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	var runs []*inlineRun
	err := s.Shards.View(shard, func(store kv.Reader) {
		for _, item := range items {
			runs = append(runs, findInlineRuns(store, volume.InodeID(item.Inode), item.Range)...)
		}
	})
	if err != nil {
		return err
	}
	if len(runs) > 0 {
		if err := s.mergeRuns(ctx, shard, runs); err != nil {
			return err
		}
	}
	return s.completeItems(ctx, shard, items)
}

func (s *service) mergeRuns(ctx context.Context, shard volume.ShardID, runs []*inlineRun) error {
	reserved, err := s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{MergeCounterCount: uint32(len(runs))})
	if err != nil {
		return err
	}
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxConcurrentUploads)
	for position, run := range runs {
		merges.Go(func() error {
			digest := sha256.Sum256(run.data)
			chunk, err := s.Chunks.UploadChunk(ctx, volume.GetMergeSession(shard), reserved.FirstMergeCounter+uint64(position), run.inode, run.data)
			if err != nil {
				return fmt.Errorf("uploading %d merged bytes of inode %d: %w", len(run.data), run.inode, err)
			}
			merge := &metapb.Merge{Inode: uint64(run.inode), Offset: run.offset, Chunk: chunk, Digest: digest[:]}
			_, err = s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{Merges: []*metapb.Merge{merge}})
			return err
		})
	}
	return merges.Wait()
}

// findInlineRuns returns the runs that overlap byteRange and that one merge each can replace.
func findInlineRuns(store kv.Reader, inode volume.InodeID, byteRange *metapb.LayerRange) []*inlineRun {
	const pageExtentCount = 128
	var runs []*inlineRun
	run := &inlineRun{}
	finishRun := func() {
		if len(run.data) >= minMergeSize {
			runs = append(runs, run)
		}
	}
	for offset := byteRange.GetStart(); offset < byteRange.GetEnd(); {
		extents, end, errno := namespace.GetExtents(store, inode, offset, pageExtentCount, volume.MaxChunkSize)
		if errno != 0 {
			return nil
		}
		for _, extent := range extents {
			if extent.Chunk != nil || extent.Offset >= byteRange.End {
				continue
			}
			if run.extentCount == 0 || run.extentCount == namespace.MaxMergeExtentCount || run.offset+uint64(len(run.data)) != extent.Offset {
				finishRun()
				run = &inlineRun{inode: inode, offset: extent.Offset}
			}
			run.data = append(run.data, extent.InlineData...)
			run.extentCount++
		}
		offset = end
	}
	finishRun()
	return runs
}
