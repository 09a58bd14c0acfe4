package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// A rollback can carry only a size that the kernel had while its caller held the inode's lock; see [content.Confirmation].

// confirmRaiseLocked follows a notification that has raised the size. A write may have read the old size until the inode's lock has been free.
func (cache *sizeCache) confirmRaiseLocked(inode client.Inode, node *node) {
	if _, isNeeded := node.content.BeginConfirmation(); !isNeeded || node.raiseConfirmed != nil || node.content.GetFileCounts().Writers == 0 {
		return
	}
	node.raiseConfirmed = make(chan struct{})
	go func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		for confirmation, isNeeded := node.content.BeginConfirmation(); isNeeded; confirmation, isNeeded = node.content.BeginConfirmation() {
			cache.mu.Unlock()
			if cache.kernel.WaitForInodeLock(supervisor.Target{NodeID: cache.getNodeID(inode)}) != nil {
				time.Sleep(replyProcessingTimeout)
			}
			cache.mu.Lock()
			node.content.EndConfirmation(confirmation)
		}
		close(node.raiseConfirmed)
		node.raiseConfirmed = nil
	}()
}

// waitForConfirmedRaise precedes the reply to an open, a lock or a stat, so that its caller's ftruncate is not taken for a rollback.
// The wait is bounded, because the holder of the inode's lock may wait for that caller.
func (cache *sizeCache) waitForConfirmedRaise(inode client.Inode, timeout time.Duration) {
	cache.mu.Lock()
	node := cache.nodes.useNode(inode, time.Now())
	cache.confirmRaiseLocked(inode, node)
	confirmed := node.raiseConfirmed
	cache.mu.Unlock()
	if confirmed != nil {
		wait.UntilClosed(confirmed, timeout)
	}
}
