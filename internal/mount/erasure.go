package mount

import (
	"bytes"
	"fmt"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

var errErasedPage = fmt.Errorf("the zeros in the dirty page may be from an unfinished change of the size, and would replace saved data: %w", syscall.EIO)

// erasure is a reply to a SETATTR or LINK. If it changes the kernel's size, its caller runs truncate_pagecache, which zeroes the cached
// page beyond that size whenever it gets the page's lock, and then drops all pages. It holds the inode's lock throughout.
//
// The invariant, which checkErasedBytes enforces: until an erasure is proved to have finished, no write-back replaces a byte beyond its
// size by a zero. Elapsed time is no proof. So that write-backs need not fail, the write lease is held meanwhile, and the file cannot grow.
type erasure struct {
	target supervisor.Target
	node   *node
	// releaseLease is nil unless the write lease was pinned. It may be called repeatedly.
	releaseLease func()
	// finished is closed by the proof.
	finished chan struct{}

	// The cache's mutex guards the other fields.

	// start is the size in the reply, or unknownSize before that is known.
	start                 uint64
	isAnswered, isWatched bool
}

// newInheritedErasure stands for the last reply of a previous daemon, whose size and caller are unknown.
func newInheritedErasure(nodeID uint64, node *node) *erasure {
	return &erasure{target: supervisor.Target{NodeID: nodeID}, node: node, finished: make(chan struct{}), isAnswered: true}
}

// isWatchedLocked accepts nil.
func (pending *erasure) isWatchedLocked() bool { return pending != nil && pending.isWatched }

// beginErasure follows noteLockHolder for the request of reply.
func (cache *sizeCache) beginErasure(reply *reply, inode client.Inode, releaseLease func()) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	target := supervisor.Target{NodeID: cache.getNodeID(inode), ThreadID: reply.threadID}
	reply.erasure = &erasure{target: target, node: node, releaseLease: releaseLease, finished: make(chan struct{}), start: unknownSize}
	node.size.erasure = reply.erasure
}

// noteErasureAnswered follows the write of the reply. Without a pinned lease, no proof is sought until a fill needs it.
func (cache *sizeCache) noteErasureAnswered(pending *erasure) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if pending.isAnswered = true; pending.releaseLease != nil {
		cache.startErasureWatchLocked(pending)
	}
}

func (cache *sizeCache) startErasureWatchLocked(pending *erasure) {
	if !pending.isWatched {
		pending.isWatched = true
		go cache.watchErasure(pending)
	}
}

// watchErasure seeks a proof for up to maxSizePinTime, and then releases the lease: the inode's lock has been free,
// or the caller has moved on. A request of the lock's next holder is a third proof; see [sizeCache.noteLockHolder].
func (cache *sizeCache) watchErasure(pending *erasure) {
	deadline := time.Now().Add(maxSizePinTime)
	pollUntil := func(hasFinished func() bool) {
		for backoff := (wait.Backoff{Min: blockedNotificationTimeout, Max: replySlack}); !hasFinished(); {
			if wait.UntilClosed(pending.finished, backoff.Next()) || !time.Now().Before(deadline) {
				return
			}
		}
		cache.finishErasure(pending)
	}
	go pollUntil(func() bool { return cache.kernel.WaitForInodeLock(pending.target) == nil })
	if !wait.UntilClosed(pending.finished, blockedNotificationTimeout) {
		pollUntil(func() bool { return cache.hasLeftFileSystem(pending.target.ThreadID) })
	}
	if pending.releaseLease != nil {
		pending.releaseLease()
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	pending.isWatched = false
}

// finishErasure takes a proof. It may be called repeatedly.
func (cache *sizeCache) finishErasure(pending *erasure) {
	cache.mu.Lock()
	if state := &pending.node.size; state.erasure == pending {
		state.erasure = nil
		close(pending.finished)
	}
	cache.mu.Unlock()
	if pending.releaseLease != nil {
		pending.releaseLease()
	}
}

// waitForErasure precedes the first fill under a mapping's lease, for a file of size. It returns when no erasure
// can reach the file's bytes, or after maxErasureWaitTime.
func (cache *sizeCache) waitForErasure(node *node, size uint64) {
	cache.mu.Lock()
	pending := node.size.erasure
	isNeeded := pending != nil && pending.isAnswered && pending.start < size
	if isNeeded {
		cache.startErasureWatchLocked(pending)
	}
	cache.mu.Unlock()
	if isNeeded {
		wait.UntilClosed(pending.finished, maxErasureWaitTime)
	}
}

// checkErasedBytes fails with errErasedPage if parts of a write-back of data at offset may have been erased. readFile reads at offset.
func (cache *sizeCache) checkErasedBytes(node *node, offset uint64, data []byte, parts []content.Range, readFile func([]byte) (int, error)) error {
	cache.mu.Lock()
	start := uint64(unknownSize)
	if pending := node.size.erasure; pending != nil {
		start = max(pending.start, offset)
	}
	cache.mu.Unlock()
	if start-offset >= uint64(len(data)) || bytes.IndexByte(data[start-offset:], 0) < 0 {
		return nil
	}
	saved := make([]byte, len(data))
	size, err := readFile(saved)
	if err != nil {
		return err
	}
	for _, part := range parts {
		for index := max(part.Start, start) - offset; index < min(part.End-offset, uint64(size)); index++ {
			if data[index] == 0 && saved[index] != 0 {
				return errErasedPage
			}
		}
	}
	return nil
}
