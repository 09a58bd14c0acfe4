package maintenance

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Collection copies the rows that a snapshot keeps to the history, which frees nothing. On a full disk such an item therefore
// stays in its queue, where the snapshot reads it just as well, until space is free or the snapshot is deleted.
// An item whose chunks exceed its rows may use the reserve for history, because a schedule would otherwise keep those chunks forever.

const (
	// historyCopyRate, in bytes per second and node, is low enough that the replicas report a full disk before its reserve is used.
	historyCopyRate      = 32 << 20
	historyCopyBurstSize = 8 << 20
)

// completeWithinSpace completes those of items that the shard's disks have space for, in commands of a bounded size.
func (s *service) completeWithinSpace(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error {
	for len(items) > 0 {
		var costs []namespace.CompletionCost
		if err := s.Shards.ViewInMemory(shard, func(store kv.Reader) { costs = namespace.EstimateCompletionCosts(store, items) }); err != nil {
			return err
		}
		// Items that stay are paced too, because every pass reads them again.
		copiedSize := uint64(0)
		for _, cost := range costs {
			copiedSize += cost.CopiedSize
		}
		if err := s.historyLimiter.WaitN(ctx, int(min(copiedSize, historyCopyBurstSize))); err != nil {
			return err
		}
		command := &metapb.NamespaceCommand{}
		for index, cost := range costs {
			if s.hasSpace(shard, cost) {
				command.Completions = append(command.Completions, items[index])
			}
		}
		if items = items[len(costs):]; len(command.Completions) > 0 {
			if _, err := s.Shards.Execute(ctx, shard, command); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *service) hasSpace(shard volume.ShardID, cost namespace.CompletionCost) bool {
	purpose := disk.PurposeGrowth
	if cost.FreedSize+cost.RetainedSize > cost.CopiedSize {
		purpose = disk.PurposeHistory
	}
	return cost.CopiedSize == 0 || s.IsShardFull == nil || !s.IsShardFull(shard, purpose)
}
