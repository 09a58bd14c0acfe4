package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A client that has read its unsaved appends relies on their offsets. A lease cannot keep those: an earlier one may have expired with
// appends that still land, and its own may expire. So the client becomes the file's sole writer. The other sessions' changes of the
// content are then blocked, not refused, until it withdraws or its session is fenced.
//
// Its own changes wait for nothing of theirs. A blocked change is no waiter, and no later lease can be pinned.

// checkSoleWriter blocks write if it conflicts with the sole writer of file.
func (m *mutation) checkSoleWriter(file *inodeRecord, write *metapb.Write) syscall.Errno {
	sole := file.SoleWriter
	if sole == nil || !m.isOtherLiveSession(sole.Session) {
		return 0
	}
	if changesContent(write) || write.Writer.GetExclusiveToken() != 0 || write.Writer.GetExcludesOtherSessions() {
		m.ExcludedInode = file.id()
		return errBlocked
	}
	return 0
}

// updateSoleWriter applies the parts of update that concern InodeRecord.SoleWriter.
func (m *mutation) updateSoleWriter(file *inodeRecord, update *metapb.WriterUpdate) syscall.Errno {
	switch {
	case update.ExcludesOtherSessions && m.Version.HasSoleWriters():
		if m.hasLaterPin(file, update.Id) {
			return syscall.ECANCELED
		}
		file.SoleWriter = &metapb.LastWrite{Token: update.Id, Session: uint64(m.Session)}
	case update.Deregisters && file.SoleWriter.GetToken() == update.Id:
		file.SoleWriter = nil
	}
	return 0
}

// GetSoleWriter returns the session and the lease token of the sole writer of inode, or nil.
func GetSoleWriter(store kv.Reader, inode volume.InodeID) *metapb.LastWrite {
	if file := readInode(store, inode); file != nil {
		return file.SoleWriter
	}
	return nil
}
