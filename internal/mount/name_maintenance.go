package mount

import (
	"context"
	"time"

	"github.com/kivane/kivo/client"
)

// Above these counts, the records of nodes that are not in use are evicted. A rename treats an evicted name
// as a possible source until the lock of its directory has been free; see [dentry.NameHistory].
const (
	maxHistoryNodeCount      = 1 << 17
	maxHistoryNameCount      = 8
	maxTrackedDirectoryCount = 1 << 17
)

// maintainNames bounds the records of the kernel's entries, and starts the probes that rule out sources of renames.
// It reports whether it has work left.
func (fileSystem *fileSystem) maintainNames(ctx context.Context) bool {
	if fileSystem.tree.IsOverLimit() {
		// Only a scan tells which directories are in use.
		fileSystem.directoryWatcher.requestScan()
	}
	root := client.Inode(fileSystem.cache.root.Load())
	fileSystem.names.EvictUnused(func(inode client.Inode) bool {
		return inode == root || fileSystem.tree.HasPosition(inode) || fileSystem.cache.pages.isOpen(inode)
	})
	if !fileSystem.names.HasProbes() {
		return false
	}
	// A probe can wait for a stopped shard.
	if fileSystem.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer fileSystem.isProbing.Store(false)
			for _, directory := range fileSystem.names.TakeDueProbes(time.Now()) {
				if startTime := time.Now(); ctx.Err() == nil && fileSystem.excludesRenames(directory) {
					fileSystem.names.NoteProbe(directory, startTime)
				}
			}
		}()
	}
	return true
}
