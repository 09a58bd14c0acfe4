package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/process/wait"
)

// linkState keeps the kernel from counting the removal of a hard link twice.
//
// fuse_entry_unlinked decrements the stored link count after the reply to the removal. If another reply has stored
// the new count before, it can reach 0, and vfs_link then fails with ENOENT. A count that is too high only costs a request.
//
// It also reaches 0 if the kernel has discarded the replies with another mount's new link. reloadLinkCount then corrects it.
type linkState struct {
	// count is from the last attributes seen.
	count uint32
	// minCount is the lowest count that the kernel may have stored.
	minCount uint32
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
	if state.count == 0 || attributes.LinkCount < state.minCount {
		state.minCount = attributes.LinkCount
	}
	state.count = attributes.LinkCount
	if reply.opcode == fusedev.OpcodeLink || reply.opcode == fusedev.OpcodeSetAttr {
		// These hold the inode's lock, as a removal does, and the kernel never discards them.
		state.removalDeadline, state.minCount = time.Time{}, attributes.LinkCount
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
		if node.links.minCount > 1 {
			node.links.minCount--
			return
		}
		done := make(chan struct{})
		handler.linkCountReloads.Store(done, nil)
		go handler.reloadLinkCount(inode, done)
	}
}

// reloadLinkCount follows a removal that may leave the kernel with a link count of 0 for inode. It closes done when it returns.
func (fileSystem *fileSystem) reloadLinkCount(inode client.Inode, done chan struct{}) {
	defer close(done)
	defer fileSystem.linkCountReloads.Delete(done)
	cache := fileSystem.cache
	target := supervisor.Target{NodeID: cache.getNodeID(inode), Path: fileSystem.getPath(inode)}
	// The removal holds the lock until after its decrement. Both calls fail if the kernel has forgotten the node, and with it the count.
	if cache.kernel.WaitForInodeLock(target) == nil {
		cache.reloadCount.Add(1)
		defer cache.reloadCount.Add(-1)
		_ = cache.kernel.ReloadPermissions(target)
	}
}

// waitForLinkCounts precedes the reply that a name is absent, which is the last before vfs_link tests the link count of its source.
func (handler *handler) waitForLinkCounts(threadID uint32) {
	deadline := time.Now().Add(maxLinkCountReloadTime)
	handler.linkCountReloads.Range(func(key, _ any) bool {
		done, _ := key.(chan struct{})
		return handler.caller.GetSystemCall().MayBeLink() && !isSupervisorThread(threadID) && wait.UntilClosed(done, time.Until(deadline))
	})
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
