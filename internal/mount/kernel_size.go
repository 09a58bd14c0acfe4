package mount

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// maxSizeReloadCount bounds the reloads of one GETATTR.
const maxSizeReloadCount = 16

// isSupervisorThread reports whether a request comes from the daemon's parent. Signal 0 only checks the IDs.
func isSupervisorThread(threadID uint32) bool {
	return threadID != 0 && unix.Tgkill(os.Getppid(), int(threadID), 0) == nil
}

// storeSize precedes the reply to a stat of a regular file, and makes the kernel store a size from the time of the call.
// If a truncation begins before the caller has woken, Linux 7.3 returns its stored size instead of the reply's.
func (handler *handler) storeSize(inode client.Inode, size uint64, threadID uint32) {
	cache := handler.cache
	cache.mutex.Lock()
	node := cache.useNodeLocked(inode, time.Now())
	mayBeSmaller, mayBeLarger := node.pages.knownSize < size, node.pages.maxSize > size
	cache.mutex.Unlock()
	switch {
	case mayBeLarger && !cache.isReloadDenied.Load():
		if !isSupervisorThread(threadID) {
			handler.reloadSize(inode, size)
		}
	case mayBeSmaller:
		cache.notifySize(inode, node, size, handler.reply.fetchTime)
	}
}

// reloadSize has the supervisor cause another GETATTR, because no notification lowers the size.
func (handler *handler) reloadSize(inode client.Inode, size uint64) {
	cache := handler.cache
	fileSystem, ctx, done := handler.fileSystem, handler.ctx, make(chan struct{})
	go func() {
		defer close(done)
		for range maxSizeReloadCount {
			stored, err := cache.reloadKernelSize(inode)
			if err == nil && stored != size {
				var attributes client.Attributes
				attributes, err = fileSystem.inodes.GetRecentAttributes(ctx, fileSystem.aliases.getInode(inode))
				size = attributes.Size
			}
			if err != nil {
				return
			}
			if stored == size {
				cache.noteStoredSize(inode, size)
				return
			}
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// reloadKernelSize returns the size that the kernel has stored.
func (cache *kernelCache) reloadKernelSize(inode client.Inode) (uint64, error) {
	cache.metrics.countNotification("size")
	stored, err := cache.kernel.ReloadSize(cache.getNodeID(inode))
	if errors.Is(err, syscall.EPERM) {
		cache.isReloadDenied.Store(true)
	}
	return stored, err
}

// noteStoredSize leaves the lower bound, which a concurrent truncation may have lowered.
func (cache *kernelCache) noteStoredSize(inode client.Inode, size uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	pages := &cache.useNodeLocked(inode, time.Now()).pages
	pages.maxSize = max(size, pages.knownSize)
}
