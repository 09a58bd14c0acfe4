package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A Write with unconfirmed chunks takes effect at once, locks its inode key and
// stores an undo record. So does each chained Write that follows it while the
// lock is held. A Write is final once it and all earlier ones are confirmed, which
// drops undo records from the front of the inode's pending Writes. A rollback
// applies them from the back. The first pending Write always has unconfirmed chunks.

func makeUndoKey(file *inodeRecord, pending *metapb.PendingWrite) []byte {
	return makeKey(tableUndo, uint64(file.id()), pending.Sequence)
}

func newUploadItem(file *inodeRecord, pending *metapb.PendingWrite) *metapb.QueueItem {
	return &metapb.QueueItem{Queue: metapb.Queue_QUEUE_UPLOADS, Index: pending.Index, Inode: uint64(file.id()), Sequence: pending.Sequence}
}

// getPendingSequence returns the sequence of the last Write that can be rolled back, or 0.
func (record *inodeRecord) getPendingSequence() uint64 {
	if count := len(record.PendingWrites); count > 0 {
		return record.PendingWrites[count-1].Sequence
	}
	return 0
}

func (m *mutation) addPendingWrite(file *inodeRecord, undo *metapb.UndoRecord, unconfirmedChunks []*metapb.ChunkReference) {
	if len(file.PendingWrites) == 0 {
		file.Uploader = uint64(m.Session)
		m.lockForUpload(file.id())
	}
	pending := &metapb.PendingWrite{Index: m.Index, Sequence: m.Sequence, HasUnconfirmedChunks: len(unconfirmedChunks) > 0}
	file.PendingWrites = append(file.PendingWrites, pending)
	kv.Put(m.store, makeUndoKey(file, pending), undo)
	if pending.HasUnconfirmedChunks {
		item := newUploadItem(file, pending)
		item.Chunks = unconfirmedChunks
		m.enqueue(item)
	}
}

// takeUndoRecord removes the records of a pending Write. The caller must not modify the result.
func (m *mutation) takeUndoRecord(file *inodeRecord, pending *metapb.PendingWrite) *metapb.UndoRecord {
	key := makeUndoKey(file, pending)
	undo := kv.Load[metapb.UndoRecord](m.store, key)
	if undo == nil {
		panicCorrupt("inode %d has no undo record for sequence %d", file.id(), pending.Sequence)
	}
	kv.Delete(m.store, key)
	if pending.HasUnconfirmedChunks {
		m.dequeue(newUploadItem(file, pending))
	}
	return undo
}

func (m *mutation) savePendingWrites(file *inodeRecord, remaining []*metapb.PendingWrite) {
	file.PendingWrites = remaining
	if len(remaining) == 0 {
		file.Uploader = 0
		kv.Delete(m.store, makeLockKey(volume.InodeKey(file.id())))
	}
	m.saveInode(file)
}

// confirmWrites makes the Writes through sequence final, and those after them that have no unconfirmed chunks.
func (m *mutation) confirmWrites(file *inodeRecord, sequence uint64) {
	remaining := file.PendingWrites
	for len(remaining) > 0 && (remaining[0].Sequence <= sequence || !remaining[0].HasUnconfirmedChunks) {
		m.commitFileContent(file, m.takeUndoRecord(file, remaining[0]))
		remaining = remaining[1:]
	}
	if len(remaining) < len(file.PendingWrites) {
		m.savePendingWrites(file, remaining)
	}
}

// findUnconfirmedWrite returns the position of the pending Write with this sequence, or -1 unless it has unconfirmed chunks.
func (record *inodeRecord) findUnconfirmedWrite(sequence uint64) int {
	return slices.IndexFunc(record.PendingWrites, func(pending *metapb.PendingWrite) bool {
		return pending.Sequence == sequence && pending.HasUnconfirmedChunks
	})
}

// confirmOneWrite confirms the chunks of the Write with this sequence, and of no other.
func (m *mutation) confirmOneWrite(file *inodeRecord, sequence uint64) {
	position := file.findUnconfirmedWrite(sequence)
	if position == 0 {
		m.confirmWrites(file, sequence)
	} else if position > 0 {
		m.dequeue(newUploadItem(file, file.PendingWrites[position]))
		file.PendingWrites[position].HasUnconfirmedChunks = false
		m.saveInode(file)
	}
}

// isRolledBack reports whether recovery has undone the session's Write of file with this sequence. file may be nil.
func (m *mutation) isRolledBack(file *inodeRecord, sequence uint64) bool {
	isPending := file != nil && file.Uploader == uint64(m.Session) &&
		slices.ContainsFunc(file.PendingWrites, func(pending *metapb.PendingWrite) bool { return pending.Sequence == sequence })
	if isPending {
		return false
	}
	_, isRecorded := kv.Get(m.store, makeKey(tableRollbacks, uint64(m.Session), sequence))
	return isRecorded
}

// applyConfirmUpload fails if recovery has rolled the Write back. That is possible
// despite two acknowledgements if a chunk store lost its disk, and with it a refusal.
func (m *mutation) applyConfirmUpload(confirm *metapb.ConfirmUpload, result *metapb.NamespaceResult) syscall.Errno {
	result.Inode = confirm.Inode
	if m.Predecessor.GetInode() != 0 {
		result.Inode = m.Predecessor.Inode
	}
	file := loadInode(m.store, volume.InodeID(result.Inode))
	if m.isRolledBack(file, confirm.Sequence) {
		return syscall.EIO
	}
	switch {
	case file == nil || file.Uploader != uint64(m.Session):
	case m.Version >= volume.ClusterVersion2:
		m.confirmOneWrite(file, confirm.Sequence)
	default:
		m.confirmWrites(file, confirm.Sequence)
	}
	return 0
}

// applyUploadDecision confirms a Write only if it is the inode's first pending
// one, because the decision says nothing about the chunks of earlier Writes.
func (m *mutation) applyUploadDecision(decision *metapb.UploadDecision) {
	upload := decision.GetUpload()
	file := loadInode(m.store, volume.InodeID(upload.GetInode()))
	if file == nil {
		return
	}
	position := slices.IndexFunc(file.PendingWrites, func(pending *metapb.PendingWrite) bool {
		return pending.Index == upload.Index && pending.Sequence == upload.Sequence && pending.HasUnconfirmedChunks
	})
	switch {
	case position == 0 && decision.IsConfirmed:
		m.confirmWrites(file, upload.Sequence)
	case position >= 0 && !decision.IsConfirmed:
		m.rollBackWrites(file, position)
	}
}

// abandonWrite rolls back the session's unconfirmed Write with this sequence, and reports whether there was one.
// Unlike recovery it needs no refusal by a store, because the session knows that it has reported no success.
func (m *mutation) abandonWrite(file *inodeRecord, sequence uint64) bool {
	if m.Version < volume.ClusterVersion3 || sequence == 0 || file.Uploader != uint64(m.Session) {
		return false
	}
	position := file.findUnconfirmedWrite(sequence)
	if position >= 0 {
		m.rollBackWrites(file, position)
	}
	return position >= 0
}

// rollBackWrites undoes the pending Writes from position on.
func (m *mutation) rollBackWrites(file *inodeRecord, position int) {
	m.Observer.BeforeChange(volume.InodeKey(file.id()))
	for _, pending := range slices.Backward(file.PendingWrites[position:]) {
		undo := m.takeUndoRecord(file, pending).CloneVT()
		m.revertContent(file, undo)
		restoreLostWrites(file, undo)
		restoreWriters(file, undo)
		if !m.IsFenced(volume.SessionID(file.Uploader)) {
			kv.Set(m.store, makeKey(tableRollbacks, file.Uploader, pending.Sequence), nil)
		}
	}
	m.touchInode(file)
	file.Attributes.ContentVersion = m.Index
	m.recordFileChange(metapb.ChangeKind_CHANGE_KIND_SAVED, file)
	m.savePendingWrites(file, file.PendingWrites[:position])
}

// ListUnconfirmedWrites returns the session and the sequences of the Writes whose unconfirmed chunks block inode.
// No intent holds an inode that has any.
func ListUnconfirmedWrites(store kv.Reader, inode volume.InodeID) (uploader volume.SessionID, sequences []uint64) {
	file := readInode(store, inode)
	if file == nil {
		return 0, nil
	}
	for _, pending := range file.PendingWrites {
		if pending.HasUnconfirmedChunks {
			sequences = append(sequences, pending.Sequence)
		}
	}
	return volume.SessionID(file.Uploader), sequences
}
