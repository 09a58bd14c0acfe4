package mount

import (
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

// pageCache keeps the kernel's pages of regular files current. [pageState] makes its decisions.
type pageCache struct {
	*cacheCore
	// unleasedFiles holds the inodes that are open other than only for appending, and whose pages or size may be outdated.
	unleasedFiles map[client.Inode]struct{}
	// unwatchedFiles holds the inodes that are open for reading, and whose next change may recall nothing.
	unwatchedFiles map[client.Inode]struct{}
}

type pageDrop struct {
	inode   client.Inode
	node    *node
	dropped <-chan struct{}
}

// observeVersionLocked notes attributes that were current during the request of reply, and starts to drop older pages of an open file.
func (cache *pageCache) observeVersionLocked(reply *reply, inode client.Inode, node *node, attributes *client.Attributes) {
	// A drop of many dirty pages would exceed their deadline.
	isCurrent := node.pages.mapping.lease.coversAllPagesLocked()
	needsDrop := node.pages.observeVersion(attributes, isCurrent)
	if now := time.Now(); node.pages.readerCount > 0 && node.pages.hasPages && node.pages.deadline.Before(now) {
		// The supervisor is dropping the pages.
		node.permissions.noteDiscard(now)
	}
	// The drop comes first, because the new deadline does not cover the older pages.
	if needsDrop {
		cache.startDropLocked(inode, node)
	}
	deadline := attributes.ValidUntil
	if deadline.IsZero() {
		deadline = reply.startTime.Add(volume.LeaseTerm)
	}
	// The request may have begun before a suspend.
	deadline = suspend.AdjustDeadline(deadline, volume.LeaseTerm, time.Now())
	if deadline = deadline.Add(-replySlack); deadline.After(node.pages.deadline) && !cache.recalls.isStopped {
		if isCurrent {
			node.pages.dropDeadline = deadline
		}
		cache.setPageDeadlineLocked(node, deadline)
	}
}

// setPageDeadlineLocked also publishes the deadline to the supervisor.
func (cache *pageCache) setPageDeadlineLocked(node *node, deadline time.Time) {
	node.pages.deadline = deadline
	for _, file := range node.pages.files {
		cache.publishDeadlineLocked(node, file)
	}
}

func (cache *pageCache) publishDeadlineLocked(node *node, file *openFile) {
	if pages := &node.pages; !file.isReadable() || !pages.hasPages && pages.dropped == nil {
		file.slot.ClearPageDeadline()
	} else {
		cache.table.SetPageDeadline(file.slot, pages.getDeadline())
	}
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
	if !node.pages.hasKnownSize || attributes.Size < node.pages.knownSize {
		node.pages.knownSize, node.pages.hasKnownSize = attributes.Size, true
	}
	return node.pages.dropped
}

func (cache *pageCache) startDropLocked(inode client.Inode, node *node) {
	if node.pages.dropped == nil {
		node.pages.dropDeadline = node.pages.deadline
	}
	dropped := make(chan struct{})
	node.pages.dropped = dropped
	node.pages.hasPages, node.pages.isWritten = false, false
	dropSequence := node.size.beginDrop()
	go func() {
		defer close(dropped)
		cache.metrics.countNotification("pages")
		err := cache.runDrop(node, func() error { return cache.kernel.DropPages(cache.getNodeID(inode)) })
		cache.mu.Lock()
		defer cache.mu.Unlock()
		node.size.endDrop(dropSequence)
		node.permissions.noteDiscard(time.Now())
		if !isNotified(err) {
			node.pages.isTracked = false
		}
		if node.pages.dropped == dropped {
			node.pages.dropped = nil
			cache.setPageDeadlineLocked(node, node.pages.deadline)
		}
	}()
}

// discardPages starts to drop pages that may hold writes that were lost. The result is closed when they are gone.
func (cache *pageCache) discardPages(inode client.Inode) <-chan struct{} {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	node.size.noteLostAppends()
	cache.startDropLocked(inode, node)
	return node.pages.dropped
}

// recallPagesLocked starts to drop the pages of the open files among inodes, which another mount changes.
func (cache *pageCache) recallPagesLocked(inodes []client.Inode, isDiverged bool) []pageDrop {
	var drops []pageDrop
	now := time.Now()
	for _, inode := range inodes {
		node := cache.nodes.active[inode]
		// Under a mapping's write lease no other mount has changed the content, and a drop would detach pinned pages.
		if node == nil || !isDiverged && node.pages.mapping.lease.coversAllPagesLocked() {
			continue
		}
		node.pages.recallTime, node.lastUse = now, now
		if node.pages.readerCount > 0 && node.pages.hasPages {
			cache.startDropLocked(inode, node)
		}
		if node.pages.dropped != nil {
			drops = append(drops, pageDrop{inode, node, node.pages.dropped})
		}
	}
	return drops
}

// waitForRecalledPages waits for a drop unless a request blocks it, which may wait for the writer that waits for this recall.
// The drop then completes later, and the next refresh waits for it. Fills keep only their own pages, and read again.
func (cache *pageCache) waitForRecalledPages(drop pageDrop, deadline time.Time) {
	for skipsFills := false; !wait.UntilClosed(drop.dropped, blockedNotificationTimeout) && time.Now().Before(deadline); {
		cache.mu.Lock()
		hasFills := len(drop.node.size.fills) > 0
		isBlocked := drop.node.pages.cachedWriteCount > 0 || drop.node.size.loweringCount > 0 && !hasFills
		isDropping := drop.node.pages.dropped != nil
		cache.mu.Unlock()
		if isBlocked || hasFills && !isDropping {
			return
		}
		if hasFills && !skipsFills {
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
	pages := &node.pages
	cache.observeVersionLocked(reply, file.inode, node, attributes)

	// A drop would detach the pages that a direct read has pinned as its buffer.
	keepsMappedPages := file.flags&syscall.O_TRUNC == 0 && pages.isCurrentUnderLeaseLocked()
	var flags uint32
	switch {
	case !file.isReadable() || pages.isReusable() || keepsMappedPages:
		flags = fuse.FOPEN_KEEP_CACHE
	case pages.readerCount == 0:
		// The kernel drops the pages before open returns. Until that is confirmed, other opens must do so too.
		pages.isTracked, pages.hasPages, pages.isWritten = false, false, false
		node.size.padding = padding{}
	case pages.hasPages && pages.isWritten:
		cache.startDropLocked(file.inode, node)
	}
	file.isDropUnconfirmed, file.isCreator = flags == 0, isCreated
	if cache.isMappable(file) && !keepsMappedPages {
		// Pages that were filled without the write lease must not become dirty.
		flags = 0
	}

	if cache.usesDirectIOLocked(file, pages, attributes) {
		flags |= fuse.FOPEN_DIRECT_IO
		file.isDirect = true
	}
	if file.usesKernelSize() && !cache.recalls.willRecall(reply, file.inode, attributes) {
		cache.unleasedFiles[file.inode] = struct{}{}
	}
	if file.isReadable() && cache.recalls.willRecall(reply, file.inode, attributes) {
		pages.isWatchStarted = true
	} else if file.isReadable() && !pages.isWatchStarted {
		cache.unwatchedFiles[file.inode] = struct{}{}
	}
	cache.addFileLocked(node, file)
	if cache.isMappable(file) {
		pages.mapping.noteMapperLocked(reply.threadID)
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
	if len(node.pages.files) == 0 {
		node.size.noteSize(unknownSize)
		node.size.erasure = newInheritedErasure(cache.getNodeID(file.inode), node)
		cache.startDropLocked(file.inode, node)
	}
	if file.usesKernelSize() {
		cache.unleasedFiles[file.inode] = struct{}{}
	}
	if file.isReadable() {
		cache.unwatchedFiles[file.inode] = struct{}{}
	}
	cache.addFileLocked(node, file)
}

func (cache *pageCache) addFileLocked(node *node, file *openFile) {
	if len(node.pages.files) == 0 {
		node.size.rollback.lowestSize = node.pages.knownSize
	}
	file.node, file.nodeIndex = node, len(node.pages.files)
	node.pages.files = append(node.pages.files, file)
	cache.countFileLocked(file, 1)
	node.pages.hasKnownSize = true
	cache.publishDeadlineLocked(node, file)
}

func (cache *pageCache) countFileLocked(file *openFile, change int) {
	pages := &file.node.pages
	if cache.isMappable(file) {
		pages.mapping.fileCount += change
		pages.mapping.endUnusedLeaseLocked()
	}
	if file.isReadable() {
		pages.readerCount += change
	}
	if file.isReadable() && !file.isDirect {
		pages.cachedReaderCount += change
	}
	if file.isWritable() {
		pages.writerCount += change
	}
	if file.usesKernelSize() {
		pages.sizeUserCount += change
	}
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
	pages := &file.node.pages
	last := len(pages.files) - 1
	pages.files[file.nodeIndex] = pages.files[last]
	pages.files[file.nodeIndex].nodeIndex = file.nodeIndex
	pages.files = slices.Delete(pages.files, last, last+1)
	if cache.countFileLocked(file, -1); pages.sizeUserCount == 0 {
		delete(cache.unleasedFiles, file.inode)
	}
	if pages.readerCount == 0 {
		pages.isWatchStarted = false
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
		file.isDropUnconfirmed, file.node.pages.isTracked = false, true
	}
}

// beginWrite is called before a WRITE.
func (cache *pageCache) beginWrite(file *openFile, fillsPages bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.confirmOpenLocked()
	pages := &file.node.pages
	if fillsPages {
		pages.cachedWriteCount++
		cache.addPagesLocked(file.node, pages.latestVersion)
	}
	pages.isWritten = pages.hasPages
}

// addPagesLocked notes that pages are filled with data of version or a later one.
func (cache *pageCache) addPagesLocked(node *node, version uint64) {
	if node.pages.hasPages {
		node.pages.oldestVersion = min(node.pages.oldestVersion, version)
		return
	}
	node.pages.hasPages, node.pages.oldestVersion = true, version
	cache.setPageDeadlineLocked(node, node.pages.deadline)
}

func (cache *pageCache) hasUnsavedWrites(inode client.Inode) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	return node != nil && slices.ContainsFunc(node.pages.files, func(file *openFile) bool { return file.slot.IsDirty.Load() })
}

// getExpiringFiles returns the open files that have pages with a deadline before limit.
func (cache *pageCache) getExpiringFiles(limit time.Time) []client.Inode {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	var inodes []client.Inode
	for inode, node := range cache.nodes.active {
		if node.pages.readerCount > 0 && node.pages.hasPages && node.pages.deadline.Before(limit) {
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
	if node := cache.nodes.active[inode]; node != nil && slices.ContainsFunc(node.pages.files, func(file *openFile) bool { return file.flags&executeFlag != 0 }) {
		return syscall.ETXTBSY
	}
	return nil
}
