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
		file.HasLostWrites = true
	}
}

// clearLostWrites clears the mark if write replaces the whole content. A rollback restores it from undo.
func clearLostWrites(file *inodeRecord, write *metapb.Write, undo *metapb.UndoRecord) {
	if write.TruncateSize != nil && *write.TruncateSize == 0 {
		undo.HadLostWrites, file.HasLostWrites = file.HasLostWrites, false
	}
}
