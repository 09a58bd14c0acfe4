package mount

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

// nameCache grants and revokes the kernel's timeouts of names.
type nameCache struct {
	*cacheCore
	entries entryTable
}

// grantEntry returns the timeout of a name, present or absent.
func (cache *nameCache) grantEntry(reply *reply, name client.Name, entry *client.Entry) time.Duration {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	if !cache.entries.noteReply(name, entry, now) {
		return 0
	}
	validUntil := entry.NameValidUntil
	if entry.Inode != 0 {
		if entry.PermissionsValidUntil.Before(validUntil) {
			validUntil = entry.PermissionsValidUntil
		}
		if !validUntil.After(now) {
			return 0
		}
		// A file that was just saved is often renamed next, which then needs no retry.
		node := cache.nodes.useNode(entry.Inode, now)
		if now.Sub(node.saveTime) < directIOPeriod || !cache.canExpireEntries() || cache.recalls.overlaps(reply, getInodeKey(entry.Inode)) || !node.addName(reply, name) {
			return 0
		}
	}
	timeout := cache.grantTimeoutLocked(reply, name, validUntil, now)
	if timeout > 0 {
		cache.entries.addGrant(reply, name, entry.Inode == 0, timeout, now)
	}
	return timeout
}

// canExpireEntries reports whether the kernel has FUSE_EXPIRE_ONLY. Without it, a notification detaches the mounts on and below a name.
func (cache *nameCache) canExpireEntries() bool {
	return cache.table.GetCapabilities()&fuse.CAP_HAS_EXPIRE_ONLY != 0
}

// beginMutation notes that the kernel holds the directory locks of names until reply is written.
func (cache *nameCache) beginMutation(reply *reply, names ...client.Name) {
	reply.mutatedNames = append(reply.mutatedNames, names...)
	reply.answered = make(chan struct{})
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.beginMutation(names, reply.answered, time.Now())
}

func (cache *nameCache) endMutation(reply *reply) {
	defer close(reply.answered)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.endMutation(reply.mutatedNames, reply.answered, time.Now())
}

// prepareRename returns the time until which a rename must wait, unless it must fail with ESTALE; see [renameRetries].
func (cache *nameCache) prepareRename(threadID uint32, names []client.Name) (expiry time.Time, needsRetry bool) {
	cache.removeEndedRetry(threadID)
	cache.mu.Lock()
	now := time.Now()
	expiry = cache.entries.getLastExpiry(names, now)
	needsRetry = !expiry.IsZero() && cache.entries.renames.refuse(threadID, names, now)
	cache.mu.Unlock()
	if !needsRetry {
		return expiry, false
	}
	// Another thread's revalidation holds no lock, so it could start its timeout after the retry has ended it.
	for _, name := range names {
		entry, _, _ := cache.getEntry(name)
		cache.waitForPendingReplies(name, &entry.grant)
	}
	return time.Time{}, true
}

// refuseRename reports whether a lookup may fail a rename of one of names with ESTALE, which it may unless the call is a retry.
func (cache *nameCache) refuseRename(threadID uint32, names []client.Name) bool {
	cache.removeEndedRetry(threadID)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.entries.renames.refuse(threadID, names, time.Now())
}

// endRefusal follows a rename that prepareRename has let pass.
func (cache *nameCache) endRefusal(threadID uint32, names []client.Name) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.renames.endRefusal(threadID, names)
}

// expectInheritedRetries keeps a restarted daemon from refusing a rename that its predecessor has refused. The kernel retries only once.
func (cache *nameCache) expectInheritedRetries() {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.renames.inheritedDeadline = time.Now().Add(renameRetryTimeout)
}

// endEntry records that reply, to a successful mutation, expires the name in the kernel.
func (cache *nameCache) endEntry(reply *reply, name client.Name) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.endGrant(name, reply.threadID)
}

// revokeEntries works on directories in parallel, so that a locked one does not delay the others.
func (cache *nameCache) revokeEntries(names []client.Name, isOwn bool) {
	var byDirectory map[client.Inode][]client.Name
	cache.mu.Lock()
	for _, name := range names {
		if _, isGranted := cache.entries.grants[name]; isGranted {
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

// revokeEntry returns when the kernel has dropped the name or its timeout has expired.
//
// The notification waits for the lock of the directory. Its holder may wait for
// the writer that waits for this recall, so only the timeout breaks that cycle.
// blocked is nil, or ends an earlier notification that still waits for that lock. The result is the same for the next name.
func (cache *nameCache) revokeEntry(name client.Name, isOwn bool, blocked <-chan struct{}) <-chan struct{} {
	entry, answered, isGranted := cache.getEntry(name)
	if isGranted && (isOwn || entry.isEnding) && answered != nil {
		// The reply to the mutation usually expires the name.
		wait.UntilClosed(answered, time.Until(entry.expiry))
		entry, _, isGranted = cache.getEntry(name)
	}
	if entry.isEnding {
		cache.waitForEndingThread(entry)
		cache.removeEntry(name, entry)
		return blocked
	}
	// A second notification would only take another thread of the supervisor.
	if !isGranted || blocked != nil && !wait.UntilClosed(blocked, time.Until(entry.expiry)) {
		return blocked
	}
	now := time.Now()
	if !entry.isInGracePeriod(now) {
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
	// A timeout that was about to expire anyway says nothing about the lock.
	if entry.expiry.Sub(now) > 2*replyProcessingTimeout {
		cache.metrics.expiredRecalls.Inc()
		cache.mu.Lock()
		defer cache.mu.Unlock()
		cache.entries.suspendTimeouts(name.Directory, time.Now().Add(blockedQuietTime))
	}
	return notified
}

// waitForEndingThread returns when the thread has processed the reply to its mutation, or the timeout has expired.
// Until then, other threads still find the old entry. A notification would wait for the next mutation in the directory as well.
func (cache *nameCache) waitForEndingThread(entry entryGrant) {
	isPending := func() bool { return time.Now().Before(entry.expiry) }
	if !isPending() {
		return
	}
	if first := cache.readScheduling(entry.endingThreadID); entry.endingThreadID == 0 || first.IsHidden {
		time.Sleep(min(replyProcessingTimeout, time.Until(entry.expiry)))
	} else {
		cache.waitWhileRunnable(entry.endingThreadID, first, isPending)
	}
}

// waitForEntryReplies returns when no reply can start the timeout of name any more.
// A revalidation holds no lock, so it would undo a notification that only expires the entry.
func (cache *nameCache) waitForEntryReplies(name client.Name, entry *entryGrant) {
	time.Sleep(time.Until(entry.anonymousTime.Add(replyProcessingTimeout)))
	cache.waitForPendingReplies(name, &entry.grant)
}

// notifyEntry reports whether the kernel has dropped entry. Recent kernels search for the name before they
// wait for the directory lock, so ENOENT proves nothing while a lookup is about to add the name.
func (cache *nameCache) notifyEntry(name client.Name, entry entryGrant, isExpireOnly bool) bool {
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: replyProcessingTimeout}); ; {
		isInTransit := cache.checkTransit(name, &entry.grant)
		cache.metrics.countNotification("entry")
		err := cache.kernel.InvalidateEntry(cache.getNodeID(name.Directory), name.Name, isExpireOnly)
		if !isInTransit || !errors.Is(err, syscall.ENOENT) {
			return isNotified(err)
		}
		if _, _, isGranted := cache.getEntry(name); !isGranted {
			return true
		}
		time.Sleep(backoff.Next())
	}
}

func (cache *nameCache) getEntry(name client.Name) (entry entryGrant, answered <-chan struct{}, isGranted bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	entry, isGranted = cache.entries.grants[name]
	return entry, cache.entries.mutations[name], isGranted
}

// removeEntry removes the record of name unless it has been granted again.
func (cache *nameCache) removeEntry(name client.Name, revoked entryGrant) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.entries.grants[name].grantTime.Equal(revoked.grantTime) {
		delete(cache.entries.grants, name)
	}
}
