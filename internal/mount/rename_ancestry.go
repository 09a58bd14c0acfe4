package mount

import (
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
			if handler.retryAfterMove(directory, name, threadID) {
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
