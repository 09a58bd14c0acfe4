package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// The rules in this file affect only log entries of earlier cluster versions and clients. Replay needs them unchanged.

// UpgradeToVersion2 adds the records that version 2 derives from the state of version 1.
func UpgradeToVersion2(store kv.Writer) {
	// This is at most the index of the entry that raises the version.
	index := GetUsage(store).Index + 1
	m := newMutation(&Context{Index: index, Version: volume.ClusterVersion2}, store)
	if count := m.usage.QueueLengths[metapb.Queue_QUEUE_ERASED_RANGES]; count > 0 {
		for _, item := range ListQueue(store, metapb.Queue_QUEUE_ERASED_RANGES, 0, index, int(count)) {
			m.countErasure(item, 1)
		}
	}
	if m.usage.ByteCount > 0 {
		m.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_SURVEYS})
	}
	m.saveUsage()
}

// setsOnlyChangeTime identifies a Write that older clients committed in the background, perhaps after later changes.
func setsOnlyChangeTime(write *metapb.Write) bool {
	change := write.Attributes
	return write.Create == nil && !changesContent(write) && change.GetChangeTime() != nil &&
		!setsTimes(change) && change.Mode == nil && change.Uid == nil && change.Gid == nil && !change.ClearsPrivileges
}

// checkWriters refuses, under cluster version 3, to give file a name while other sessions may have changes of it.
// A live session deregisters when the next attempt recalls its write lease, or is fenced.
// The transaction's own has committed its changes.
func (s *stage) checkWriters(file *inodeRecord) syscall.Errno {
	writers := file.listBlockingWriters(slices.ContainsFunc(s.steps, func(step *metapb.EntryStep) bool {
		return step.Inode == uint64(file.id()) && step.ExpectedInode != 0 && step.ExpectedInode != step.Inode
	}))
	switch {
	case s.isResolving || s.Version.HasOrderedLossMarks():
		return 0
	case slices.ContainsFunc(writers, s.isWriterFenced):
		return syscall.EIO
	case slices.ContainsFunc(writers, func(writer *metapb.Writer) bool { return writer.Session != uint64(s.Session) }):
		return syscall.EAGAIN
	}
	return 0
}

// isReplacedByRename reports whether a rename took the name after an older client's open had found it absent.
// The create is then ordered before that rename, which has replaced the file. Current clients never set IsNameAbsent.
func isReplacedByRename(create *metapb.Create, entry *metapb.DirectoryEntry) bool {
	return entry.Origin == metapb.EntryOrigin_ENTRY_ORIGIN_REPLACE && create.IsNameAbsent && !create.IsExclusive
}

// bindExistingFile opens the file that took the name first, as open without O_EXCL would.
// A Write with a fence is never bound, because its lease does not cover that file. So current clients always get EEXIST.
func (m *mutation) bindExistingFile(write *metapb.Write, entry *metapb.DirectoryEntry) (*inodeRecord, syscall.Errno) {
	create := write.Create
	switch {
	case create.IsExclusive || write.Fence != nil:
		return nil, syscall.EEXIST
	case posix.IsDirectory(entry.Type):
		return nil, syscall.EISDIR
	case entry.Type != syscall.S_IFREG || !m.isLocal(volume.InodeID(entry.Inode)):
		return nil, syscall.EEXIST
	}
	file := loadInode(m.store, volume.InodeID(entry.Inode))
	if file == nil {
		panicCorrupt("entry %q of directory %d names the missing inode %d", entry.Name, create.Directory, entry.Inode)
	}
	if !mayBind(create, file.Attributes) {
		return nil, syscall.EACCES
	}
	return file, 0
}

// mayBind reports whether the user of create may open file with create.Access.
func mayBind(create *metapb.Create, file *metapb.Attributes) bool {
	isGroupMember := create.Gid == file.Gid || slices.Contains(create.Groups, file.Gid)
	return create.Uid == 0 || posix.HasAccess(file, create.Uid, isGroupMember, cmp.Or(create.Access, posix.AccessWrite))
}
