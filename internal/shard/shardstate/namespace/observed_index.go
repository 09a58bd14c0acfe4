package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// A client can die with an operation in the network, and then nothing delays the error of its call. A change that starts after that error
// has a higher index than any that the client had observed. So an operation that would destroy such a change is blocked,
// until its client has proved to be alive by sending it again with a later index.

// checkObservedWrite is checkObservedIndex for a truncation or a change of attributes alone.
// An unbuffered write of data is exempt: its file is usually contended, and its writers could no longer share their commits.
func (m *mutation) checkObservedWrite(target writeTarget, write *metapb.Write) syscall.Errno {
	if target.isNew || !needsLease(write) || write.TruncateSize == nil && changesContent(write) {
		return 0
	}
	return m.checkObservedIndex(target.file, true)
}

// checkObservedIndex blocks the removal or change of file if another session may have changed it after Context.ObservedIndex.
// isExpected means that the operation names the file's inode, which its client therefore knew.
func (m *mutation) checkObservedIndex(file *inodeRecord, isExpected bool) syscall.Errno {
	if m.ObservedIndex == 0 || !m.Version.HasObservedIndexes() || file.Attributes.Version <= m.ObservedIndex || posix.IsDirectory(file.fileType()) {
		return 0
	}
	if isExpected && m.getOtherSessionToken(file.LastChange) == 0 && m.getOtherSessionToken(file.LastAppend) == 0 {
		return 0
	}
	m.IsOutdated = true
	return errBlocked
}
