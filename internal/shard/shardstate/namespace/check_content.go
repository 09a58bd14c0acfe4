package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// inodePageSize is the number of inodes that one scan loads. A point read of a large store costs as much as dozens of rows of a scan.
const inodePageSize = 256

// inodePage serves loads of inodes in ascending order with few reads.
type inodePage struct {
	// records has every inode in [first, last].
	first, last volume.InodeID
	records     map[volume.InodeID]*inodeRecord
}

// loadInode returns nil if the shard has no such inode.
func (page *inodePage) loadInode(store kv.Reader, inode volume.InodeID) *inodeRecord {
	if page.records != nil && page.first <= inode && inode <= page.last {
		return page.records[inode]
	}
	*page = inodePage{first: inode, last: inode, records: make(map[volume.InodeID]*inodeRecord, inodePageSize)}
	store.Scan(makeInodeKey(inode), kv.GetPrefixEnd(makeKey(tableInodes)), func(key, value []byte) bool {
		record := &inodeRecord{}
		kv.Decode(key, value, record)
		// checkInodes reports a record that describes another inode.
		if page.last = volume.InodeID(getKeyNumber(key, 0)); record.Attributes.GetInode() == uint64(page.last) {
			page.records[page.last] = record
		}
		return len(page.records) < inodePageSize
	})
	return page.records[inode]
}

// fileTally accumulates the stored extents of one inode.
type fileTally struct {
	inode volume.InodeID
	// file is nil if the inode is removed.
	file *inodeRecord
	// erasedRanges are where hidden extents may be.
	erasedRanges []*metapb.LayerRange
	storedSize   uint64
	// layer and end describe the previous extent.
	layer, end uint64
	references map[chunkID]uint64
	isEmitted  map[chunkID]bool
}

// checkContent checks the extents of all files against their inodes and the chunks' reference counts.
func (c *checker) checkContent(usage *metapb.Usage, erasedRanges map[volume.InodeID][]*metapb.LayerRange) {
	var tally *fileTally
	var byteCount, chunkCount uint64
	finishFile := func() {
		if tally != nil {
			c.checkTally(tally)
			byteCount, chunkCount = byteCount+tally.storedSize, chunkCount+uint64(len(tally.references))
		}
	}
	c.scan(makeKey(tableExtents), func(key, value []byte) {
		if inode := volume.InodeID(getKeyNumber(key, 0)); tally == nil || tally.inode != inode {
			finishFile()
			tally = c.newFileTally(inode, erasedRanges[inode])
		}
		extent := &metapb.Extent{}
		kv.Decode(key, value, extent)
		c.checkExtent(tally, getKeyNumber(key, 1), extent)
	})
	finishFile()
	c.compareCount("the byte counter", usage.ByteCount, byteCount)

	// A file whose only references are in undo records has no row above.
	var previous volume.InodeID
	c.scan(makeKey(tableUndo), func(key, _ []byte) {
		if inode := volume.InodeID(getKeyNumber(key, 0)); inode != previous && c.countRows(makeKey(tableExtents, uint64(inode))) == 0 {
			previous, tally = inode, c.newFileTally(inode, nil)
			finishFile()
		}
	})
	var referencedCount uint64
	c.scan(makeKey(tableChunks), func(key, value []byte) { referencedCount += min(decodeNumber(key, value), 1) })
	c.compareCount("the number of referenced chunks", referencedCount, chunkCount)
}

func (c *checker) newFileTally(inode volume.InodeID, erasedRanges []*metapb.LayerRange) *fileTally {
	tally := &fileTally{inode: inode, file: c.inodes.loadInode(c.store, inode), erasedRanges: erasedRanges, references: map[chunkID]uint64{}, isEmitted: map[chunkID]bool{}}
	if tally.file == nil {
		return tally
	}
	for _, pending := range tally.file.PendingWrites {
		undo := &metapb.UndoRecord{}
		kv.GetMessage(c.store, makeUndoKey(tally.file, pending), undo)
		tally.erasedRanges = slices.Concat(tally.erasedRanges, undo.ErasedRanges)
		for _, change := range undo.Changes {
			if chunk := change.Extent.GetChunk(); chunk != nil && !change.IsAdded {
				tally.references[getChunkID(chunk)]++
			}
		}
	}
	return tally
}

func (c *checker) checkExtent(tally *fileTally, layer uint64, extent *metapb.Extent) {
	start, end := extent.Offset, extent.GetEnd()
	if layer == tally.layer && start < tally.end {
		c.report(tally.inode, "two extents overlap at offset %d", start)
	}
	tally.layer, tally.end = layer, end
	tally.storedSize += uint64(extent.Length)
	if !isValidExtent(c.shard, extent) {
		c.report(tally.inode, "the extent at offset %d is malformed", start)
	}
	contains := func(layerRange *metapb.LayerRange) bool {
		return layerRange.Layer == layer && layerRange.Start <= start && end <= layerRange.End
	}
	isVisible := tally.file != nil && slices.ContainsFunc(splitByLayer(tally.file.Layers, 0, tally.file.Attributes.Size), contains)
	if isVisible == slices.ContainsFunc(tally.erasedRanges, contains) {
		c.report(tally.inode, "the extent at offset %d must be either part of the file or queued for deletion", start)
	}
	if extent.Chunk == nil {
		return
	}
	id := getChunkID(extent.Chunk)
	tally.references[id]++
	if isVisible && !c.isUnconfirmed[id] && !tally.isEmitted[id] {
		tally.isEmitted[id] = true
		part := c.addRow()
		part.Chunks = append(part.Chunks, &fsckpb.FileChunk{Inode: uint64(tally.inode), Chunk: extent.Chunk})
	}
}

func (c *checker) checkTally(tally *fileTally) {
	if tally.file != nil && tally.file.StoredSize != tally.storedSize {
		c.report(tally.inode, "its extents cover %d bytes, but it counts %d", tally.storedSize, tally.file.StoredSize)
	}
	for id, referenceCount := range tally.references {
		if count := countReferences(c.store, id); count != referenceCount {
			c.report(tally.inode, "it has %d references to chunk %d of session %d, which counts %d", referenceCount, id.counter, id.session, count)
		}
	}
}
