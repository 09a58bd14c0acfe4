package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// erasure seeks the proof for a [content.Erasure]. So that write-backs need not fail, the write lease is held meanwhile, and the file cannot grow.
type erasure struct {
	*content.Erasure
	inode client.Inode
	node  *node
	// releaseLease is nil unless the write lease was pinned.
	releaseLease func()
}

func (cache *sizeCache) beginErasure(reply *reply, inode client.Inode, releaseLease func()) {
	node := cache.useNode(inode)
	reply.erasure = erasure{node.content.BeginErasure(reply.threadID), inode, node, releaseLease}
}

// noteErasureAnswered follows the write of the reply. Without a pinned lease, no proof is sought until a fill needs it.
func (cache *sizeCache) noteErasureAnswered(pending erasure) {
	if pending.node.content.AnswerErasure(pending.Erasure, pending.releaseLease != nil); pending.releaseLease != nil {
		go func(pending erasure) {
			defer pending.releaseLease()
			cache.watchErasure(pending)
		}(pending)
	}
}

// waitForErasure precedes the first fill under a mapping's lease, for a file of size. It returns when no erasure
// can reach the file's bytes, or after maxErasureWaitTime.
func (cache *sizeCache) waitForErasure(inode client.Inode, node *node, size uint64) {
	pending, startsWatch := node.content.WatchErasureBelow(size)
	if startsWatch {
		go cache.watchErasure(erasure{Erasure: pending, inode: inode, node: node})
	}
	if pending != nil {
		wait.UntilClosed(pending.Finished(), maxErasureWaitTime)
	}
}

// watchErasure seeks a proof for up to maxSizePinTime: the inode's lock has been free, or the caller has moved on.
// A request of the lock's next holder is a third proof; see [content.Inode.NoteLockHolder].
func (cache *sizeCache) watchErasure(pending erasure) {
	defer pending.node.content.EndErasureWatch(pending.Erasure)
	deadline := time.Now().Add(maxSizePinTime)
	pollUntil := func(hasFinished func() bool) {
		for backoff := (wait.Backoff{Min: blockedNotificationTimeout, Max: replyProcessingTimeout}); !hasFinished(); {
			if wait.UntilClosed(pending.Finished(), backoff.Next()) || !time.Now().Before(deadline) {
				return
			}
		}
		pending.node.content.EndErasure(pending.Erasure)
	}
	target := supervisor.Target{NodeID: cache.getNodeID(pending.inode), ThreadID: pending.ThreadID}
	go pollUntil(func() bool { return cache.kernel.WaitForInodeLock(target) == nil })
	if !wait.UntilClosed(pending.Finished(), blockedNotificationTimeout) {
		pollUntil(func() bool { return cache.hasLeftFileSystem(pending.ThreadID) })
	}
}
