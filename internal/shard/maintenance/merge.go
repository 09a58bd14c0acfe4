package maintenance

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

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
	isMerged    bool
}

// mergeExtents moves runs of inline extents to the chunk stores. If a file
// changes meanwhile, apply ignores its merge and the sweep deletes the chunk.
func (s *service) mergeExtents(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	var runs []*inlineRun
	if err := s.Shards.View(shard, func(store kv.Reader) { runs = findDisjointRuns(store, items) }); err != nil {
		return err
	}
	var err error
	if len(runs) > 0 {
		err = s.mergeRuns(ctx, shard, runs)
	}
	finished := slices.DeleteFunc(slices.Clone(items), func(item *metapb.QueueItem) bool {
		return slices.ContainsFunc(runs, func(run *inlineRun) bool { return !run.isMerged && run.inode == volume.InodeID(item.Inode) })
	})
	return errors.Join(err, s.completeItems(ctx, shard, finished))
}

// reserveChunkCounters starts at the wall clock, because the shard's counter alone would repeat the IDs of a history that a restore has discarded.
func (s *service) reserveChunkCounters(ctx context.Context, shard volume.ShardID, count int) (*metapb.NamespaceCommandResult, error) {
	return s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{MergeCounterCount: uint32(count), MergeCounterFloor: uint64(max(time.Now().UnixMicro(), 0))})
}

func (s *service) mergeRuns(ctx context.Context, shard volume.ShardID, runs []*inlineRun) error {
	reserved, err := s.reserveChunkCounters(ctx, shard, len(runs))
	if err != nil {
		return err
	}
	var merges errgroup.Group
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
			run.isMerged = err == nil
			return err
		})
	}
	return merges.Wait()
}

// findDisjointRuns returns the runs of items. A run extends to the end of its last extent, which
// the next item's range may start in. Of two merges that overlap, apply would ignore the second.
func findDisjointRuns(store kv.Reader, items []*metapb.QueueItem) (runs []*inlineRun) {
	compareStarts := func(a, b *metapb.QueueItem) int { return cmp.Compare(a.Range.GetStart(), b.Range.GetStart()) }
	runEnds := make(map[volume.InodeID]uint64)
	for _, item := range slices.SortedFunc(slices.Values(items), compareStarts) {
		inode := volume.InodeID(item.Inode)
		remainder := &metapb.LayerRange{Start: max(item.Range.GetStart(), runEnds[inode]), End: item.Range.GetEnd()}
		for _, run := range findInlineRuns(store, inode, remainder) {
			runs, runEnds[inode] = append(runs, run), run.offset+uint64(len(run.data))
		}
	}
	return runs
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
