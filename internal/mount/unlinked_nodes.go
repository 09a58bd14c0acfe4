package mount

import (
	"context"
	"errors"
	"strconv"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// An O_PATH descriptor or a bind mount holds a node without any request. So an unlinked file is
// retained until the kernel forgets its node, and the kernel is made to forget it if it only caches it.
//
// A node that the daemon cannot evict is not retained, because it might never be collected. That
// includes directories: the entry of any absent name that was looked up in one keeps it in the kernel.

// evictionTimeout bounds the delay of a collection round. A node that is evicted later is collected by a later round.
const evictionTimeout = maxKernelTimeout

// InspectCandidates implements [client.CollectionObserver].
func (fileSystem *fileSystem) InspectCandidates(ctx context.Context, candidates []client.Inode) {
	select {
	case <-fileSystem.attached:
	case <-ctx.Done():
		return
	}
	cache, remaining := fileSystem.cache, make(map[client.Inode][]client.Name)
	for _, inode := range candidates {
		names, isComplete, isKnown := fileSystem.names.ListNames(inode)
		if !isKnown || fileSystem.tree.HasPosition(inode) || uint64(inode) == cache.root.Load() {
			continue
		}
		key, isPruned := referenceKey{node: inode}, fileSystem.pruneNode(uint64(inode)) == nil
		// Recent kernels refuse the check for anything but a regular file.
		if err := cache.kernel.CheckNode(uint64(inode)); errors.Is(err, syscall.EINVAL) && !isComplete {
			continue
		}
		if isPruned || isComplete {
			if err := fileSystem.references.addReferences(fileSystem.inodes, key, inode, 0); err != nil {
				fileSystem.logger.Warn("an unlinked inode may be collected while it is in use", "inode", inode, "error", err)
			}
		}
		fileSystem.references.removeReferences(key, 0, cache.isInKernel)
		if !isPruned && cache.isInKernel(inode) {
			remaining[inode] = names
		} else if cache.isHeldWithoutOpen(inode) {
			remaining[inode] = nil
		}
	}
	if len(remaining) == 0 || !fileSystem.isEvicting.CompareAndSwap(false, true) {
		return
	}
	evicted := make(chan struct{})
	go func() {
		defer close(evicted)
		defer fileSystem.isEvicting.Store(false)
		for inode, names := range remaining {
			fileSystem.evictNames(inode, names)
			// An inotify watch holds a node without an entry. dentry_unlink_inode ends the watch if the kernel's link count is 0.
			if cache.isHeldWithoutOpen(inode) && cache.kernel.ReloadAttributes(supervisor.Target{NodeID: uint64(inode)}) == nil && fileSystem.pruneNode(uint64(inode)) != nil {
				fileSystem.evictNames(inode, nil)
			}
			fileSystem.references.removeReferences(referenceKey{node: inode}, 0, cache.isInKernel)
		}
	}()
	wait.UntilClosed(evicted, evictionTimeout)
}

func (cache *kernelCache) isHeldWithoutOpen(inode client.Inode) bool {
	return !cache.pages.isOpen(inode) && cache.isInKernel(inode)
}

// evictNames drops the entries of an unlinked inode in a kernel that cannot prune a node.
func (fileSystem *fileSystem) evictNames(inode client.Inode, names []client.Name) {
	cache := fileSystem.cache
	for _, name := range names {
		if fileSystem.names.GetInode(name) == inode {
			cache.names.notifyEntry(name, entryGrant{}, false)
		}
	}
	if !cache.pages.isOpen(inode) {
		_ = cache.kernel.InvalidateEntry(nodeDirectoryID, strconv.FormatUint(uint64(inode), 10), false) // Most nodes have no such entry.
	}
}
