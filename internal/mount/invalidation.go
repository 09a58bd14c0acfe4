package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// blockedNotificationTimeout is the time after which a notification is assumed to wait for a request.
	blockedNotificationTimeout = 5 * time.Millisecond
	// firstRetryDelay is the time until a notification that overtook its reply is repeated.
	firstRetryDelay = 50 * time.Microsecond
)

// Invalidate returns when the kernel has
// dropped the names and attributes, or their timeouts have expired.
func (cache *kernelCache) Invalidate(invalidation client.Invalidation) {
	cache.mu.Lock()
	cache.recalls.noteRecall(&invalidation)
	names := slices.Clip(invalidation.Names)
	for _, inode := range invalidation.Inodes {
		if node := cache.nodes.active[inode]; node != nil {
			names = append(names, node.names...)
			files := node.content.GetFileCounts()
			if files.SizeUsers > 0 {
				cache.pages.unleasedFiles[inode] = struct{}{}
			}
			if files.Readers > 0 {
				cache.pages.unwatchedFiles[inode] = struct{}{}
			}
		}
	}
	var drops []pageDrop
	if !invalidation.IsOwn {
		drops = cache.pages.recallPagesLocked(invalidation.Inodes, invalidation.IsDiverged)
	}
	cache.mu.Unlock()

	cache.names.revokeEntries(names, invalidation.IsOwn)
	for _, inodes := range [...][]client.Inode{invalidation.Inodes, invalidation.Listings} {
		for _, inode := range inodes {
			cache.attributes.revokeAttributes(inode)
		}
	}
	if len(drops) == 0 {
		return
	}
	ctx, cancel := newRecallContext()
	defer cancel()
	for _, drop := range drops {
		cache.pages.waitForRecalledPages(ctx, drop)
	}
}

// newRecallContext bounds the waits of a recall. The lease is not renewed while the acknowledgement
// is outstanding, so it has ended by this timeout, and no writer waits.
func newRecallContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), volume.LeaseTerm)
}

// ExpireLeases implements [client.CacheObserver].
func (cache *kernelCache) ExpireLeases(isAffected func(client.Inode) bool) {
	// IsOwn leaves the pages to their deadlines.
	affected := client.Invalidation{IsOwn: true}
	cache.mu.Lock()
	cache.recalls.noteRecallOfAll()
	for name := range cache.names.entries.grants {
		if isAffected(name.Directory) {
			affected.Names = append(affected.Names, name)
		}
	}
	for inode, node := range cache.nodes.active {
		if isAffected(inode) {
			affected.Inodes = append(affected.Inodes, inode)
			cache.performLocked(inode, node, node.content.ExpirePages())
		}
	}
	cache.mu.Unlock()
	cache.Invalidate(affected)
}

// stopCaching makes later replies grant no timeout and fill no page.
func (cache *kernelCache) stopCaching() {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.recalls.isStopped = true
}

// revokeAll follows stopCaching, and returns when the kernel serves nothing from its caches.
func (cache *kernelCache) revokeAll() {
	var drops []<-chan struct{}
	cache.mu.Lock()
	for inode, node := range cache.nodes.active {
		if actions := node.content.RevokePages(); actions.Drop != nil {
			cache.performLocked(inode, node, actions)
			drops = append(drops, actions.Drop.Done)
		}
	}
	cache.mu.Unlock()
	cache.ExpireLeases(func(client.Inode) bool { return true })
	for _, dropped := range drops {
		<-dropped
	}
}

// correctLateReply handles a write that returned late. If the whole machine stalled after the kernel had accepted
// the reply, its timeouts have only now started, so they are revoked unless their leases still cover them.
func (cache *kernelCache) correctLateReply(reply *reply) {
	cache.mu.Lock()
	now := time.Now()
	isCovered := !cache.recalls.isStopped && reply.leaseEnd.After(now.Add(maxKernelTimeout+replyProcessingTimeout))
	for _, name := range reply.granted.Names {
		cache.names.entries.restartGrant(name, now)
		isCovered = isCovered && !cache.recalls.overlaps(reply, name)
	}
	for _, inode := range reply.granted.Inodes {
		node := cache.nodes.useNode(inode, now)
		node.attributes.extend(now, maxKernelTimeout)
		node.lookupCount = max(node.lookupCount, 1)
		isCovered = isCovered && !cache.recalls.overlaps(reply, getInodeKey(inode))
	}
	cache.mu.Unlock()
	if isCovered {
		return
	}
	for _, inode := range reply.granted.Inodes {
		cache.attributes.revokeAttributes(inode)
	}
	cache.names.revokeEntries(reply.granted.Names, false)
}

// isNotified reports whether the kernel no longer holds the subject of a notification that returned err.
// An aborted connection refuses notifications, but processes inside the mount keep using its caches.
func isNotified(err error) bool {
	return err == nil || errors.Is(err, syscall.ENOENT)
}

// finishRecall follows a read of inode, and precedes the reply.
//
// A read does not wait for this mount's own recalls, so it can see a change before Invalidate has notified the kernel.
// The kernel passes such a reply to its caller even if it discards it, and would then serve its older copy again.
func (fileSystem *fileSystem) finishRecall(identity client.Inode) {
	if inode := fileSystem.aliases.GetInode(identity); fileSystem.inodes.IsInvalidating(inode) {
		fileSystem.cache.attributes.expireAttributes(inode)
	}
}
