package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// A client that walks a tree addresses directories by inode, which stays valid when another client moves
// one out of that tree. Its changes therefore carry the entries of the walk as preconditions.

// checkPath checks the local entries of the transaction's path. The claims keep them unchanged until the resolution.
func (s *stage) checkPath() syscall.Errno {
	for _, check := range s.transaction.PathChecks {
		directory, name := volume.InodeID(check.GetDirectory()), string(check.GetName())
		if !s.isLocal(directory) || s.isResolving {
			continue
		}
		if isAncestryCheck(check) {
			if errno := s.checkAncestry(directory, volume.InodeID(check.Inode)); errno != 0 {
				return errno
			}
			continue
		}
		if errno := s.addClaims(claim{key: volume.NameKey(directory, name), isShared: true}); errno != 0 {
			return errno
		}
		if loadEntry(s.store, directory, name).Inode != check.Inode {
			return syscall.ENOENT
		}
		if errno := checkAccess(s.transaction.Caller, s.getAttributes(check.Directory), posix.AccessExecute); errno != 0 {
			return errno
		}
	}
	return 0
}

func checkPathFormat(checks []*metapb.PathCheck, version volume.ClusterVersion) syscall.Errno {
	if len(checks) > posix.MaxDirectoryDepth {
		return syscall.ELOOP
	}
	for _, check := range checks {
		hasValidName := posix.CheckName(check.GetName()) == 0 || isAncestryCheck(check) && version.HasAncestryChecks()
		if check.GetDirectory() == 0 || check.GetInode() == 0 || !hasValidName {
			return syscall.EINVAL
		}
	}
	return 0
}

// applyGuard decides whether a batch applies. The client sends the batch only after all other participants have
// prepared guard, and recovery releases their claims only after this shard has prepared or refused it. So the
// whole path holds at this entry.
func (m *mutation) applyGuard(guard *metapb.Transaction) syscall.Errno {
	if guard == nil {
		return 0
	}
	if len(guard.Entries) > 0 || !m.isLocal(volume.InodeID(guard.GuardedInode)) {
		return syscall.EINVAL
	}
	return m.applyTransaction(guard, &metapb.NamespaceResult{})
}

// checkCreatePermission checks caller against the directory of create, which may be nil.
func (m *mutation) checkCreatePermission(caller *metapb.Caller, create *metapb.Create) syscall.Errno {
	if caller == nil || create == nil {
		return 0
	}
	directory := readInode(m.store, volume.InodeID(create.Directory))
	if directory == nil {
		return 0 // The create reports the missing directory.
	}
	return checkAccess(caller, directory.Attributes, posix.AccessWrite|posix.AccessExecute)
}
