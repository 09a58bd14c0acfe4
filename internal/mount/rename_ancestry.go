package mount

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/client"
)

// checkRenameAncestry precedes the reply that name is absent. do_renameat2 fails with EINVAL, without a request, if the kernel has its source
// above its target. A descriptor can lead to a directory that another mount has moved out of the source, so the kernel must then repeat the call.
func (handler *handler) checkRenameAncestry(name client.Name, threadID uint32) error {
	root := client.Inode(handler.cache.root.Load())
	if handler.hasLeasedPath(name.Directory, root) {
		return nil
	}
	sourceName, targetName, isRead := handler.caller.GetSystemCall().ReadRenameNames(threadID)
	if !isRead || name.Name != targetName {
		return nil
	}
	directory := name.Directory
	for _, position := range handler.tree.ListPositionsBelow(name.Directory, root, sourceName) {
		attributes, err := handler.inodes.GetPermissions(handler.ctx, directory)
		if err != nil {
			return err
		}
		if attributes.Parent != position.Directory {
			if handler.retryAfterMove(directory, name.Directory, threadID) {
				return syscall.ESTALE
			}
			break
		}
		directory = position.Directory
	}
	return nil
}

// hasLeasedPath reports whether leases confirm the kernel's path from root to directory. That is cheaper than a read of the caller's system call.
func (fileSystem *fileSystem) hasLeasedPath(directory, root client.Inode) bool {
	const maxDepth = 16
	for range maxDepth {
		if directory == root {
			return true
		}
		position := fileSystem.tree.GetName(directory)
		if entry, _ := fileSystem.inodes.LookupCached(position.Directory, position.Name); entry.Inode != directory {
			return false
		}
		directory = position.Directory
	}
	return false
}

// retryAfterMove reports whether the lookup in progress must fail with ESTALE. The kernel then repeats its path
// walk without a lock, and a [walkBarrier] stops that in parent until directory has its current position.
func (handler *handler) retryAfterMove(directory, parent client.Inode, threadID uint32) bool {
	const maxAttemptCount = 3
	attributes := handler.cache.attributes
	if !handler.isFirstLookup() || handler.tree.HasUnconfirmedMove(threadID) || !handler.cache.names.claimKernelRetry(threadID) {
		return false
	}
	barrier, watcher := attributes.addBarrier(parent, threadID), handler.directoryWatcher
	attributes.expireAttributes(parent)
	go func() {
		defer attributes.releaseBarrier(barrier)
		ctx, cancel := context.WithTimeout(context.Background(), maxEntryMoveTime)
		defer cancel()
		for range maxAttemptCount {
			if watcher.correctPosition(ctx, directory, false, false) == nil {
				return
			}
		}
	}()
	return true
}
