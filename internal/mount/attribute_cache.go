package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/process/wait"
)

// attributeCache grants and revokes the kernel's timeouts of attributes, and keeps its permissions current.
type attributeCache struct {
	*cacheCore
	// barriers holds those that are not released, by parent.
	barriers map[client.Inode][]*walkBarrier
}

// grantAttributes returns the timeout of the attributes of inode. lookupCount is 1 if the reply is an entry.
// If an overlapping reply had other permissions, it puts those into attributes and reports false.
func (cache *attributeCache) grantAttributes(reply *reply, inode client.Inode, attributes *client.Attributes, lookupCount uint64) (timeout time.Duration, isUnchanged bool) {
	if cache.mayDropMappedPages(inode, attributes) {
		cache.discardReplies(inode)
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	node := cache.nodes.useNode(inode, now)
	node.lookupCount += lookupCount
	state := &node.permissions
	if isUnchanged = state.noteReply(reply, attributes, now); !isUnchanged {
		attributes.Mode, attributes.UID, attributes.GID = state.latest.mode, state.latest.uid, state.latest.gid
	}
	node.mode, node.parent = attributes.Mode, attributes.Parent
	node.noteContent(attributes, now)
	isRemoving := node.links.noteReply(reply, attributes, now)
	// The kernel stores these replies even after a notification. A truncation's also starts the timeout before it sets the size.
	isForced := reply.opcode == fusedev.OpcodeSetAttr || reply.opcode == fusedev.OpcodeLink || reply.opcode == fusedev.OpcodeCreate
	if extension := node.content.NoteReply(content.Reply{
		Size: attributes.Size, StartTime: reply.startTime, ThreadID: reply.threadID, Erasure: reply.erasure.Erasure,
		IsForced: isForced, IsLocked: reply.opcode == fusedev.OpcodeSetAttr || reply.opcode == fusedev.OpcodeLink,
	}); extension != nil {
		reply.extension = extension
	}
	// A stat must reach commitForStat while the file has buffered data, and a path walk must reach waitForBarriers.
	// A read that must fail has to send its GETATTR, since a mapping of another descriptor may have filled the pages.
	needsRequests := attributes.HasBufferedData || cache.barriers[inode] != nil || node.hasFailedReader()
	// The open that created a file goes on to check its permissions. The commit of its data would have to revoke
	// that timeout, and since the reply may then count as discarded, the next reader would have to raise the size.
	isAboutToChange := node.followsCreate && reply.opcode == fusedev.OpcodeGetAttr
	node.followsCreate = reply.opcode == fusedev.OpcodeCreate
	if isUnchanged && !state.isPending && !isForced && !isRemoving && !needsRequests && !isAboutToChange && isLeasedAs(inode, attributes) {
		timeout = cache.grantTimeoutLocked(reply, getInodeKey(inode), attributes.ValidUntil, now)
	}
	if timeout > 0 {
		node.attributes.extend(now, timeout)
		reply.granted.Inodes = append(reply.granted.Inodes, inode)
	} else {
		state.unrecalledReplyTime = now
	}
	return timeout, isUnchanged
}

// mayDropMappedPages reports whether a reply with attributes has nothing that the kernel needs, and may have a new mtime.
// For that the kernel drops all pages, also those that a direct read has pinned as its buffer.
func (cache *attributeCache) mayDropMappedPages(inode client.Inode, attributes *client.Attributes) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	if node == nil || node.mapping.lease == nil || node.content.MayExceed(attributes.Size) {
		return false
	}
	if mapping := &node.mapping; !mapping.lease.HasStores() && !mapping.pins.isReadBuffer {
		return false
	}
	node.permissions.updatePending(time.Now())
	return !node.permissions.isPending && node.permissions.latest == permissions{attributes.Mode, attributes.UID, attributes.GID}
}

// revokeAttributes returns when the kernel has expired the attributes of inode.
func (cache *attributeCache) revokeAttributes(inode client.Inode) {
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: replyProcessingTimeout}); !cache.tryRevokeAttributes(inode); {
		time.Sleep(backoff.Next())
	}
}

// tryRevokeAttributes reports false if the notification may have overtaken the
// reply that introduces the inode to the kernel.
func (cache *attributeCache) tryRevokeAttributes(inode client.Inode) bool {
	cache.mu.Lock()
	node := cache.nodes.active[inode]
	if node == nil || !node.attributes.isInGracePeriod(time.Now()) {
		cache.mu.Unlock()
		return true
	}
	revoked := node.attributes
	if revoked.isInTransit(time.Now()) {
		// The notification makes the kernel discard that reply.
		node.content.NoteDiscardedReply()
	}
	cache.mu.Unlock()

	isInTransit := cache.checkTransit(getInodeKey(inode), &revoked)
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
func (cache *attributeCache) replaceMode(inode client.Inode, mode uint32) {
	cache.mu.Lock()
	cache.nodes.useNode(inode, time.Now()).mode = mode
	cache.mu.Unlock()
	cache.expireAttributes(inode)
}

// expireAttributes returns when the kernel has no attributes of inode with a timeout, and no request in progress can give it any.
// It waits for no request.
func (cache *attributeCache) expireAttributes(inode client.Inode) {
	cache.mu.Lock()
	cache.recalls.noteRecall(&client.Invalidation{Inodes: []client.Inode{inode}})
	cache.mu.Unlock()
	cache.revokeAttributes(inode)
}

// getModeAndParent returns zeros if the inode is neither open nor recently used.
func (cache *attributeCache) getModeAndParent(inode client.Inode) (uint32, client.Inode) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil {
		return node.mode, node.parent
	}
	return 0, 0
}
