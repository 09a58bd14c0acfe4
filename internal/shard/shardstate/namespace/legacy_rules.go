package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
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
