package mount

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// The WRITE for RWF_APPEND equals that of a pwrite at the kernel's size. If /proc does not show the call, a write at that size is
// ambiguous, and must replace no data. It fails instead once the kernel has the file's size, so its repetition is unambiguous.

// errOutdatedSize is EINTR because most runtimes then repeat the call.
var errOutdatedSize = fmt.Errorf("the kernel may have derived the request from its outdated size: %w", syscall.EINTR)

// mayHideAppends reports whether the writes of file can be ambiguous. Those after O_TRUNC count as positional: rewrites of
// a file on two mounts meet at the outdated size all the time, and shells repeat no write.
func (file *openFile) mayHideAppends() bool {
	return file.isWritable() && file.flags&(syscall.O_APPEND|syscall.O_TRUNC) == 0
}

// checkAmbiguousWrite precedes a write. finish must be called after it, also after an error.
func (handler *handler) checkAmbiguousWrite(file *openFile, handle *client.Handle, request *writeRequest) (finish func(), _ error) {
	cache := handler.cache
	// A failed write through the page cache would invalidate mapped stores, and their lease has raised the size.
	if request.call.showsAppendFlags() || request.isAppend || !file.mayHideAppends() || !cache.sizes.mayBeKernelSize(file.inode, request.offset) ||
		!request.isDirect && cache.mappings.getMappingLease(file.node) != nil {
		return func() {}, nil
	}
	hold, err := handler.inodes.HoldWriteLease(handler.ctx, handle.Inode())
	if err != nil {
		return func() {}, err
	}
	fetchTime := time.Now()
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err != nil || attributes.Size <= request.offset {
		return hold.Release, err
	}
	// Writers of different ranges fill each other's holes.
	if hasData, err := handler.hasData(handle.Inode(), request.getBytes()); err != nil || !hasData || cache.sizes.hadOtherSize(file.inode, request.offset) {
		return hold.Release, err
	}
	handler.raiseSizeForRetry(file.inode, hold, &attributes, fetchTime)
	return func() {}, errOutdatedSize
}

// raiseSizeForRetry precedes the failure of a request whose caller holds the inode's lock. It releases hold.
func (handler *handler) raiseSizeForRetry(inode client.Inode, hold *client.LeaseHold, attributes *client.Attributes, fetchTime time.Time) {
	// Otherwise a busy appender would outdate the size before each repetition.
	defer time.AfterFunc(replySlack, hold.Release)
	cache, raised := handler.cache, make(chan struct{})
	dropped := cache.pages.beginRefresh(&handler.reply, inode, attributes)
	go func() {
		defer close(raised)
		if dropped != nil {
			<-dropped
		}
		cache.sizes.raiseSize(inode, attributes.Size, fetchTime, false)
	}()
	cache.mu.Lock()
	node := cache.nodes.useNode(inode, time.Now())
	cache.mu.Unlock()
	cache.pages.waitForRecalledPages(pageDrop{inode, node, raised}, time.Now().Add(maxWatchTime))
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.size.rollback.lowestSize = max(node.size.rollback.lowestSize, node.pages.knownSize)
}

// hasData reports whether any of bytes is not zero.
func (handler *handler) hasData(inode client.Inode, bytes byteRange) (bool, error) {
	reader, _, err := handler.inodes.Open(handler.ctx, inode, syscall.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer reader.Release()
	content := make([]byte, bytes.end-bytes.start)
	size, err := reader.ReadAt(handler.ctx, content, int64(bytes.start))
	return slices.ContainsFunc(content[:size], func(value byte) bool { return value != 0 }), err
}

// confirmRaiseLocked follows a notification that has raised the size. A write may have read the old size until the inode's lock has been free.
func (cache *sizeCache) confirmRaiseLocked(inode client.Inode, node *node) {
	state := &node.size
	if state.raiseConfirmed != nil || state.rollback.lowestSize >= node.pages.knownSize || !slices.ContainsFunc(node.pages.files, (*openFile).isWritable) {
		return
	}
	state.raiseConfirmed = make(chan struct{})
	go func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		for state.rollback.lowestSize < node.pages.knownSize {
			size := node.pages.knownSize
			cache.mu.Unlock()
			if cache.kernel.WaitForInodeLock(supervisor.Target{NodeID: cache.getNodeID(inode)}) != nil {
				time.Sleep(replySlack)
			}
			cache.mu.Lock()
			state.rollback.lowestSize = max(state.rollback.lowestSize, min(size, node.pages.knownSize))
		}
		close(state.raiseConfirmed)
		state.raiseConfirmed = nil
	}()
}

// waitForConfirmedRaise precedes the reply to an open, a lock or a stat, so that its caller's changes are not ambiguous.
// The wait is bounded, because the holder of the inode's lock may wait for that caller.
func (cache *sizeCache) waitForConfirmedRaise(inode client.Inode, timeout time.Duration) {
	cache.mu.Lock()
	node := cache.nodes.useNode(inode, time.Now())
	cache.confirmRaiseLocked(inode, node)
	confirmed := node.size.raiseConfirmed
	cache.mu.Unlock()
	if confirmed != nil {
		wait.UntilClosed(confirmed, timeout)
	}
}
