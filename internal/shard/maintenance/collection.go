package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxCompletionCount keeps one command's apply short, since client operations queue behind it.
	maxCompletionCount = 128
	// maxConcurrentCompletions bounds the commands that one task has in flight.
	maxConcurrentCompletions = 4
	maxDeleteCount           = 4096
	// maxPendingOrphanCount bounds the orphans of a shard that wait for collection rounds, at 32 bytes each.
	// It covers 1,500 deletions per second for batchTimeout.
	maxPendingOrphanCount = 1 << 19
)

func newCommandSlots() *semaphore.Weighted { return semaphore.NewWeighted(maxConcurrentCompletions) }

func (s *service) completeItems(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	return s.executeCompletions(ctx, shard, newCommandSlots(), len(items), func(position int) *metapb.QueueItem { return items[position] })
}

// executeCompletions completes itemCount items. Each command holds one of commandSlots.
func (s *service) executeCompletions(
	ctx context.Context, shard volume.ShardID, commandSlots *semaphore.Weighted, itemCount int, getItem func(position int) *metapb.QueueItem,
) error {
	commands, ctx := errgroup.WithContext(ctx)
	for start := 0; start < itemCount; start += maxCompletionCount {
		if err := commandSlots.Acquire(ctx, 1); err != nil {
			return cmp.Or(commands.Wait(), err)
		}
		command := &metapb.NamespaceCommand{}
		for position := start; position < min(start+maxCompletionCount, itemCount); position++ {
			command.Completions = append(command.Completions, getItem(position))
		}
		commands.Go(func() error {
			defer commandSlots.Release(1)
			return s.completeWithinSpace(ctx, shard, command.Completions)
		})
	}
	return commands.Wait()
}

// orphanCollector removes the orphans of one shard. The batches that one round ends share commandSlots.
type orphanCollector struct {
	*service
	commandSlots *semaphore.Weighted
}

// orphan holds the fields that identify an item of QUEUE_ORPHANS.
type orphan struct{ index, inode uint64 }

// collectOrphans removes the unlinked inodes that no session has open. After
// the barrier no client caches their names, so none can open them anew.
//
// Calls run concurrently, so that a round which waits for a dead client delays the orphans without limiting their rate.
// That is safe because no call relies on another: each removes only its own items, after its own barrier and a round that started after that.
func (c *orphanCollector) collectOrphans(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	orphans, candidates := make([]orphan, len(items)), make([]volume.InodeID, len(items))
	for position, item := range items {
		orphans[position], candidates[position] = orphan{item.Index, item.Inode}, volume.InodeID(item.Inode)
	}
	if err := c.Shards.Barrier(ctx, shard); err != nil {
		return err
	}
	isOpen, err := c.CollectOpenInodes(ctx, candidates)
	if err != nil {
		return fmt.Errorf("collecting open inodes: %w", err)
	}
	closed := slices.DeleteFunc(orphans, func(candidate orphan) bool { return isOpen(volume.InodeID(candidate.inode)) })
	return c.executeCompletions(ctx, shard, c.commandSlots, len(closed), func(position int) *metapb.QueueItem {
		return &metapb.QueueItem{Queue: metapb.Queue_QUEUE_ORPHANS, Index: closed[position].index, Inode: closed[position].inode}
	})
}

// deleteChunks deletes garbage from the chunk stores. After the barrier no client caches extents that refer to it.
func (s *service) deleteChunks(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	if err := s.Shards.Barrier(ctx, shard); err != nil {
		return err
	}
	var chunks []*metapb.ChunkReference
	for _, item := range items {
		chunks = append(chunks, item.Chunks...)
	}
	var failures error
	for batch := range slices.Chunk(chunks, maxDeleteCount) {
		failures = errors.Join(failures, s.Chunks.DeleteChunks(ctx, batch))
	}
	if failures != nil {
		return fmt.Errorf("deleting %d chunks: %w", len(chunks), failures)
	}
	// One index records the progress, so it must not pass a batch that has failed. The next pass repeats that batch and the later ones.
	var earlierItems []*metapb.QueueItem
	err := s.Shards.View(shard, func(store kv.Reader) {
		if start := namespace.GetUsage(store).DeletedGarbageIndex; start < items[0].Index {
			earlierItems = namespace.ListQueue(store, metapb.Queue_QUEUE_GARBAGE, start, items[0].Index, 1)
		}
	})
	if err != nil || len(earlierItems) > 0 {
		return err
	}
	_, err = s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{DeletedGarbageIndex: items[len(items)-1].Index + 1})
	return err
}

// RejectUnreferenced reports which of chunks are garbage, after logging that these can never be
// referenced. isReferenced, which may be stale, keeps the chunks that are in use out of the log.
func RejectUnreferenced(ctx context.Context, shards Shards, shard volume.ShardID, chunks []*metapb.ChunkReference, isReferenced []bool) (isGarbage []bool, err error) {
	isGarbage = make([]bool, len(chunks))
	command := &metapb.NamespaceCommand{}
	var positions []int
	for position, chunk := range chunks {
		if !isReferenced[position] {
			command.Sweeps, positions = append(command.Sweeps, chunk), append(positions, position)
		}
	}
	if len(positions) == 0 {
		return isGarbage, nil
	}
	result, err := shards.Execute(ctx, shard, command)
	if err != nil {
		return nil, err
	}
	if len(result.GetIsReferenced()) != len(positions) {
		return nil, fmt.Errorf("shard %d decided %d of %d swept chunks", shard, len(result.GetIsReferenced()), len(positions))
	}
	for swept, position := range positions {
		isGarbage[position] = !result.IsReferenced[swept]
	}
	return isGarbage, nil
}
