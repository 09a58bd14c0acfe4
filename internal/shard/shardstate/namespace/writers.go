package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// An entry of InodeRecord.Writers with an exclusive token fences the changes of earlier leases; see checkFence.
//
// A client of version 3 also has an entry for as long as it buffers changes, and marks their loss through it.
// Under cluster version 3, a file with the entry of a fenced session gains no name, except an absent one if the
// entry is append-only. From version 4 on, no entry bars a name.

// maxFencedWriterCount is the number of entries of fenced sessions at which a registration merges them.
const maxFencedWriterCount = 16

func (m *mutation) isWriterFenced(writer *metapb.Writer) bool {
	return m.IsFenced(volume.SessionID(writer.Session))
}

func (m *mutation) checkWriterFormat(write *metapb.Write) syscall.Errno {
	hasOtherChange := changesContent(write) || write.Attributes.SizeVT() > 0 || write.MarksLostWrites
	if write.Writer != nil && (m.Version < volume.ClusterVersion3 || write.Writer.Id == 0 || write.Create == nil && hasOtherChange) {
		return syscall.EINVAL
	}
	return 0
}

// applyWriterUpdate applies a Write that has only a WriterUpdate. It announces no change, because no read returns what it changes.
func (m *mutation) applyWriterUpdate(file *inodeRecord, write *metapb.Write, result *metapb.NamespaceResult) syscall.Errno {
	update := write.Writer
	if file.fileType() != syscall.S_IFREG {
		return 0
	}
	switch {
	case !update.RequiresCompleteness:
	case !m.Version.HasOrderedLossMarks():
		if file.HasLostWrites || slices.ContainsFunc(file.Writers, m.isWriterFenced) {
			return syscall.EIO
		}
	case file.HasLostWrites:
		result.WriterSessions = file.listWriterSessions()
		return syscall.EIO
	}
	if errno := m.updateSoleWriter(file, update); errno != 0 {
		return errno
	}
	m.updateWriters(file, update)
	m.setReservations(file, m.planReservations(file, write, file.Attributes.Size))
	m.saveInode(file)
	return 0
}

// updateWriters accepts a nil update.
func (m *mutation) updateWriters(file *inodeRecord, update *metapb.WriterUpdate) {
	if update == nil {
		return
	}
	// Without an entry, all changes have committed after all, or another session has replaced the content since.
	for _, writer := range file.Writers {
		if update.HasLostWrites && (writer.Id == update.Id || writer.Id == 0) {
			m.setLostWrites(file, writer.Token+1)
		}
	}
	isOwn := func(writer *metapb.Writer) bool { return writer.Id == update.Id }
	isSuperseded := slices.ContainsFunc(file.Writers, func(writer *metapb.Writer) bool { return isOwn(writer) && writer.Session > uint64(m.Session) })
	if isSuperseded || !update.Deregisters && update.RegisteredToken == 0 {
		return
	}
	file.Writers = slices.DeleteFunc(file.Writers, isOwn)
	if update.RegisteredToken != 0 {
		m.mergeFencedWriters(file)
		file.Writers = append(file.Writers, &metapb.Writer{
			Id: update.Id, Session: uint64(m.Session), Token: update.RegisteredToken, IsAppendOnly: update.IsAppendOnly,
			ExclusiveToken: update.ExclusiveToken,
		})
	}
}

// mergeFencedWriters bounds the entries of a file that is never truncated. Only a truncation removes the merged entry.
func (m *mutation) mergeFencedWriters(file *inodeRecord) {
	live := slices.DeleteFunc(slices.Clone(file.Writers), m.isWriterFenced)
	merged := &metapb.Writer{IsAppendOnly: !slices.ContainsFunc(file.listBlockingWriters(false), m.isWriterFenced)}
	if len(file.Writers)-len(live) < maxFencedWriterCount {
		return
	}
	for _, writer := range file.Writers {
		if m.isWriterFenced(writer) && writer.Token > merged.Token {
			merged.Session, merged.Token = writer.Session, writer.Token
		}
	}
	file.Writers = slices.Concat(live, []*metapb.Writer{merged})
}

// supersedeWriters removes the other sessions whose changes precede write, if that replaces the whole content.
// undo also gets the session's own entry: a deregistration can follow a Write that is rolled back later.
func (m *mutation) supersedeWriters(file *inodeRecord, write *metapb.Write, undo *metapb.UndoRecord) {
	file.Writers = slices.DeleteFunc(file.Writers, func(writer *metapb.Writer) bool {
		isOwn := writer.Session == uint64(m.Session)
		isSuperseded := !isOwn && replacesContent(write) && writer.Token < write.Fence.GetToken()
		if isOwn || isSuperseded {
			undo.Writers = append(undo.Writers, writer)
		}
		return isSuperseded
	})
}

func restoreWriters(file *inodeRecord, undo *metapb.UndoRecord) {
	for _, restored := range undo.Writers {
		if index := slices.IndexFunc(file.Writers, func(writer *metapb.Writer) bool { return writer.Id == restored.Id }); index < 0 {
			file.Writers = append(file.Writers, restored)
		} else if !restored.IsAppendOnly {
			file.Writers[index].IsAppendOnly = false
		}
	}
}

// listBlockingWriters returns the entries that keep the file from gaining a name. isReplacing is set if the name has another inode.
func (record *inodeRecord) listBlockingWriters(isReplacing bool) []*metapb.Writer {
	return slices.DeleteFunc(slices.Clone(record.Writers), func(writer *metapb.Writer) bool { return writer.IsAppendOnly && !isReplacing })
}
