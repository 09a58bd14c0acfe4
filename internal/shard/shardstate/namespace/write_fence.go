package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// UnleasedTarget is a file that an operation changes without a write lease.
type UnleasedTarget struct {
	Key volume.Key
	// Write is set if it changes the file, and needs a fence.
	Write *metapb.Write
}

// ListUnleasedTargets returns the files of shard for which operation must recall other sessions' write leases.
func ListUnleasedTargets(store kv.Reader, shard volume.ShardID, operation *metapb.NamespaceOperation) (targets []UnleasedTarget) {
	add := func(key volume.Key, write *metapb.Write) {
		if key.Inode != 0 && key.Inode.Shard() == shard {
			targets = append(targets, UnleasedTarget{key, write})
		}
	}
	switch write := operation.GetWrite(); {
	case write == nil || write.Fence != nil || write.Create != nil:
	case needsLease(write):
		add(volume.InodeKey(volume.InodeID(write.Inode)), write)
	}
	add(volume.InodeKey(volume.InodeID(operation.GetSetXattr().GetInode())), nil)
	for _, step := range operation.GetTransaction().GetEntries() {
		if step.GetInode() == 0 || posix.IsCheckOnly(step) {
			continue
		}
		// A file must not appear without the data written so far.
		inode := volume.InodeID(step.Inode)
		if step.ExpectedInode != 0 || step.ReplacesAnyLocalFile && loadEntry(store, volume.InodeID(step.Directory), string(step.Name)).Inode != 0 {
			add(volume.InodeKey(inode), nil)
		} else if file := readInode(store, inode); file != nil && len(file.listBlockingWriters(false)) > 0 {
			add(volume.InodeKey(inode), nil)
		}
	}
	var created volume.Key
	for _, nested := range operation.GetBatch().GetOperations() {
		if nested.GetBatch() != nil {
			continue
		}
		if write := nested.GetWrite(); write.GetCreate() != nil {
			created = volume.InodeKey(volume.InodeID(write.Inode))
		}
		for _, target := range ListUnleasedTargets(store, shard, nested) {
			// No session has a lease on a file that the batch has just created, and the right to it would cost a log entry.
			if target.Key != created {
				targets = append(targets, target)
			}
		}
	}
	return targets
}

// needsLease is false for a Write that changes nothing but ctime, which never moves back.
func needsLease(write *metapb.Write) bool {
	return changesContent(write) || write.Attributes.SizeVT() > 0 && !setsOnlyChangeTime(write)
}

// checkFence refuses buffered changes whose lease has lapsed, if they would undo a later change of another session.
//
// It also refuses any change of the content while the holder of a later exclusive lease is registered.
// That session relies on being the only writer: it writes back whole mapped pages, which would undo the change.
func (m *mutation) checkFence(file *inodeRecord, write *metapb.Write) syscall.Errno {
	fence := write.Fence
	if fence != nil && changesContent(write) && m.hasLaterPin(file, fence.Token) {
		return syscall.ECANCELED
	}
	isLater := func(last *metapb.LastWrite) bool { return m.getOtherSessionToken(last) > fence.Token }
	if fence.GetIsBuffered() && needsLease(write) && (isLater(file.LastChange) || !fence.IsAppend && isLater(file.LastAppend)) {
		return syscall.ECANCELED
	}
	return 0
}

// hasLaterPin reports whether another session has pinned a lease of file that follows token.
func (m *mutation) hasLaterPin(file *inodeRecord, token uint64) bool {
	return slices.ContainsFunc(file.Writers, func(writer *metapb.Writer) bool {
		return writer.ExclusiveToken > token && m.isOtherLiveSession(writer.Session)
	})
}

func (m *mutation) isOtherLiveSession(session uint64) bool {
	return session != uint64(m.Session) && !m.IsFenced(volume.SessionID(session))
}

// getOtherSessionToken returns the highest token in last, which may be nil, of a session other than the mutation's.
// A session's own change under a later lease must not hide that token from the changes of its earlier lease.
func (m *mutation) getOtherSessionToken(last *metapb.LastWrite) uint64 {
	if last.GetSession() == uint64(m.Session) {
		return last.GetOtherSessionToken()
	}
	return last.GetToken()
}

// accountCreate adds the entry of a create to directory. It keeps an explicit mtime that was set while the create was buffered.
//
// The token proves only that the name's lease preceded that change, and the lease may have come with an earlier lookup.
// So the clients' clocks must agree on the order too. The initial atime is the time of the open.
func (m *mutation) accountCreate(directory *inodeRecord, write *metapb.Write) {
	explicit, modifyTime := directory.LastChange, directory.Attributes.ModifyTime
	isEarlierCreate := write.Fence.GetIsBuffered() && explicit.GetToken() > write.Fence.GetToken() &&
		!isEarlier(directory.Attributes.ChangeTime, write.Attributes.GetAccessTime())
	isEarlierCreate = isEarlierCreate || m.AcceptanceIndex != 0 && explicit.GetToken() > volume.GetFirstWriteToken(m.AcceptanceIndex)
	isEarlierCreate = isEarlierCreate || write.Create.IsRestoration && m.Version.HasAcceptedCreates() && explicit.GetToken() > write.Fence.GetToken()
	m.accountEntry(directory, 0, syscall.S_IFREG)
	if isEarlierCreate {
		directory.LastChange, directory.Attributes.ModifyTime = explicit, modifyTime
	}
}

// raiseFence records the token of a Write that has changed an existing file, or the mtime of a directory. Version 1 wrote no fences.
func (m *mutation) raiseFence(file *inodeRecord, write *metapb.Write) {
	if m.Version >= volume.ClusterVersion2 && posix.IsDirectory(file.fileType()) && write.Attributes.GetModifyTime() != nil {
		file.LastChange = &metapb.LastWrite{Token: volume.GetFirstWriteToken(m.Index), Session: uint64(m.Session)}
	}
	last := &file.LastChange
	if write.Fence.GetIsAppend() {
		last = &file.LastAppend
	}
	token, previous := write.Fence.GetToken(), *last
	switch {
	case token == 0 || !needsLease(write) || file.fileType() != syscall.S_IFREG:
		return
	case token > previous.GetToken():
		*last = &metapb.LastWrite{Token: token, Session: uint64(m.Session), OtherSessionToken: m.getOtherSessionToken(previous)}
	case previous.Session != uint64(m.Session):
		*last = &metapb.LastWrite{Token: previous.Token, Session: previous.Session, OtherSessionToken: max(token, previous.OtherSessionToken)}
	}
	if m.Version < volume.ClusterVersion3 {
		(*last).OtherSessionToken = 0
	}
}
