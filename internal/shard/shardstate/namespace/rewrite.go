package namespace

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A chunk occupies its whole size while any extent refers to it. It is sparse if extents refer to less than half of it.
//
// Each inode counts the bytes that die in chunks that survive. When they exceed a quarter of the file's
// data plus deadSizeSlack, the file is queued, and its item stays until its sparse chunks are replaced. So the
// chunks of a file without an item take at most 2 * (data + count), which is 2.5 * data + 2 * deadSizeSlack.
// A write that replaces whole chunks counts nothing.

const (
	deadSizeSlack = 16 << 10
	// MaxRewriteExtentCount bounds the sources of one Rewrite.
	MaxRewriteExtentCount = 512
	// maxRewritePendingCount bounds the undo records that a Rewrite reads.
	maxRewritePendingCount = 64
)

// countDeadBytes must follow the release of the references that changes removed. The caller saves file.
func (m *mutation) countDeadBytes(file *inodeRecord, changes []*metapb.ExtentChange) {
	if m.Version < volume.ClusterVersion2 {
		return
	}
	deadSizes := map[chunkID]int64{}
	for _, change := range changes {
		chunk, length := change.Extent.Chunk, int64(change.Extent.Length)
		if chunk == nil {
			continue
		}
		switch size, isKnown := deadSizes[getChunkID(chunk)]; {
		case !change.IsAdded:
			deadSizes[getChunkID(chunk)] = size + length
		case isKnown:
			deadSizes[getChunkID(chunk)] = size - length
		default:
			// The remainder of an older extent follows its removal, so this chunk is new.
			deadSizes[getChunkID(chunk)] = int64(chunk.Size) - length
		}
	}
	for id, size := range deadSizes {
		if size > 0 && countReferences(m.store, id) > 0 {
			file.DeadSize += uint64(size)
		}
	}
	if file.StoredSize == 0 {
		file.DeadSize = 0
	} else if file.DeadSize > file.StoredSize/4+deadSizeSlack {
		m.queueRewrite(file)
	}
}

// queueRewrite has file examined for sparse chunks. The caller saves file.
func (m *mutation) queueRewrite(file *inodeRecord) {
	if m.Version >= volume.ClusterVersion2 {
		m.enqueueRewrite(uint64(file.id()), file.DeadSize)
		file.DeadSize = 0
	}
}

func (m *mutation) enqueueRewrite(inode, deadSize uint64) {
	item := &metapb.QueueItem{Queue: metapb.Queue_QUEUE_REWRITES, Index: m.Index, Inode: inode, DeadSize: deadSize}
	if m.loadQueueItem(item) == nil {
		m.enqueue(item)
	}
}

// newUndoTest returns a test of whether a rollback could delete an extent of file.
// Undo records name the chunks of such extents, so a Rewrite must leave them as they are.
func newUndoTest(store kv.Reader, file *inodeRecord) func(*metapb.Extent) bool {
	if len(file.PendingWrites) > maxRewritePendingCount {
		return func(*metapb.Extent) bool { return true }
	}
	isAddedEnd := map[uint64]bool{}
	for _, pending := range file.PendingWrites {
		undo := &metapb.UndoRecord{}
		kv.GetMessage(store, makeUndoKey(file, pending), undo)
		for _, change := range undo.Changes {
			if change.IsAdded {
				isAddedEnd[change.Extent.GetEnd()] = true
			}
		}
	}
	return func(extent *metapb.Extent) bool { return isAddedEnd[extent.GetEnd()] }
}

func isValidRewrite(shard volume.ShardID, rewrite *metapb.Rewrite) bool {
	var size uint64
	for _, source := range rewrite.Sources {
		if source.GetChunk() == nil || !isValidExtent(shard, source) || source.Offset >= volume.MaxFileSize {
			return false
		}
		size += uint64(source.Length)
	}
	return isValidChunk(shard, rewrite.Chunk) && rewrite.Chunk.Session == uint64(volume.GetRewriteSession(shard)) &&
		size == uint64(rewrite.Chunk.Size) && len(rewrite.Sources) <= MaxRewriteExtentCount
}

// applyRewrite changes only where extents point. It needs no lock, because neither an intent nor
// an undo record depends on that. A new chunk that the file no longer needs becomes garbage at once.
func (m *mutation) applyRewrite(rewrite *metapb.Rewrite) {
	if rewrite == nil || m.Version < volume.ClusterVersion2 || !isValidRewrite(m.Shard, rewrite) || !m.canReferenceChunk(rewrite.Chunk) {
		return
	}
	m.retainChunk(rewrite.Chunk)
	defer m.releaseChunk(rewrite.Chunk, 0)
	file := loadInode(m.store, volume.InodeID(rewrite.Inode))
	if file == nil {
		return
	}
	editor, isUndoable := m.newContentEditor(file), newUndoTest(m.store, file)
	scanBudget, sourceOffset := maxReclaimCount, uint32(0)
	for _, source := range rewrite.Sources {
		extents := editor.findExtents(splitByLayer(file.Layers, source.Offset, min(source.GetEnd(), file.Attributes.Size)), scanBudget)
		scanBudget -= len(extents)
		for _, found := range extents {
			if extent := found.Extent; isPartOf(extent, source) && !isUndoable(extent) {
				m.announceChanges(newExclusiveClaim(volume.InodeKey(file.id())))
				editor.removeExtent(found.Layer, extent)
				editor.addExtent(found.Layer, &metapb.Extent{
					Offset: extent.Offset, Length: extent.Length, Chunk: rewrite.Chunk, ChunkOffset: sourceOffset + extent.ChunkOffset - source.ChunkOffset,
				})
			}
		}
		sourceOffset += source.Length
	}
	if len(editor.undo.Changes) > 0 {
		m.commitFileContent(file, editor.undo)
		file.Attributes.Version = m.Index
		m.saveInode(file)
	}
}

// isPartOf reports whether extent is what remains of a range of source.
func isPartOf(extent, source *metapb.Extent) bool {
	return extent.Chunk != nil && getChunkID(extent.Chunk) == getChunkID(source.Chunk) &&
		source.Offset <= extent.Offset && extent.GetEnd() <= source.GetEnd() &&
		uint64(extent.ChunkOffset) == uint64(source.ChunkOffset)+extent.Offset-source.Offset
}

func (m *mutation) applySurvey(survey *metapb.Survey) {
	if survey.GetItem().GetQueue() != metapb.Queue_QUEUE_SURVEYS {
		return
	}
	item := m.loadQueueItem(survey.Item)
	if item == nil {
		return
	}
	m.dequeue(item)
	for _, finding := range survey.Findings {
		m.enqueueRewrite(finding.GetInode(), finding.GetDeadSize())
	}
	if survey.NextInode > item.Inode {
		m.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_SURVEYS, Inode: survey.NextInode})
	}
}
