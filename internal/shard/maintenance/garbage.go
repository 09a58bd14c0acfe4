package maintenance

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	orphanSampleCount  = 256
	garbageSampleCount = 1024
)

// EstimateGarbageSize returns about how many bytes of chunks the collection of a shard's queues will free.
// It extrapolates from the oldest unlinked inodes, and counts those that are still open.
func EstimateGarbageSize(store kv.Reader) (size uint64) {
	usage := namespace.GetUsage(store)
	listOldest := func(queue metapb.Queue, startIndex uint64, limit int) []*metapb.QueueItem {
		if usage.QueueLengths[queue] == 0 {
			return nil
		}
		return namespace.ListQueue(store, queue, startIndex, usage.Index+1, limit)
	}
	if orphans := listOldest(metapb.Queue_QUEUE_ORPHANS, 0, orphanSampleCount); len(orphans) > 0 {
		for _, item := range orphans {
			if attributes, _ := namespace.GetAttributes(store, volume.InodeID(item.Inode)); attributes.GetAllocatedSize() > volume.MaxInlineSize {
				size += attributes.AllocatedSize
			}
		}
		size = size / uint64(len(orphans)) * usage.QueueLengths[metapb.Queue_QUEUE_ORPHANS]
	}
	// Only a range of many extents is queued. Its end may be far beyond them, so the shard's extents bound it.
	for _, item := range listOldest(metapb.Queue_QUEUE_ERASED_RANGES, 0, orphanSampleCount) {
		size += min(item.Range.GetEnd()-item.Range.GetStart(), usage.ByteCount)
	}
	for _, item := range listOldest(metapb.Queue_QUEUE_REWRITES, 0, garbageSampleCount) {
		size += item.DeadSize
	}
	for _, item := range listOldest(metapb.Queue_QUEUE_GARBAGE, usage.DeletedGarbageIndex, garbageSampleCount) {
		for _, chunk := range item.Chunks {
			size += uint64(chunk.Size)
		}
	}
	return size
}
