package namespace

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// historyRowOverhead is about what a history row and its retained item take beside the row's content, in bytes.
	historyRowOverhead = 128
	// maxEstimatedSize is the size of the rows, in bytes, after which EstimateCompletionCosts takes no further item.
	maxEstimatedSize = 1 << 20
)

// HasSnapshots reports whether the shard keeps a snapshot.
func HasSnapshots(store kv.Reader) bool { return LoadCatalog(store).hasSnapshots() }

// CompletionCost estimates what the completion of a queue item does to the used space, in bytes.
type CompletionCost struct {
	// CopiedSize is written to the history. The rows that it replaces keep their space until a compaction.
	CopiedSize uint64
	// FreedSize is the data that no snapshot keeps.
	FreedSize uint64
	// RetainedSize is the data in chunks that only the existing snapshots keep afterwards. While the item stays queued, each new snapshot keeps it too.
	RetainedSize uint64
}

// EstimateCompletionCosts returns the costs of as many of the first items as one command should complete, and at least one.
// Without a snapshot that is all of them, at no cost. It reads as many extents of an item as one command can delete.
func EstimateCompletionCosts(store kv.Reader, items []*metapb.QueueItem) []CompletionCost {
	catalog, costs, readSize := LoadCatalog(store), make([]CompletionCost, len(items)), 0
	if !catalog.hasSnapshots() {
		return costs
	}
	for index, item := range items {
		if readSize >= maxEstimatedSize {
			return costs[:index]
		}
		cost, inode, extentCount := &costs[index], volume.InodeID(item.Inode), 0
		addRow := func(birth uint64, rowSize, dataSize int) {
			readSize += rowSize + historyRowOverhead
			if catalog.isCovered(birth, catalog.getEpoch()) {
				cost.CopiedSize += uint64(rowSize + historyRowOverhead)
				cost.RetainedSize += uint64(max(dataSize-rowSize, 0))
			} else {
				cost.FreedSize += uint64(dataSize)
			}
		}
		addExtent := func(extent *metapb.Extent) bool {
			addRow(extent.Epoch, len(extent.InlineData), int(extent.Length))
			extentCount++
			return extentCount < maxReclaimCount
		}
		if item.Queue == metapb.Queue_QUEUE_ERASED_RANGES {
			scanExtents(store, inode, item.Range, addExtent)
		} else if item.Queue != metapb.Queue_QUEUE_ORPHANS {
			continue
		} else if record := readInode(store, inode); record != nil {
			addRow(record.Epoch, 0, 0)
			for _, layerRange := range splitByLayer(record.Layers, 0, record.Attributes.Size) {
				scanFileExtents(store, record, layerRange, addExtent)
			}
			for _, xattr := range readXattrs(store, record) {
				addRow(findLastDeath(store, makeXattrKey(inode, xattr.Name)), len(xattr.Value), len(xattr.Value))
			}
		}
	}
	return costs
}
