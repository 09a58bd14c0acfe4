package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// A client's kernel checks permissions on the inodes that it looked up. By the time of apply, a name
// may hold another inode, and an inode may have another owner or mode. So an operation names its
// unprivileged caller, and apply repeats the checks on the inodes that it changes. This guards against
// races, not against a faulty client, which can omit the caller.

// The permission bits of one class of users, as in access(2).
const (
	AccessRead    = 4
	AccessWrite   = 2
	AccessExecute = 1
)

// GetOpenAccess returns the permission bits that an open of an existing file with flags needs.
func GetOpenAccess(flags int) (access uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access |= AccessRead
	}
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		access |= AccessWrite
	}
	return access
}

// HasAccess reports whether the mode of inode grants all bits of access to the user.
func HasAccess(inode *metapb.Attributes, uid uint32, isGroupMember bool, access uint32) bool {
	switch {
	case uid == inode.Uid:
		access <<= 6
	case isGroupMember:
		access <<= 3
	}
	return inode.Mode&access == access
}

// IsExempt reports whether apply repeats no check of caller, which may be nil, on inode.
func IsExempt(caller *metapb.Caller, inode uint64) bool {
	return caller == nil || slices.Contains(caller.ApprovedInodes, inode)
}

func checkAccess(caller *metapb.Caller, inode *metapb.Attributes, access uint32) syscall.Errno {
	if IsExempt(caller, inode.Inode) || HasAccess(inode, caller.Uid, slices.Contains(caller.Groups, inode.Gid), access) {
		return 0
	}
	return syscall.EACCES
}

func checkOwnership(caller *metapb.Caller, inode *metapb.Attributes) syscall.Errno {
	if IsExempt(caller, inode.Inode) || caller.Uid == inode.Uid {
		return 0
	}
	return syscall.EPERM
}

// RequiresOwnership reports whether caller may remove a name of directory only if it owns the name's inode.
// caller and directory may be nil.
func RequiresOwnership(caller *metapb.Caller, directory *metapb.Attributes) bool {
	return caller != nil && directory.GetMode()&syscall.S_ISVTX != 0 && caller.Uid != directory.Uid
}

// MayBind reports whether the user of create may open file with create.Access.
func MayBind(create *metapb.Create, file *metapb.Attributes) bool {
	isGroupMember := create.Gid == file.Gid || slices.Contains(create.Groups, file.Gid)
	return create.Uid == 0 || HasAccess(file, create.Uid, isGroupMember, cmp.Or(create.Access, AccessWrite))
}

// ClearPrivileges returns mode without the bits that a write or a change of owner clears.
func ClearPrivileges(mode uint32) uint32 {
	if mode&syscall.S_IXGRP != 0 {
		mode &^= syscall.S_ISGID
	}
	return mode &^ syscall.S_ISUID
}

// ClearChangedPrivileges returns mode without the bits that change clears. group is that of the file before the change.
func ClearChangedPrivileges(mode, group uint32, change *metapb.AttributeChange) uint32 {
	if !change.GetClearsPrivileges() {
		return mode
	}
	if change.ClearsSetGroupId || change.RetainingGroups != nil && !slices.Contains(change.RetainingGroups.Ids, group) {
		mode &^= syscall.S_ISGID
	}
	return ClearPrivileges(mode)
}

// checkPermissions checks the caller against the local inodes as they were before the transaction.
// The resolution does not repeat it, because no intent locks the mode of a directory.
func (s *stage) checkPermissions(changes []linkChange) syscall.Errno {
	caller := s.transaction.Caller
	if caller == nil || s.isResolving {
		return 0
	}
	var errno syscall.Errno
	for index, step := range s.steps {
		if isCheckOnly(step) {
			continue
		}
		if s.entries[index] != nil {
			if directory := s.getAttributes(step.Directory); isDirectory(directory.GetMode()) {
				errno = cmp.Or(errno, checkAccess(caller, directory, AccessWrite|AccessExecute))
			}
		}
		if removed := s.getAttributes(step.ExpectedInode); removed != nil && step.RequiresOwnership {
			errno = cmp.Or(errno, checkOwnership(caller, removed))
		}
	}
	for _, change := range changes {
		// A move changes the ".." entry of a directory.
		if moved := s.getAttributes(uint64(change.inode)); change.isMove() && isDirectory(moved.GetMode()) {
			errno = cmp.Or(errno, checkAccess(caller, moved, AccessWrite))
		}
	}
	return errno
}
