package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// A rollback can carry only a size that the kernel had while its caller held the inode's lock; see [rollbackDetector].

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
			size, startTime := node.pages.knownSize, time.Now()
			cache.mu.Unlock()
			if cache.kernel.WaitForInodeLock(supervisor.Target{NodeID: cache.getNodeID(inode)}) != nil {
				time.Sleep(replySlack)
			}
			cache.mu.Lock()
			state.rollback.lowestSize = max(state.rollback.lowestSize, min(size, node.pages.knownSize))
			if startTime.After(state.rollback.confirmTime) {
				state.rollback.confirmTime = startTime
			}
		}
		close(state.raiseConfirmed)
		state.raiseConfirmed = nil
	}()
}

// waitForConfirmedRaise precedes the reply to an open, a lock or a stat, so that its caller's ftruncate is not taken for a rollback.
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
