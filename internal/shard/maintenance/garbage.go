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

// GarbageEstimate is in bytes of chunks.
type GarbageEstimate struct {
	// OpenSize is that of the unlinked inodes that are known to be open, and ClosedSize that of all other garbage.
	ClosedSize, OpenSize uint64
}

// EstimateGarbageSize returns about what the collection of a shard's queues will free. It extrapolates from the oldest unlinked inodes.
func EstimateGarbageSize(store kv.Reader, isOpen func(volume.InodeID) bool) GarbageEstimate {
	var size, openSize uint64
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
				if size += attributes.AllocatedSize; isOpen(volume.InodeID(item.Inode)) {
					openSize += attributes.AllocatedSize
				}
			}
		}
		size = size / uint64(len(orphans)) * usage.QueueLengths[metapb.Queue_QUEUE_ORPHANS]
		size -= min(size, openSize)
	}
	// Only a range of many extents is queued. Its end may be far beyond them, so the shard's extents bound it.
	for _, item := range listOldest(metapb.Queue_QUEUE_ERASED_RANGES, 0, orphanSampleCount) {
		size += min(item.Range.GetEnd()-item.Range.GetStart(), usage.ByteCount)
	}
	snapshots := namespace.LoadCatalog(store)
	for _, item := range listOldest(metapb.Queue_QUEUE_REWRITES, 0, garbageSampleCount) {
		if !snapshots.IsRewriteRetained(store, volume.InodeID(item.Inode)) {
			size += item.DeadSize
		}
	}
	for _, item := range listOldest(metapb.Queue_QUEUE_GARBAGE, usage.DeletedGarbageIndex, garbageSampleCount) {
		for _, chunk := range item.Chunks {
			size += uint64(chunk.Size)
		}
	}
	return GarbageEstimate{ClosedSize: size, OpenSize: openSize}
}
