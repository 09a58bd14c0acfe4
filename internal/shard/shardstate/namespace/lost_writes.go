package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A file whose writes were lost must not replace another, although the program that wrote it may
// have ignored the error. Its client marks the inode, which then cannot gain a name. It can still be
// read, written, replaced and unlinked. Only a truncation to 0 removes the incomplete content, and the mark.

// markLostWrites applies Write.MarksLostWrites.
func (m *mutation) markLostWrites(file *inodeRecord, write *metapb.Write) {
	switch {
	case !write.MarksLostWrites || m.Version < volume.ClusterVersion2 || file.fileType() != syscall.S_IFREG:
	case m.isOrderedMark(write):
		m.setLostWrites(file, write.Fence.Token+1)
	default:
		m.setLostWrites(file, volume.GetFirstWriteToken(m.Index))
	}
}

// isOrderedMark reports whether write is only a mark, with the token of the lost changes.
func (m *mutation) isOrderedMark(write *metapb.Write) bool {
	return m.Version.HasOrderedLossMarks() && write.MarksLostWrites && write.Fence != nil && write.Create == nil && !needsLease(write)
}

// isVoidMark reports whether write marks changes that a later truncation to 0 would have removed in any case.
// A mark waits while the file has an unconfirmed Write, so no rollback can undo that truncation afterwards.
func (m *mutation) isVoidMark(file *inodeRecord, write *metapb.Write) bool {
	return m.isOrderedMark(write) && write.Fence.Token < file.ReplacementToken && len(file.PendingWrites) == 0
}

// listWriterSessions returns NamespaceResult.WriterSessions.
func (record *inodeRecord) listWriterSessions() (sessions []uint64) {
	for _, last := range []*metapb.LastWrite{record.LastChange, record.LastAppend} {
		if last != nil {
			sessions = append(sessions, last.Session)
		}
		if last.GetOtherSessionToken() != 0 {
			sessions = append(sessions, 0)
		}
	}
	return sessions
}

// setLostWrites marks file. Another session's truncation clears the mark only under a lease with at least firstToken.
func (m *mutation) setLostWrites(file *inodeRecord, firstToken uint64) {
	if file.HasLostWrites {
		firstToken = max(firstToken, file.LastLoss.GetToken())
	}
	file.HasLostWrites, file.LastLoss = true, &metapb.LastWrite{Token: firstToken, Session: uint64(m.Session)}
}

func replacesContent(write *metapb.Write) bool {
	return write.TruncateSize != nil && *write.TruncateSize == 0
}

// clearLostWrites clears the mark if write replaces the whole content. A rollback restores it from undo.
func (m *mutation) clearLostWrites(file *inodeRecord, write *metapb.Write, undo *metapb.UndoRecord) {
	// A Write of the session that lost the data may arrive after its successor's mark, without the Writes that followed it.
	precedesLoss := write.Fence != nil && write.Fence.Token < file.LastLoss.GetToken() && file.LastLoss.Session != uint64(m.Session)
	if replacesContent(write) && !precedesLoss {
		undo.HadLostWrites, file.HasLostWrites = file.HasLostWrites, false
	}
	if m.Version.HasOrderedLossMarks() && replacesContent(write) && write.Fence.GetToken() > file.ReplacementToken {
		undo.ReplacementToken, file.ReplacementToken = new(file.ReplacementToken), write.Fence.Token
	}
}

// restoreLostWrites undoes clearLostWrites.
func restoreLostWrites(file *inodeRecord, undo *metapb.UndoRecord) {
	file.HasLostWrites = file.HasLostWrites || undo.HadLostWrites
	if undo.ReplacementToken != nil {
		file.ReplacementToken = *undo.ReplacementToken
	}
}
