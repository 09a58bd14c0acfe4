package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxEagerEraseCount is the most extents that erasing one range deletes at once. Above it, the range changes layer.
	maxEagerEraseCount = 128
	// mergeThreshold is the amount of inline data, added at the end of a file, that queues a merge.
	mergeThreshold = 256 << 10
)

// Extents are keyed by their end, so one forward scan finds all that overlap a range.
func makeExtentKey(inode volume.InodeID, layer, end uint64) []byte {
	return makeKey(tableExtents, uint64(inode), layer, end)
}

// scanExtents visits the extents that overlap layerRange, in order, until visit returns false.
func scanExtents(store kv.Reader, inode volume.InodeID, layerRange *metapb.LayerRange, visit func(*metapb.Extent) bool) {
	start := makeExtentKey(inode, layerRange.Layer, layerRange.Start+1)
	end := makeExtentKey(inode, layerRange.Layer, layerRange.End+volume.MaxChunkSize)
	store.Scan(start, end, func(key, value []byte) bool {
		extent := &metapb.Extent{}
		kv.Decode(key, value, extent)
		return extent.Offset < layerRange.End && visit(extent)
	})
}

// scanFileExtents is scanExtents for a range of file. Most files have one extent, and a
// point read finds it: unlike a scan, that skips the store's tables by their filters.
func scanFileExtents(store kv.Reader, file *inodeRecord, layerRange *metapb.LayerRange, visit func(*metapb.Extent) bool) {
	if size := file.Attributes.Size; file.mayHaveOneExtent() && layerRange.Start < size {
		last := &metapb.Extent{}
		if kv.GetMessage(store, makeExtentKey(file.id(), 0, size), last) && last.Offset <= layerRange.Start {
			visit(last)
			return
		}
	}
	scanExtents(store, file.id(), layerRange, visit)
}

// ProbeContent makes the point read with which scanFileExtents begins.
func ProbeContent(store kv.Reader, inode volume.InodeID) {
	if file := readInode(store, inode); file != nil && file.StoredSize > 0 && file.mayHaveOneExtent() {
		kv.Get(store, makeExtentKey(inode, 0, file.Attributes.Size))
	}
}

func (record *inodeRecord) mayHaveOneExtent() bool {
	return len(record.Layers) == 0 && record.Attributes.Size <= volume.MaxChunkSize
}

// clipExtent returns the part of extent within [start, end), which must overlap it.
func clipExtent(extent *metapb.Extent, start, end uint64) *metapb.Extent {
	start, end = max(start, extent.Offset), min(end, extent.GetEnd())
	clipped := &metapb.Extent{Offset: start, Length: uint32(end - start), Chunk: extent.Chunk}
	if extent.Chunk != nil {
		clipped.ChunkOffset = extent.ChunkOffset + uint32(start-extent.Offset)
	} else {
		clipped.InlineData = extent.InlineData[start-extent.Offset : end-extent.Offset]
	}
	return clipped
}

// contentEditor changes the extents of one file. It logs its changes in undo;
// the caller then passes undo to commitFileContent, or stores it.
type contentEditor struct {
	*mutation
	file *inodeRecord
	undo *metapb.UndoRecord
}

func (m *mutation) newContentEditor(file *inodeRecord) *contentEditor {
	undo := &metapb.UndoRecord{Size: file.Attributes.Size, ModifyTime: file.Attributes.ModifyTime, Layers: file.Layers}
	undo.Epoch = m.Snapshots.getEpoch()
	return &contentEditor{mutation: m, file: file, undo: undo}
}

// saveExtent sets the epoch of extent, and stores it under a key that is absent.
func (m *mutation) saveExtent(file *inodeRecord, layer uint64, extent *metapb.Extent) {
	extent.Epoch = m.Snapshots.getEpoch()
	kv.SetMessage(m.store, makeExtentKey(file.id(), layer, extent.GetEnd()), extent)
	file.StoredSize += uint64(extent.Length)
	m.editUsage().ByteCount += uint64(extent.Length)
}

// deleteExtent keeps the extent's reference to its chunk. file is nil if the inode is removed.
func (m *mutation) deleteExtent(inode volume.InodeID, file *inodeRecord, layer uint64, extent *metapb.Extent) {
	m.deleteRow(makeExtentKey(inode, layer, extent.GetEnd()))
	m.editUsage().ByteCount -= uint64(extent.Length)
	if file != nil {
		file.StoredSize -= uint64(extent.Length)
	}
}

func (editor *contentEditor) addExtent(layer uint64, extent *metapb.Extent) {
	editor.saveExtent(editor.file, layer, extent)
	editor.retainChunk(extent.Chunk)
	summary := &metapb.Extent{Offset: extent.Offset, Length: extent.Length, Chunk: extent.Chunk}
	editor.undo.Changes = append(editor.undo.Changes, &metapb.ExtentChange{Layer: layer, Extent: summary, IsAdded: true})
}

func (editor *contentEditor) removeExtent(layer uint64, extent *metapb.Extent) {
	editor.deleteExtent(editor.file.id(), editor.file, layer, extent)
	editor.undo.Changes = append(editor.undo.Changes, &metapb.ExtentChange{Layer: layer, Extent: extent})
}

// findExtents returns up to limit extents that overlap ranges.
func (editor *contentEditor) findExtents(ranges []*metapb.LayerRange, limit int) []*metapb.ExtentChange {
	var found []*metapb.ExtentChange
	for _, layerRange := range ranges {
		if len(found) >= limit {
			break
		}
		scanFileExtents(editor.store, editor.file, layerRange, func(extent *metapb.Extent) bool {
			found = append(found, &metapb.ExtentChange{Layer: layerRange.Layer, Extent: extent})
			return len(found) < limit
		})
	}
	return found
}

// cutExtents removes the bytes in [start, end) from extents.
func (editor *contentEditor) cutExtents(extents []*metapb.ExtentChange, start, end uint64) {
	for _, found := range extents {
		editor.removeExtent(found.Layer, found.Extent)
		if found.Extent.Offset < start {
			editor.addExtent(found.Layer, clipExtent(found.Extent, 0, start))
		}
		if found.Extent.GetEnd() > end {
			editor.addExtent(found.Layer, clipExtent(found.Extent, end, volume.MaxFileSize))
		}
	}
}

// erase makes [start, end) a hole. It deletes up to eagerCount extents, and hides a larger number.
func (editor *contentEditor) erase(start, end uint64, eagerCount int) {
	file := editor.file
	ranges := splitByLayer(file.Layers, start, min(end, file.Attributes.Size))
	if extents := editor.findExtents(ranges, eagerCount+1); len(extents) <= eagerCount {
		editor.cutExtents(extents, start, end)
		return
	}
	for _, offset := range []uint64{start, end - 1} {
		editor.cutExtents(editor.findExtents(splitByLayer(file.Layers, offset, offset+1), 1), start, end)
	}
	editor.undo.ErasedRanges = append(editor.undo.ErasedRanges, ranges...)
	file.Layers = raiseLayer(file.Layers, start, end)
}

func (editor *contentEditor) truncate(size uint64) {
	editor.erase(size, volume.MaxFileSize, maxEagerEraseCount)
	editor.file.Attributes.Size = size
	if size <= editor.file.UnmergedOffset {
		editor.file.UnmergedSize = 0
	}
}

func (editor *contentEditor) allocate(allocation *metapb.Allocation) {
	attributes := editor.file.Attributes
	if allocation.IsErasing && allocation.Start < attributes.Size {
		editor.erase(allocation.Start, min(allocation.End, attributes.Size), maxEagerEraseCount)
	}
	if !allocation.KeepsSize {
		attributes.Size = max(attributes.Size, allocation.End)
	}
}

// write places the bytes of extent at offset.
func (editor *contentEditor) write(extent *metapb.Extent, offset uint64) {
	extent = &metapb.Extent{Offset: offset, Length: extent.Length, Chunk: extent.Chunk, ChunkOffset: extent.ChunkOffset, InlineData: extent.InlineData}
	end := extent.GetEnd()
	if extent.Chunk == nil && offset >= editor.file.Attributes.Size {
		editor.countUnmerged(extent)
		extent = editor.coalesce(extent)
	}
	editor.erase(offset, end, maxEagerEraseCount)
	editor.insert(extent)
}

// insert places extent in a hole.
func (editor *contentEditor) insert(extent *metapb.Extent) {
	for _, layerRange := range splitByLayer(editor.file.Layers, extent.Offset, extent.GetEnd()) {
		editor.addExtent(layerRange.Layer, clipExtent(extent, layerRange.Start, layerRange.End))
	}
	editor.file.Attributes.Size = max(editor.file.Attributes.Size, extent.GetEnd())
}

// coalesce removes the inline extent that ends where extent starts, if both fit
// in one, and returns the combined extent. Otherwise it returns extent.
func (editor *contentEditor) coalesce(extent *metapb.Extent) *metapb.Extent {
	if extent.Offset == 0 || extent.Length == volume.MaxInlineSize {
		return extent
	}
	layer := splitByLayer(editor.file.Layers, extent.Offset-1, extent.Offset)[0].Layer
	previous := &metapb.Extent{}
	isFound := kv.GetMessage(editor.store, makeExtentKey(editor.file.id(), layer, extent.Offset), previous)
	if !isFound || previous.Chunk != nil || previous.Length+extent.Length > volume.MaxInlineSize {
		return extent
	}
	editor.removeExtent(layer, previous)
	return &metapb.Extent{Offset: previous.Offset, Length: previous.Length + extent.Length, InlineData: slices.Concat(previous.InlineData, extent.InlineData)}
}

// countUnmerged queues a merge once enough inline data has extended the file.
func (editor *contentEditor) countUnmerged(extent *metapb.Extent) {
	file := editor.file
	if file.UnmergedSize == 0 || extent.Offset < file.UnmergedOffset {
		file.UnmergedOffset = extent.Offset
	}
	file.UnmergedSize += extent.Length
	if file.UnmergedSize >= mergeThreshold {
		file.UnmergedSize = 0
		unmerged := &metapb.LayerRange{Start: file.UnmergedOffset, End: extent.GetEnd()}
		item := &metapb.QueueItem{Queue: metapb.Queue_QUEUE_MERGES, Index: editor.Index, Inode: uint64(file.id()), Range: unmerged}
		// A batch can truncate and extend a file twice.
		if editor.loadQueueItem(item) == nil {
			editor.enqueue(item)
		}
	}
}

// commitFileContent is commitContent for a file that remains. The caller saves file.
func (m *mutation) commitFileContent(file *inodeRecord, undo *metapb.UndoRecord) {
	m.commitContent(file.id(), undo)
	m.countDeadBytes(file, undo.Changes)
}

// commitContent releases what the changes in undo superseded.
func (m *mutation) commitContent(inode volume.InodeID, undo *metapb.UndoRecord) {
	for _, change := range undo.Changes {
		if !change.IsAdded {
			m.releaseChunk(change.Extent.Chunk, undo.Epoch)
		}
	}
	for _, erased := range undo.ErasedRanges {
		m.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_ERASED_RANGES, Inode: uint64(inode), Range: erased, Epoch: undo.Epoch})
	}
}

// revertContent undoes the changes in undo, which must be the file's latest.
func (m *mutation) revertContent(file *inodeRecord, undo *metapb.UndoRecord) {
	m.restoreContent(file, undo)
	m.patchRollback(file.id(), undo)
	for _, change := range undo.Changes {
		if change.IsAdded {
			m.releaseChunk(change.Extent.Chunk, 0) // No snapshot keeps the extent.
		}
	}
	// The file may have been examined while the restored extents were hidden.
	if file.StoredSize > 0 {
		m.queueRewrite(file)
	}
}

// restoreContent is the part of revertContent that changes file and its extents.
func (m *mutation) restoreContent(file *inodeRecord, undo *metapb.UndoRecord) {
	for _, change := range slices.Backward(undo.Changes) {
		if change.IsAdded {
			m.deleteExtent(file.id(), file, change.Layer, change.Extent)
		} else {
			m.saveExtent(file, change.Layer, change.Extent.CloneVT()) // A flush may be encoding undo.
		}
	}
	file.Layers = undo.Layers
	file.Attributes.Size = undo.Size
	file.Attributes.ModifyTime = undo.ModifyTime
}
