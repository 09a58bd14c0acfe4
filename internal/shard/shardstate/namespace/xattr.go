package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// The flags of setxattr on Linux.
const (
	xattrCreate  = 1
	xattrReplace = 2
)

func (m *mutation) applySetXattr(request *metapb.SetXattr, result *metapb.NamespaceResult) syscall.Errno {
	if errno := posix.CheckXattrs([]*metapb.Xattr{request.Xattr}); errno != 0 {
		return errno
	}
	if request.Flags&^(xattrCreate|xattrReplace) != 0 {
		return syscall.EINVAL
	}
	name, value := request.Xattr.Name, request.Xattr.Value
	record, errno := m.loadOperand(request.Inode)
	if errno != 0 {
		return errno
	}
	inodeClaim := newExclusiveClaim(volume.InodeKey(record.id()))
	if errno := m.checkClaims(nil, inodeClaim); errno != 0 {
		return errno
	}
	if errno := checkAccess(request.Caller, record.Attributes, posix.AccessWrite); errno != 0 {
		return errno
	}
	key := makeXattrKey(record.id(), name)
	oldValue, isPresent := m.store.Get(key)
	switch {
	case !isPresent && (request.IsRemoval || request.Flags&xattrReplace != 0):
		return syscall.ENODATA
	case isPresent && !request.IsRemoval && request.Flags&xattrCreate != 0:
		return syscall.EEXIST
	case isPresent:
		record.Attributes.XattrCount--
		record.XattrSize -= uint32(len(name) + len(oldValue))
	}
	if !request.IsRemoval {
		record.Attributes.XattrCount++
		record.XattrSize += uint32(len(name) + len(value))
	}
	if record.Attributes.XattrCount > posix.MaxXattrCount || record.XattrSize > posix.MaxXattrTotalSize {
		return syscall.ENOSPC
	}

	m.announceChanges(inodeClaim)
	if m.preserveRow(key); request.IsRemoval {
		m.store.Delete(key)
	} else {
		m.store.Set(key, value)
	}
	m.touchInode(record)
	m.saveInode(record)
	m.recordFileChange(metapb.ChangeKind_CHANGE_KIND_ATTRIBUTES, record)
	result.Inode = uint64(record.id())
	return 0
}
