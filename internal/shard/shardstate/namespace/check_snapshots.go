package namespace

import (
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// checkRetention checks what the shard stores for its snapshots. Its cost depends on the history, and not on the number of snapshots.
func (c *checker) checkRetention() {
	sizes := map[uint64]uint64{}
	var rowCount uint64
	c.scan(makeKey(tableRetained), func(retainedKey, value []byte) {
		item := &metapb.RetainedItem{}
		kv.Decode(retainedKey, value, item)
		death, key := splitRetainedKey(retainedKey)
		sizes[death] += item.Size
		isCovered := c.snapshots.isCovered(item.Birth, death)
		if !isCovered && len(c.snapshots.stored.Deletions) == 0 {
			c.report(0, "shard %d retains key %x for epochs %d to %d, in which it has no snapshot", c.shard, key, item.Birth, death-1)
		}
		if item.Chunk == nil {
			rowCount++
			c.checkHistoryRow(key, item.Birth, death)
			return
		}
		if record, _ := loadChunkRecord(c.store, key); record != (chunkRecord{birth: item.Birth, death: death}) {
			c.report(volume.InodeID(item.Chunk.Inode), "chunk %d of session %d is retained for epochs %d to %d, but its record is %+v",
				item.Chunk.Counter, item.Chunk.Session, item.Birth, death-1, record)
		}
		if isCovered {
			part := c.addRow()
			part.Chunks = append(part.Chunks, &fsckpb.FileChunk{Inode: item.Chunk.Inode, Chunk: item.Chunk, IsRetained: true})
		}
	})
	c.compareCount("the number of history rows", c.countRows(makeKey(tableHistory)), rowCount)
	storedSizes := map[uint64]uint64{}
	c.scan(makeKey(tableRetainedSizes), func(key, value []byte) { storedSizes[getKeyNumber(key, 0)] = decodeNumber(key, value) })
	if !maps.Equal(storedSizes, sizes) {
		c.report(0, "in shard %d, the retained sizes by epoch are %v, expected %v", c.shard, storedSizes, sizes)
	}
	c.scan(makeKey(tablePatches), func(patchKey, value []byte) {
		number, patch := getKeyNumber(patchKey, 0), &metapb.RowVersion{}
		kv.Decode(patchKey, value, patch)
		c.checkVersionChunk(patchKey[numberedPrefixSize:], patch, number, number+1)
		isDeleted := func(deletion *metapb.SnapshotDeletion) bool { return deletion.Number == number }
		if !c.snapshots.isCovered(number, number+1) && !slices.ContainsFunc(c.snapshots.stored.Deletions, isDeleted) {
			c.report(0, "shard %d has a patch of snapshot %d, which it does not keep", c.shard, number)
		}
	})
}

func (c *checker) checkHistoryRow(key []byte, birth, death uint64) {
	version := &metapb.RowVersion{}
	if !kv.GetMessage(c.store, makeHistoryKey(key, death), version) || version.Birth != birth {
		c.report(volume.InodeID(getKeyNumber(key, 0)), "the history lacks the version of key %x for epochs %d to %d", key, birth, death-1)
	}
	c.checkVersionChunk(key, version, birth, death)
}

// checkVersionChunk reports an extent that a snapshot in [birth, death) reads, and whose chunk can be collected.
// One that is hidden or rolled back may have such a chunk.
func (c *checker) checkVersionChunk(key []byte, version *metapb.RowVersion, birth, death uint64) {
	extent := &metapb.Extent{}
	if key[0] != tableExtents {
		return
	}
	if kv.Decode(key, version.Value, extent); extent.Chunk == nil || c.snapshots.IsChunkNeeded(c.store, extent.Chunk) {
		return
	}
	inode := volume.InodeID(getKeyNumber(key, 0))
	for _, kept := range c.snapshots.listSnapshotsFrom(birth) {
		if kept.Id.Number >= death {
			return
		}
		read, _, _ := GetExtents(snapshotView{c.store, kept.Id.Number}, inode, extent.Offset, 1, volume.MaxInlineSize)
		if len(read) > 0 && getChunkID(read[0].Chunk) == getChunkID(extent.Chunk) {
			c.reportUnretainedChunk(inode, kept.Id, extent.Chunk)
			return
		}
	}
}

func (c *checker) reportUnretainedChunk(inode volume.InodeID, id *metapb.SnapshotID, chunk *metapb.ChunkReference) {
	c.report(inode, "snapshot %d reads chunk %d of session %d, which is not retained", id.Number, chunk.Counter, chunk.Session)
}

// CheckSnapshot is CheckShard for the tree of one snapshot. It also returns the errors of OpenSnapshot.
func CheckSnapshot(store kv.Reader, id *metapb.SnapshotID, shard volume.ShardID, emit func(*fsckpb.Findings) error) error {
	view, err := OpenSnapshot(store, id)
	if err != nil {
		return err
	}
	c := &checker{store: view, shard: shard, emit: emit, part: &fsckpb.Findings{}, tops: map[volume.InodeID]volume.InodeID{}}
	c.snapshots = LoadCatalog(store)
	kept := c.snapshots.findSnapshot(id)
	c.checkTree(kept.InodeCount)
	var byteCount uint64
	c.scan(makeKey(tableExtents), func(key, value []byte) {
		inode, extent := volume.InodeID(getKeyNumber(key, 0)), &metapb.Extent{}
		kv.Decode(key, value, extent)
		byteCount += uint64(extent.Length)
		if !isValidExtent(shard, extent) {
			c.report(inode, "the extent at offset %d is malformed", extent.Offset)
		}
		file := c.inodes.loadInode(view, inode)
		contains := func(visible *metapb.LayerRange) bool {
			return visible.Layer == getKeyNumber(key, 1) && visible.Start <= extent.Offset && extent.GetEnd() <= visible.End
		}
		isVisible := file != nil && slices.ContainsFunc(splitByLayer(file.Layers, 0, file.Attributes.Size), contains)
		switch {
		case !isVisible || extent.Chunk == nil:
		case !c.snapshots.IsChunkNeeded(store, extent.Chunk):
			c.reportUnretainedChunk(inode, id, extent.Chunk)
		default:
			part := c.addRow()
			part.Chunks = append(part.Chunks, &fsckpb.FileChunk{Inode: uint64(inode), Chunk: extent.Chunk})
		}
	})
	usage := &metapb.Usage{InodeCount: c.inodeCount, ByteCount: byteCount, QueueLengths: make([]uint64, len(metapb.Queue_name))}
	usage.QueueLengths[metapb.Queue_QUEUE_ORPHANS] = c.orphanCount
	c.part.Totals = &fsckpb.Totals{Usage: usage, DirectoryCount: c.directoryCount}
	c.flush()
	return c.err
}
