package namespace

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// checkTransactionFormat checks what does not depend on the state, so all participants agree on it.
// A client uses the rules of a version only once every shard has it.
func checkTransactionFormat(transaction *metapb.Transaction, version volume.ClusterVersion) syscall.Errno {
	steps := transaction.Entries
	if (len(steps) == 0) == (transaction.GuardedInode == 0) || len(steps) > posix.MaxEntryStepCount || len(transaction.ParentChecks) > 2*posix.MaxDirectoryDepth {
		return syscall.EINVAL
	}
	if errno := checkPathFormat(transaction.PathChecks, version); errno != 0 {
		return errno
	}
	for _, step := range steps {
		if errno := checkStepFormat(step); errno != 0 {
			return errno
		}
	}
	if len(steps) == 2 && !areIndependent(steps[0], steps[1]) {
		return syscall.EINVAL
	}
	if transaction.NewInode == nil {
		return 0
	}
	template := transaction.NewInode
	if len(steps) != 1 || template.Inode == 0 || steps[0].Inode != template.Inode || steps[0].Type != template.Mode&syscall.S_IFMT || posix.IsCheckOnly(steps[0]) {
		return syscall.EINVAL
	}
	switch target := template.SymlinkTarget; {
	case steps[0].Type == syscall.S_IFLNK && len(target) == 0:
		return syscall.ENOENT
	case steps[0].Type != syscall.S_IFLNK && len(target) > 0, bytes.IndexByte(target, 0) >= 0:
		return syscall.EINVAL
	case len(target) > volume.MaxSymlinkSize:
		return syscall.ENAMETOOLONG
	}
	return 0
}

func checkStepFormat(step *metapb.EntryStep) syscall.Errno {
	if errno := posix.CheckName(step.GetName()); errno != 0 {
		return errno
	}
	fileTypes := []uint32{syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK}
	directory, expected := volume.InodeID(step.Directory), volume.InodeID(step.ExpectedInode)
	switch {
	case directory == 0,
		step.Inode == 0 && step.Type != 0,
		step.Inode != 0 && !slices.Contains(fileTypes, step.Type),
		step.ReplacesAnyLocalFile && expected != 0 && (expected.Shard() != directory.Shard() || posix.IsCheckOnly(step)):
		return syscall.EINVAL
	}
	return 0
}

// areIndependent reports whether two steps concern different names, and no inode gains or loses two entries.
func areIndependent(first, second *metapb.EntryStep) bool {
	if first.Directory == second.Directory && bytes.Equal(first.Name, second.Name) {
		return false
	}
	if posix.IsCheckOnly(first) || posix.IsCheckOnly(second) {
		return true
	}
	return (first.Inode == 0 || first.Inode != second.Inode) && (first.ExpectedInode == 0 || first.ExpectedInode != second.ExpectedInode)
}
