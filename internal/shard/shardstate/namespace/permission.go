package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// A client's kernel checks permissions on the inodes that it looked up. By the time of apply, a name
// may hold another inode, and an inode may have another owner or mode. So an operation names its
// unprivileged caller, and apply repeats the checks on the inodes that it changes. This guards against
// races, not against a faulty client, which can omit the caller.

func checkAccess(caller *metapb.Caller, inode *metapb.Attributes, access uint32) syscall.Errno {
	if posix.IsExempt(caller, inode.Inode) || posix.HasAccess(inode, caller.Uid, slices.Contains(caller.Groups, inode.Gid), access) {
		return 0
	}
	return syscall.EACCES
}

func checkOwnership(caller *metapb.Caller, inode *metapb.Attributes) syscall.Errno {
	if posix.IsExempt(caller, inode.Inode) || caller.Uid == inode.Uid {
		return 0
	}
	return syscall.EPERM
}

// checkPermissions checks the caller against the local inodes as they were before the transaction.
// The resolution does not repeat it, because no intent locks the mode of a directory.
func (s *stage) checkPermissions(changes []posix.LinkChange) syscall.Errno {
	caller := s.transaction.Caller
	if caller == nil || s.isResolving {
		return 0
	}
	var errno syscall.Errno
	for index, step := range s.steps {
		if posix.IsCheckOnly(step) {
			continue
		}
		if s.entries[index] != nil {
			if directory := s.getAttributes(step.Directory); posix.IsDirectory(directory.GetMode()) {
				errno = cmp.Or(errno, checkAccess(caller, directory, posix.AccessWrite|posix.AccessExecute))
			}
		}
		if removed := s.getAttributes(step.ExpectedInode); removed != nil && step.RequiresOwnership {
			errno = cmp.Or(errno, checkOwnership(caller, removed))
		}
	}
	for _, change := range changes {
		// A move changes the ".." entry of a directory.
		if moved := s.getAttributes(uint64(change.Inode)); change.IsMove() && posix.IsDirectory(moved.GetMode()) {
			errno = cmp.Or(errno, checkAccess(caller, moved, posix.AccessWrite))
		}
	}
	return errno
}
