package namespace

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const maxEntryStepCount = 2

// linkChange is what the entry steps of a transaction do to one inode.
type linkChange struct {
	inode volume.InodeID
	// from loses an entry for the inode and to gains one. Either may be 0.
	from, to volume.InodeID
	// fileType is set if to is.
	fileType uint32
}

// isMove reports whether the inode's entry goes to another directory.
func (change linkChange) isMove() bool {
	return change.from != 0 && change.to != 0 && change.from != change.to
}

func isCheckOnly(step *metapb.EntryStep) bool { return step.GetInode() == step.GetExpectedInode() }

// deriveLinkChanges returns the effect of steps on inodes, given that each name holds the expected inode.
func deriveLinkChanges(steps []*metapb.EntryStep) []linkChange {
	steps = steps[:min(len(steps), maxEntryStepCount)]
	var changes []linkChange
	getChange := func(inode uint64) *linkChange {
		position := slices.IndexFunc(changes, func(change linkChange) bool { return change.inode == volume.InodeID(inode) })
		if position < 0 {
			position, changes = len(changes), append(changes, linkChange{inode: volume.InodeID(inode)})
		}
		return &changes[position]
	}
	for _, step := range steps {
		if isCheckOnly(step) {
			continue
		}
		if step.ExpectedInode != 0 {
			getChange(step.ExpectedInode).from = volume.InodeID(step.Directory)
		}
		if step.Inode != 0 {
			change := getChange(step.Inode)
			change.to, change.fileType = volume.InodeID(step.Directory), step.Type
		}
	}
	return changes
}

// GetParticipants returns the shards that must execute transaction, in ascending order.
func GetParticipants(transaction *metapb.Transaction) []volume.ShardID {
	var shards []volume.ShardID
	for _, step := range transaction.Entries {
		shards = append(shards, volume.InodeID(step.Directory).Shard())
	}
	for _, change := range deriveLinkChanges(transaction.Entries) {
		shards = append(shards, change.inode.Shard())
	}
	for _, check := range transaction.ParentChecks {
		shards = append(shards, volume.InodeID(check.GetDirectory()).Shard())
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// checkTransactionFormat checks what does not depend on the state, so all participants agree on it.
func checkTransactionFormat(transaction *metapb.Transaction) syscall.Errno {
	steps := transaction.Entries
	if len(steps) == 0 || len(steps) > maxEntryStepCount || len(transaction.ParentChecks) > 2*MaxDirectoryDepth {
		return syscall.EINVAL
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
	if len(steps) != 1 || template.Inode == 0 || steps[0].Inode != template.Inode || steps[0].Type != template.Mode&syscall.S_IFMT || isCheckOnly(steps[0]) {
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
	if errno := CheckName(step.GetName()); errno != 0 {
		return errno
	}
	fileTypes := []uint32{syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK}
	directory, expected := volume.InodeID(step.Directory), volume.InodeID(step.ExpectedInode)
	switch {
	case directory == 0,
		step.Inode == 0 && step.Type != 0,
		step.Inode != 0 && !slices.Contains(fileTypes, step.Type),
		step.ReplacesAnyLocalFile && expected != 0 && (expected.Shard() != directory.Shard() || isCheckOnly(step)):
		return syscall.EINVAL
	}
	return 0
}

// areIndependent reports whether two steps concern different names, and no inode gains or loses two entries.
func areIndependent(first, second *metapb.EntryStep) bool {
	if first.Directory == second.Directory && bytes.Equal(first.Name, second.Name) {
		return false
	}
	if isCheckOnly(first) || isCheckOnly(second) {
		return true
	}
	return (first.Inode == 0 || first.Inode != second.Inode) && (first.ExpectedInode == 0 || first.ExpectedInode != second.ExpectedInode)
}
