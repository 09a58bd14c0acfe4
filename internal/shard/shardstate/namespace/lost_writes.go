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
	if write.MarksLostWrites && m.Version >= volume.ClusterVersion2 && file.fileType() == syscall.S_IFREG {
		m.setLostWrites(file, volume.GetFirstWriteToken(m.Index))
	}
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
}
