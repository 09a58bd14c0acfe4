package mount

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// blockedNotificationTimeout is the time after which a notification is assumed to wait for a request.
	blockedNotificationTimeout = 5 * time.Millisecond
	// firstRetryDelay is the time until a notification that overtook its reply is repeated.
	firstRetryDelay = 50 * time.Microsecond
)

// Invalidate implements [client.CacheObserver]. It returns when the kernel has
// dropped the names and attributes, or their timeouts have lapsed.
func (cache *kernelCache) Invalidate(invalidation client.Invalidation) {
	cache.mu.Lock()
	sequence := cache.recallSequence.Add(1)
	for _, name := range invalidation.Names {
		*cache.getLastRecallLocked(name) = sequence
	}
	for _, inodes := range [...][]client.Inode{invalidation.Inodes, invalidation.Listings} {
		for _, inode := range inodes {
			*cache.getLastRecallLocked(client.Name{Directory: inode}) = sequence
		}
	}
	names := slices.Clip(invalidation.Names)
	for _, inode := range invalidation.Inodes {
		if node := cache.nodes[inode]; node != nil {
			names = append(names, node.names...)
			if node.pages.readerCount > 0 {
				cache.unleasedFiles[inode] = struct{}{}
			}
		}
	}
	var drops []pageDrop
	if !invalidation.IsOwn {
		drops = cache.recallPagesLocked(invalidation.Inodes)
	}
	cache.mu.Unlock()

	cache.revokeEntries(names, invalidation.IsOwn)
	for _, inodes := range [...][]client.Inode{invalidation.Inodes, invalidation.Listings} {
		for _, inode := range inodes {
			cache.revokeAttributes(inode)
		}
	}
	for _, drop := range drops {
		cache.waitForRecalledPages(drop)
	}
}

// ExpireLeases implements [client.CacheObserver].
func (cache *kernelCache) ExpireLeases(isAffected func(client.Inode) bool) {
	// IsOwn leaves the pages to their deadlines.
	affected := client.Invalidation{IsOwn: true}
	cache.mu.Lock()
	sequence := cache.recallSequence.Add(1)
	for bucket := range cache.lastRecalls {
		cache.lastRecalls[bucket] = sequence
	}
	for name := range cache.entries {
		if isAffected(name.Directory) {
			affected.Names = append(affected.Names, name)
		}
	}
	for inode, node := range cache.nodes {
		if isAffected(inode) {
			affected.Inodes = append(affected.Inodes, inode)
			cache.setPageDeadlineLocked(node, time.Now())
		}
	}
	cache.mu.Unlock()
	cache.Invalidate(affected)
}

// stopCaching makes later replies grant no timeout and fill no page.
func (cache *kernelCache) stopCaching() {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.isRevoked = true
}

// revokeAll follows stopCaching, and returns when the kernel serves nothing from its caches.
func (cache *kernelCache) revokeAll() {
	var drops []<-chan struct{}
	cache.mu.Lock()
	for inode, node := range cache.nodes {
		if node.pages.readerCount > 0 {
			cache.startDropLocked(inode, node)
			drops = append(drops, node.pages.dropped)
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
	isCovered := !cache.isRevoked && reply.leaseEnd.After(now.Add(maxKernelTimeout+replySlack))
	for _, name := range reply.granted.Names {
		entry := cache.entries[name]
		entry.extend(now, maxKernelTimeout)
		entry.anonymousTime = now
		cache.entries[name] = entry
		isCovered = isCovered && *cache.getLastRecallLocked(name) <= reply.startSequence
	}
	for _, inode := range reply.granted.Inodes {
		node := cache.useNodeLocked(inode, now)
		node.attributes.extend(now, maxKernelTimeout)
		node.lookupCount = max(node.lookupCount, 1)
		isCovered = isCovered && *cache.getLastRecallLocked(client.Name{Directory: inode}) <= reply.startSequence
	}
	cache.mu.Unlock()
	if isCovered {
		return
	}
	for _, inode := range reply.granted.Inodes {
		cache.revokeAttributes(inode)
	}
	cache.revokeEntries(reply.granted.Names, false)
}

// revokeEntries works on directories in parallel, so that a locked one does not delay the others.
func (cache *kernelCache) revokeEntries(names []client.Name, isOwn bool) {
	var byDirectory map[client.Inode][]client.Name
	cache.mu.Lock()
	for _, name := range names {
		if _, isGranted := cache.entries[name]; isGranted {
			if byDirectory == nil {
				byDirectory = make(map[client.Inode][]client.Name)
			}
			byDirectory[name.Directory] = append(byDirectory[name.Directory], name)
		}
	}
	cache.mu.Unlock()

	var group sync.WaitGroup
	for _, siblings := range byDirectory {
		group.Go(func() {
			var blocked <-chan struct{}
			for _, name := range siblings {
				blocked = cache.revokeEntry(name, isOwn, blocked)
			}
		})
	}
	group.Wait()
}

// revokeEntry returns when the kernel has dropped the name or its timeout has lapsed.
//
// The notification waits for the lock of the directory. Its holder may wait for
// the writer that waits for this recall, so only the timeout breaks that cycle.
// blocked is nil, or ends an earlier notification that still waits for that lock. The result is the same for the next name.
func (cache *kernelCache) revokeEntry(name client.Name, isOwn bool, blocked <-chan struct{}) <-chan struct{} {
	entry, answered, isGranted := cache.getEntry(name)
	if isGranted && isOwn && answered != nil {
		// The reply to the mutation usually expires the name.
		wait.UntilClosed(answered, time.Until(entry.expiry))
		entry, _, isGranted = cache.getEntry(name)
	}
	// A second notification would only take another thread of the supervisor.
	if !isGranted || blocked != nil && !wait.UntilClosed(blocked, time.Until(entry.expiry)) {
		return blocked
	}
	now := time.Now()
	if !entry.isRetained(now) {
		return nil
	}
	// The name may be unchanged, and removing its entry would detach the mounts on and below it and break getcwd.
	isExpireOnly := cache.canExpireEntries()
	if entry.isAbsent {
		cache.checkTransit(name, &entry.grant)
	} else {
		cache.waitForEntryReplies(name, &entry)
	}
	now = time.Now()
	notified := make(chan struct{})
	go func() {
		if !isExpireOnly && !entry.isAbsent || !cache.notifyEntry(name, entry, isExpireOnly) {
			time.Sleep(time.Until(entry.expiry))
		}
		cache.removeEntry(name, entry)
		close(notified)
	}()
	if wait.UntilClosed(notified, max(time.Until(entry.expiry), blockedNotificationTimeout-time.Since(now))) {
		return nil
	}
	// A timeout that was about to lapse anyway says nothing about the lock.
	if entry.expiry.Sub(now) > 2*replySlack {
		cache.metrics.lapsedRecalls.Inc()
		cache.mu.Lock()
		defer cache.mu.Unlock()
		cache.suspendTimeoutsLocked(name.Directory, blockedQuietTime)
	}
	return notified
}

// notifyEntry reports whether the kernel has dropped entry. Recent kernels search for the name before they
// wait for the directory lock, so ENOENT proves nothing while a lookup is about to add the name.
func (cache *kernelCache) notifyEntry(name client.Name, entry entryGrant, isExpireOnly bool) bool {
	for delay := firstRetryDelay; ; delay *= 2 {
		isInTransit := cache.checkTransit(name, &entry.grant)
		cache.metrics.countNotification("entry")
		err := cache.kernel.InvalidateEntry(cache.getNodeID(name.Directory), name.Name, isExpireOnly)
		if !isInTransit || !errors.Is(err, syscall.ENOENT) {
			return isNotified(err)
		}
		if _, _, isGranted := cache.getEntry(name); !isGranted {
			return true
		}
		time.Sleep(delay)
	}
}

// isNotified reports whether the kernel no longer holds the subject of a notification that returned err.
// An aborted connection refuses notifications, but processes inside the mount keep using its caches.
func isNotified(err error) bool {
	return err == nil || errors.Is(err, syscall.ENOENT)
}

func (cache *kernelCache) getEntry(name client.Name) (entry entryGrant, answered <-chan struct{}, isGranted bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	entry, isGranted = cache.entries[name]
	return entry, cache.mutations[name], isGranted
}

// removeEntry removes the record of name unless it has been granted again.
func (cache *kernelCache) removeEntry(name client.Name, revoked entryGrant) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.entries[name].grantTime.Equal(revoked.grantTime) {
		delete(cache.entries, name)
	}
}

// revokeAttributes returns when the kernel has expired the attributes of inode.
func (cache *kernelCache) revokeAttributes(inode client.Inode) {
	for delay := firstRetryDelay; !cache.tryRevokeAttributes(inode); delay *= 2 {
		time.Sleep(delay)
	}
}

// tryRevokeAttributes reports false if the notification may have overtaken the
// reply that introduces the inode to the kernel.
func (cache *kernelCache) tryRevokeAttributes(inode client.Inode) bool {
	cache.mu.Lock()
	node := cache.nodes[inode]
	if node == nil || !node.attributes.isRetained(time.Now()) {
		cache.mu.Unlock()
		return true
	}
	revoked := node.attributes
	if revoked.isInTransit(time.Now()) {
		// The notification makes the kernel discard that reply.
		node.pages.knownSize = 0
	}
	cache.mu.Unlock()

	isInTransit := cache.checkTransit(client.Name{Directory: inode}, &revoked)
	cache.metrics.countNotification("attributes")
	err := cache.kernel.InvalidateAttributes(cache.getNodeID(inode))
	if !isNotified(err) {
		time.Sleep(time.Until(revoked.expiry))
	}

	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.lastUse = time.Now()
	node.permissions.noteDiscard(node.lastUse)
	if errors.Is(err, syscall.ENOENT) && node.lookupCount > 0 && isInTransit {
		return false
	}
	if node.attributes.grantTime.Equal(revoked.grantTime) {
		node.attributes = grant{}
	}
	return true
}

// replaceMode follows a change of the mode that no reply reports.
func (cache *kernelCache) replaceMode(inode client.Inode, mode uint32) {
	cache.mu.Lock()
	cache.useNodeLocked(inode, time.Now()).mode = mode
	cache.mu.Unlock()
	cache.expireAttributes(inode)
}

// expireAttributes returns when the kernel has no attributes of inode with a timeout, and no request in progress can give it any.
// It waits for no request.
func (cache *kernelCache) expireAttributes(inode client.Inode) {
	cache.mu.Lock()
	*cache.getLastRecallLocked(client.Name{Directory: inode}) = cache.recallSequence.Add(1)
	cache.mu.Unlock()
	cache.revokeAttributes(inode)
}

// finishRecall follows a read of inode, and precedes the reply.
//
// A read does not wait for this mount's own recalls, so it can see a change before Invalidate has notified the kernel.
// The kernel passes such a reply to its caller even if it discards it, and would then serve its older copy again.
func (fileSystem *fileSystem) finishRecall(identity client.Inode) {
	if inode := fileSystem.aliases.getInode(identity); fileSystem.inodes.IsInvalidating(inode) {
		fileSystem.cache.expireAttributes(inode)
	}
}
