package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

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
)

func (s *service) completeItems(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxConcurrentCompletions)
	for batch := range slices.Chunk(items, maxCompletionCount) {
		commands.Go(func() error {
			_, err := s.Shards.Execute(ctx, shard, &metapb.NamespaceCommand{Completions: batch})
			return err
		})
	}
	return commands.Wait()
}

// collectOrphans removes the unlinked inodes that no session has open. After
// the barrier no client caches their names, so none can open them anew.
func (s *service) collectOrphans(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	if err := s.Shards.Barrier(ctx, shard); err != nil {
		return err
	}
	candidates := make([]volume.InodeID, len(items))
	for index, item := range items {
		candidates[index] = volume.InodeID(item.Inode)
	}
	isOpen, err := s.CollectOpenInodes(ctx, candidates)
	if err != nil {
		return fmt.Errorf("collecting open inodes: %w", err)
	}
	closed := slices.DeleteFunc(slices.Clone(items), func(item *metapb.QueueItem) bool { return isOpen(volume.InodeID(item.Inode)) })
	return s.completeItems(ctx, shard, closed)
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
