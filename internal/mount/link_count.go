package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/posix"
)

// linkState keeps the kernel from counting the removal of a hard link twice.
//
// fuse_entry_unlinked decrements the stored link count after the reply to the removal. If another reply has stored
// the new count before, it can reach 0, and vfs_link then fails with ENOENT. A count that is too high only costs a request.
type linkState struct {
	// count is from the last attributes seen.
	count uint32
	// removalCount counts the requests in progress that remove one of several names.
	removalCount int
	// removalDeadline is when the kernel is taken to have processed the last such reply.
	removalDeadline time.Time
}

func (state *linkState) isRemoving(now time.Time) bool {
	return state.removalCount > 0 || now.Before(state.removalDeadline)
}

// noteReply reports whether the reply may be stored before a decrement, and then raises its link count unless a stat may return it.
func (state *linkState) noteReply(reply *reply, attributes *client.Attributes, now time.Time) bool {
	state.count = attributes.LinkCount
	if reply.opcode == fusedev.OpcodeLink || reply.opcode == fusedev.OpcodeSetAttr {
		// These hold the inode's lock, as a removal does.
		state.removalDeadline = time.Time{}
	}
	if !state.isRemoving(now) || attributes.LinkCount == 0 {
		return false
	}
	if !reply.isForStat {
		attributes.LinkCount++
	}
	return true
}

// beginLinkRemoval precedes a request that removes or replaces name. end must follow it.
func (handler *handler) beginLinkRemoval(name client.Name) (end func()) {
	cache, inode := handler.cache, handler.names.GetInode(name)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	if node == nil || node.links.count <= 1 || posix.IsDirectory(node.mode) {
		return func() {}
	}
	node.links.removalCount++
	return func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		node.links.removalCount--
		node.links.removalDeadline = time.Now().Add(maxKernelTimeout)
	}
}

// prepareLinkCount precedes the reply to a GETATTR, whose link count a stat may return.
func (cache *kernelCache) prepareLinkCount(reply *reply, identity client.Inode, input *fuse.GetAttrIn, attributes *client.Attributes) {
	cache.mu.Lock()
	now := time.Now()
	node := cache.nodes.useNode(identity, now)
	isRemoving := node.links.isRemoving(now) && attributes.LinkCount > 0
	var names []client.Name
	if attributes.LinkCount == 0 || attributes.LinkCount < node.links.count && !attributes.IsDirectory() {
		names = slices.Clone(node.names)
	}
	cache.mu.Unlock()
	// A page drop waits for reads, and the supervisor needs replies that the kernel accepts.
	if reply.isForStat = !isForRead(input) && (!isRemoving && names == nil || !isSupervisorThread(input.Pid)); !reply.isForStat {
		return
	}
	// A read does not wait for this mount's own recalls, so the removed name may still have a timeout.
	cache.names.revokeEntries(names, true)
	if isRemoving {
		cache.attributes.discardReplies(identity)
	}
}

// discardReplies makes the kernel pass the attributes of the requests in progress to their callers without storing them.
func (cache *attributeCache) discardReplies(inode client.Inode) {
	cache.metrics.countNotification("attributes")
	_ = cache.kernel.InvalidateAttributes(cache.getNodeID(inode)) // Fails only if the kernel has no copy.
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	node.permissions.noteDiscard(node.lastUse)
	node.content.NoteDiscardedReply()
}
