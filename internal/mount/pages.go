package mount

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// pageCache keeps the kernel's pages of regular files current. [content.Inode] makes its decisions.
type pageCache struct {
	*cacheCore
	// unleasedFiles holds the inodes that are open other than only for appending, and whose pages or size may be outdated.
	unleasedFiles map[client.Inode]struct{}
	// unwatchedFiles holds the inodes that are open for reading, and whose next change may recall nothing.
	unwatchedFiles map[client.Inode]struct{}
	// unpinnedFiles holds the time of the open for the inodes that are open for reading under a lease that can be evicted.
	unpinnedFiles map[client.Inode]time.Time
}

type pageDrop struct {
	inode   client.Inode
	node    *node
	dropped <-chan struct{}
}

// observeVersionLocked notes attributes that were current during the request of reply, and starts to drop older pages of an open file.
func (cache *pageCache) observeVersionLocked(reply *reply, inode client.Inode, node *node, attributes *client.Attributes) {
	var deadline time.Time
	if !cache.recalls.isStopped {
		if deadline = attributes.ValidUntil; deadline.IsZero() {
			deadline = reply.startTime.Add(volume.LeaseTerm)
		}
		// The request may have begun before a suspend.
		deadline = suspend.AdjustDeadline(deadline, volume.LeaseTerm, time.Now()).Add(-replyProcessingTimeout - cache.table.GetExpiryDuration())
	}
	cache.performLocked(inode, node, node.content.ConfirmVersion(attributes.ContentVersion, deadline))
}

// beginRefresh notes current attributes of a regular file and starts to drop
// older pages if it is open. It returns the drop in progress, or nil.
func (cache *pageCache) beginRefresh(reply *reply, inode client.Inode, attributes *client.Attributes) <-chan struct{} {
	if attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	cache.observeVersionLocked(reply, inode, node, attributes)
	node.content.ObserveSize(attributes.Size)
	return node.content.GetDrop()
}

// discardPages starts to drop pages that may hold writes that were lost. The result is closed when they are gone.
func (cache *pageCache) discardPages(inode client.Inode) <-chan struct{} {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	cache.performLocked(inode, node, node.content.DiscardPages())
	return node.content.GetDrop()
}

// recallPagesLocked starts to drop the pages of the open files among inodes, which another mount changes.
func (cache *pageCache) recallPagesLocked(inodes []client.Inode, isDiverged bool) []pageDrop {
	var drops []pageDrop
	for _, inode := range inodes {
		node := cache.nodes.active[inode]
		if node == nil {
			continue
		}
		node.hasLostWrites = node.hasLostWrites || isDiverged
		actions, isAffected := node.content.Recall(isDiverged)
		if !isAffected {
			continue
		}
		node.lastUse = time.Now()
		cache.performLocked(inode, node, actions)
		if dropped := node.content.GetDrop(); dropped != nil {
			drops = append(drops, pageDrop{inode, node, dropped})
		}
	}
	return drops
}

// waitForRecalledPages waits for a drop unless a request blocks it, which may wait for the writer that waits for this recall.
// The drop then completes later, and the next refresh waits for it. Fills keep only their own pages, and read again.
// A slow drop is no reason to acknowledge a recall, so for one of those ctx lasts as long as the lease.
func (cache *pageCache) waitForRecalledPages(ctx context.Context, drop pageDrop) {
	for skipsFills := false; !wait.UntilClosed(drop.dropped, blockedNotificationTimeout) && ctx.Err() == nil; {
		status := drop.node.content.GetDropStatus()
		if status.IsBlocked || status.HasFills && !status.IsDropping {
			return
		}
		if status.HasFills && !skipsFills {
			dropped := make(chan struct{})
			go func() {
				defer close(dropped)
				cache.dropUnlockedPages(drop.inode, drop.node, content.WholeFile, true)
			}()
			drop.dropped, skipsFills = dropped, true
		}
	}
}

// openFile registers file and returns the flags of its reply. It decides whether the kernel keeps its pages.
func (cache *pageCache) openFile(reply *reply, file *openFile, attributes *client.Attributes, isCreated bool) uint32 {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(file.inode, time.Now())
	node.mode = attributes.Mode
	cache.observeVersionLocked(reply, file.inode, node, attributes)
	decision, actions := node.content.PrepareOpen(content.Opening{
		IsReadable: file.isReadable(), IsTruncating: file.flags&syscall.O_TRUNC != 0, IsMappable: cache.isMappable(file),
	})
	cache.performLocked(file.inode, node, actions)
	file.isDropUnconfirmed, file.isCreator = decision.NeedsConfirmation, isCreated
	var flags uint32
	if decision.KeepsPages {
		flags = fuse.FOPEN_KEEP_CACHE
	}
	if cache.usesDirectIOLocked(file, node, attributes) {
		flags |= fuse.FOPEN_DIRECT_IO
		file.isDirect = true
	}
	if file.usesKernelSize() && !cache.recalls.willRecall(reply, file.inode, attributes) {
		cache.unleasedFiles[file.inode] = struct{}{}
	}
	if file.isReadable() && cache.recalls.willRecall(reply, file.inode, attributes) {
		if !node.isWatchStarted {
			cache.unpinnedFiles[file.inode] = time.Now()
		}
		node.isWatchStarted, node.hasFirstWatch = true, true
	} else if file.isReadable() && !node.isWatchStarted {
		cache.unwatchedFiles[file.inode] = struct{}{}
	}
	cache.addFileLocked(node, file)
	if cache.isMappable(file) {
		node.mapping.noteMapperLocked(reply.threadID)
	}
	return flags
}

// isMappable reports whether file allows a shared writable mapping.
func (cache *pageCache) isMappable(file *openFile) bool {
	return file.isReadable() && file.isWritable() && (!file.isAppender() || cache.canMapDirectFiles())
}

// adoptFile registers a file that a previous daemon opened, and drops its pages.
func (cache *pageCache) adoptFile(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if file.isReleased {
		return
	}
	node := cache.nodes.useNode(file.inode, time.Now())
	node.hasLostWrites = node.hasLostWrites || file.isLost
	cache.performLocked(file.inode, node, node.content.PrepareAdoption())
	if file.usesKernelSize() {
		cache.unleasedFiles[file.inode] = struct{}{}
	}
	if file.isReadable() {
		cache.unwatchedFiles[file.inode] = struct{}{}
	}
	cache.addFileLocked(node, file)
}

func (cache *pageCache) addFileLocked(node *node, file *openFile) {
	file.node, file.nodeIndex = node, len(node.files)
	node.files = append(node.files, file)
	node.content.AddFile(file.getAccessLocked())
	cache.countMappableFileLocked(file, 1)
	cache.publishDeadlineLocked(node, file)
}

func (cache *pageCache) countMappableFileLocked(file *openFile, change int) {
	if mapping := &file.node.mapping; cache.isMappable(file) {
		mapping.fileCount += change
		mapping.endUnusedLeaseLocked()
	}
}

func (file *openFile) getAccessLocked() content.Access {
	return content.Access{IsReadable: file.isReadable(), IsWritable: file.isWritable(), UsesKernelSize: file.usesKernelSize(), IsDirect: file.isDirect}
}

// usesKernelSize reports whether the kernel's size can limit a read of file, or become the offset of a write, without a request.
func (file *openFile) usesKernelSize() bool { return file.isReadable() || !file.isAppender() }

func (cache *pageCache) closeFile(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.isReleased = true
	if file.node == nil {
		return
	}
	node, last := file.node, len(file.node.files)-1
	node.files[file.nodeIndex] = node.files[last]
	node.files[file.nodeIndex].nodeIndex = file.nodeIndex
	node.files = slices.Delete(node.files, last, last+1)
	remaining := node.content.RemoveFile(file.getAccessLocked())
	cache.countMappableFileLocked(file, -1)
	if remaining.SizeUsers == 0 {
		delete(cache.unleasedFiles, file.inode)
		node.writerPin.Release()
		node.writerPin = nil
	}
	if remaining.Readers == 0 {
		node.pin.Release()
		node.isWatchStarted, node.hasFirstWatch, node.pin = false, false, nil
		delete(cache.unpinnedFiles, file.inode)
		delete(cache.unwatchedFiles, file.inode)
	}
	file.node.lastUse = time.Now()
}

// confirmOpen is called for a request on file, which proves that its open has returned.
func (cache *pageCache) confirmOpen(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.confirmOpenLocked()
}

// noteSave is called after a successful close or fsync of file.
func (cache *pageCache) noteSave(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if file.isCreator {
		file.node.saveTime = time.Now()
	}
}

func (file *openFile) confirmOpenLocked() {
	if file.isDropUnconfirmed {
		file.isDropUnconfirmed = false
		file.node.content.ConfirmOpen()
	}
}

// listOpenFiles returns a copy. Its files can be released at any time.
func (cache *pageCache) listOpenFiles(inode client.Inode) []*openFile {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil {
		return slices.Clone(node.files)
	}
	return nil
}

func (cache *pageCache) hasUnsavedWrites(inode client.Inode) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	return node != nil && slices.ContainsFunc(node.files, func(file *openFile) bool { return file.slot.IsDirty.Load() })
}

// getExpiringFiles returns the open files that have pages with a deadline before limit.
func (cache *pageCache) getExpiringFiles(limit time.Time) []client.Inode {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	var inodes []client.Inode
	for inode, node := range cache.nodes.active {
		if node.content.ExpiresBefore(limit) {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}

// executeFlag is __FMODE_EXEC, which the kernel adds to the open flags of a program that it runs.
const executeFlag = 0x20

// checkNotExecuting precedes the truncation for O_RDONLY | O_TRUNC, which the kernel checks only after the OPEN request.
func (cache *pageCache) checkNotExecuting(inode client.Inode) error {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil && slices.ContainsFunc(node.files, func(file *openFile) bool { return file.flags&executeFlag != 0 }) {
		return syscall.ETXTBSY
	}
	return nil
}
