package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	rewriteTaskName = "rewrite_chunks"
	// rewriteAge lets a burst of writes end, and temporary data die, before any of it is copied.
	rewriteAge = 5 * time.Second
	// deferralDuration is the time for which a node starts no deferrable rewrite after one has found space short.
	deferralDuration = 10 * time.Second
	// maxRewriteSize exceeds the live bytes of any sparse chunk.
	maxRewriteSize = volume.MaxChunkSize / 2

	// The limits of one node, over all its shards. rewriteRate is in bytes per second, and scanRate in extents per second.
	rewriteRate           = 64 << 20
	scanRate              = 200_000
	maxConcurrentRewrites = 16
	maxConcurrentScans    = 16
	// maxScanExtentCount bounds the extents that the work on one file keeps in memory.
	maxScanExtentCount = 256 << 10

	// One step of a survey ends after surveyRowCount extents or surveyFileCount files with partly used chunks.
	surveyRowCount  = 64 << 10
	surveyFileCount = 256
)

// rewriteLimits is shared by the shards of a node.
type rewriteLimits struct {
	bytes, rows     *rate.Limiter
	rewrites, scans *semaphore.Weighted
	// deferralTime is when a deferrable rewrite last found space short, or nil.
	deferralTime *atomic.Pointer[time.Time]
}

func newRewriteLimits() rewriteLimits {
	return rewriteLimits{
		bytes: rate.NewLimiter(rewriteRate, maxRewriteSize), rows: rate.NewLimiter(scanRate, surveyRowCount),
		rewrites: semaphore.NewWeighted(maxConcurrentRewrites), scans: semaphore.NewWeighted(maxConcurrentScans),
		deferralTime: &atomic.Pointer[time.Time]{},
	}
}

func (limits rewriteLimits) isDeferring() bool {
	deferralTime := limits.deferralTime.Load()
	return deferralTime != nil && time.Since(*deferralTime) < deferralDuration
}

// waitForRowTokens waits as long as a scan of rowCount extents takes at scanRate.
func (limits rewriteLimits) waitForRowTokens(ctx context.Context, rowCount int) (err error) {
	for ; rowCount > 0 && err == nil; rowCount -= surveyRowCount {
		err = limits.rows.WaitN(ctx, min(rowCount, surveyRowCount))
	}
	return err
}

// rewriteFiles replaces the sparse chunks of files. A file that keeps one, whether through a failure or
// a concurrent write, keeps its last item. It is tried again in the next pass, and holds up no other file.
func (s *service) rewriteFiles(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	var finished []*metapb.QueueItem
	lastItems := map[uint64]*metapb.QueueItem{}
	for _, item := range items {
		if earlier := lastItems[item.Inode]; earlier != nil {
			finished = append(finished, earlier)
		}
		lastItems[item.Inode] = item
	}
	var files sync.WaitGroup
	results := make(chan *metapb.QueueItem, len(lastItems))
	for _, item := range items {
		if lastItems[item.Inode] != item || s.limits.scans.Acquire(ctx, 1) != nil {
			continue
		}
		files.Go(func() {
			defer s.limits.scans.Release(1)
			if isFinished, err := s.rewriteFile(ctx, shard, volume.InodeID(item.Inode)); err != nil {
				s.reportRewriteFailure(ctx, volume.InodeID(item.Inode), err)
			} else if isFinished {
				results <- item
			}
		})
	}
	files.Wait()
	close(results)
	for item := range results {
		finished = append(finished, item)
	}
	completionCtx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	if err := s.completeItems(completionCtx, shard, finished); err != nil || len(finished) == len(items) {
		return err
	}
	return wait.Sleep(ctx, rescanInterval) // Bounds the rate of retries.
}

func (s *service) reportRewriteFailure(ctx context.Context, inode volume.InodeID, err error) {
	if ctx.Err() == nil && s.Shards.IsLeader(inode.Shard()) {
		s.metrics.failures.WithLabelValues(rewriteTaskName).Inc()
		s.rewriteWarnings.Do(func() {
			s.Logger.Warn("Rewriting mostly dead chunks failed and will be retried", "inode", inode, "error", err)
		})
	}
}

// rewriteFile reports whether all chunks that were sparse have become garbage.
func (s *service) rewriteFile(ctx context.Context, shard volume.ShardID, inode volume.InodeID) (isFinished bool, err error) {
	isFinished = true
	err = s.visitSparseChunks(ctx, shard, inode, namespace.Partition{}, func(chunks []*namespace.SparseChunk) error {
		packs, err := s.planPacks(shard, chunks)
		if err != nil {
			return err
		}
		// A failure stops further rewrites but not the running ones, whose chunks would be left to the sweep.
		rewrites, startCtx := errgroup.WithContext(ctx)
		for _, sources := range packs {
			if !s.Shards.IsLeader(shard) || s.limits.rewrites.Acquire(startCtx, 1) != nil {
				break
			}
			rewrites.Go(func() error {
				defer s.limits.rewrites.Release(1)
				return s.rewriteExtents(ctx, shard, inode, sources)
			})
		}
		return errors.Join(rewrites.Wait(), s.Shards.View(shard, func(store kv.Reader) {
			isReferenced := func(sparse *namespace.SparseChunk) bool { return namespace.IsChunkReferenced(store, sparse.Chunk) }
			isFinished = isFinished && !slices.ContainsFunc(chunks, isReferenced)
		}))
	})
	return isFinished, err
}

// visitSparseChunks calls visit for groups of the sparse chunks of inode in partition, each of which fits in memory.
func (s *service) visitSparseChunks(
	ctx context.Context, shard volume.ShardID, inode volume.InodeID, partition namespace.Partition, visit func([]*namespace.SparseChunk) error,
) error {
	var scan namespace.SparseScan
	err := s.Shards.View(shard, func(store kv.Reader) { scan = namespace.FindSparseChunks(store, inode, partition, maxScanExtentCount) })
	if err = errors.Join(err, s.limits.waitForRowTokens(ctx, scan.RowCount)); err != nil {
		return err
	}
	if scan.IsOverLimit {
		halves := partition.Split()
		if err := s.visitSparseChunks(ctx, shard, inode, halves[0], visit); err != nil {
			return err
		}
		return s.visitSparseChunks(ctx, shard, inode, halves[1], visit)
	}
	if len(scan.Chunks) == 0 {
		return nil
	}
	return visit(scan.Chunks)
}

// planPacks keeps the chunks that a snapshot retains apart from the others, whose rewrites need not wait for space.
func (s *service) planPacks(shard volume.ShardID, chunks []*namespace.SparseChunk) ([][]*metapb.Extent, error) {
	var freed, retained []*namespace.SparseChunk
	err := s.Shards.View(shard, func(store kv.Reader) {
		snapshots := namespace.LoadCatalog(store)
		for _, sparse := range chunks {
			if !snapshots.WouldRetainChunk(store, sparse.Chunk) {
				freed = append(freed, sparse)
			} else if !s.limits.isDeferring() {
				retained = append(retained, sparse)
			}
		}
	})
	return append(packSources(freed), packSources(retained)...), err
}

// isRetained reports whether a snapshot keeps a chunk of sources. It may have been taken since planPacks.
func (s *service) isRetained(shard volume.ShardID, sources []*metapb.Extent) (isRetained bool, err error) {
	err = s.Shards.View(shard, func(store kv.Reader) {
		snapshots := namespace.LoadCatalog(store)
		isRetained = slices.ContainsFunc(sources, func(source *metapb.Extent) bool { return snapshots.WouldRetainChunk(store, source.Chunk) })
	})
	return isRetained, err
}

// packSources divides the extents of chunks among Rewrites. Those of one chunk stay adjacent, so that it is read once.
func packSources(chunks []*namespace.SparseChunk) (packs [][]*metapb.Extent) {
	size := 0
	for _, sparse := range chunks {
		for _, extent := range sparse.Extents {
			if last := len(packs) - 1; last < 0 || size+int(extent.Length) > maxRewriteSize || len(packs[last]) == namespace.MaxRewriteExtentCount {
				packs, size = append(packs, nil), 0
			}
			packs[len(packs)-1], size = append(packs[len(packs)-1], extent), size+int(extent.Length)
		}
	}
	return packs
}

// rewriteExtents copies sources to one new chunk. If the node fails before the commit, the sweep deletes that chunk.
// A source that cannot be read is left out, so that one lost chunk does not keep the others.
//
// A rewrite of chunks that a snapshot retains frees nothing until that is deleted. It is deferrable: it waits in the queue while space is short.
func (s *service) rewriteExtents(ctx context.Context, shard volume.ShardID, inode volume.InodeID, sources []*metapb.Extent) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	isDeferrable, err := s.isRetained(shard, sources)
	if err != nil || isDeferrable && s.limits.isDeferring() {
		return err
	}
	rewrite := &metapb.Rewrite{Inode: uint64(inode)}
	var data []byte
	for len(sources) > 0 {
		count := 1
		for count < len(sources) && sources[count].Chunk == sources[0].Chunk {
			count++
		}
		var err error
		if data, err = s.appendExtents(ctx, data, sources[:count]); err == nil {
			rewrite.Sources = append(rewrite.Sources, sources[:count]...)
		} else if !errors.Is(err, chunk.ErrNotFound) { // An overwrite may have freed the chunk since the scan.
			s.reportRewriteFailure(ctx, inode, err)
		}
		sources = sources[count:]
	}
	if len(data) == 0 {
		return ctx.Err()
	}
	if err := s.limits.bytes.WaitN(ctx, len(data)); err != nil {
		return err
	}
	reserved, err := s.reserveChunkCounters(ctx, shard, 1)
	if err != nil {
		return err
	}
	upload := s.Chunks.UploadChunk
	if isDeferrable {
		upload = s.Chunks.UploadDeferrableChunk
	}
	rewrite.Chunk, err = upload(ctx, volume.GetRewriteSession(shard), reserved.FirstMergeCounter, inode, data)
	if isDeferrable && errors.Is(err, chunk.ErrNoSpace) {
		s.limits.deferralTime.Store(new(time.Now()))
		return nil
	} else if err != nil {
		return fmt.Errorf("uploading %d bytes: %w", len(data), err)
	}
	s.metrics.rewrittenBytes.Add(float64(len(data)))
	_, err = s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{Rewrite: rewrite})
	return err
}

// appendExtents appends the bytes of extents, which share a chunk, to data.
func (s *service) appendExtents(ctx context.Context, data []byte, extents []*metapb.Extent) ([]byte, error) {
	start, end := extents[0].ChunkOffset, uint32(0)
	for _, extent := range extents {
		start, end = min(start, extent.ChunkOffset), max(end, extent.ChunkOffset+extent.Length)
	}
	span, err := s.Chunks.ReadChunk(ctx, extents[0].Chunk, start, end-start)
	if err != nil {
		return data, err
	}
	for _, extent := range extents {
		data = append(data, span[extent.ChunkOffset-start:][:extent.Length]...)
	}
	return data, nil
}

// surveyFiles queues the next files that cluster version 1 may have left with sparse chunks.
func (s *service) surveyFiles(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	survey := &metapb.Survey{Item: items[0]}
	var files []volume.InodeID
	err := s.Shards.View(shard, func(store kv.Reader) {
		var next volume.InodeID
		files, next = namespace.ListPartialFiles(store, volume.InodeID(survey.Item.Inode), surveyRowCount, surveyFileCount)
		survey.NextInode = uint64(next)
	})
	if err = errors.Join(err, s.limits.waitForRowTokens(ctx, surveyRowCount)); err != nil {
		return err
	}
	for _, inode := range files {
		survey.Findings = append(survey.Findings, &metapb.QueueItem{Inode: uint64(inode)})
	}
	_, err = s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{Survey: survey})
	return err
}
