package client

import (
	"context"
	"crypto/rand"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/volume"
)

// relocationPrefix starts the name of a directory that holds a deep part of a tree during its removal.
const relocationPrefix = ".kivo-removing-"

// RemoveRelocated bounds the depth of a recursive removal, each of whose changes carries its whole path as a precondition.
// It moves name from parent into a new private directory of root, which is the top of the removed tree, and calls remove
// for that directory. If remove fails, it moves the remainder back. If isRelocated is false, the caller removes name in parent.
func (inodes *InodeClient) RemoveRelocated(ctx context.Context, root, parent Inode, name string, remove func(DirectoryEntry) (isRemoved bool)) (isRelocated bool) {
	rootCtx := txn.WithPath(ctx, txn.GetPath(ctx).TrimTo(volume.InodeID(root)))
	stagingName := relocationPrefix + rand.Text()
	staging, err := inodes.MakeDirectory(rootCtx, root, stagingName, NewInode{Mode: syscall.S_IRWXU, UID: txn.GetCaller(ctx).GetUid()})
	if err != nil {
		return false
	}
	if isRelocated = inodes.Rename(ctx, parent, name, staging.Inode, name, RenameNoReplace) == nil; isRelocated {
		if remove(DirectoryEntry{stagingName, staging.Inode, syscall.S_IFDIR}) {
			return true
		}
		// The removal has failed already, and the remainder is below root either way.
		_ = inodes.Rename(ctx, staging.Inode, name, parent, name, RenameNoReplace)
	}
	_ = inodes.RemoveDirectory(rootCtx, root, stagingName) // After a failure, the removal of root fails with ENOTEMPTY.
	return isRelocated
}
