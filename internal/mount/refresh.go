package mount

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

// refreshPages returns when open files cannot read pages older than attributes, or stop at an older size.
// It must precede a reply that raises the kernel's size, or readers would see
// the zeros that pad the old last page. It may replace attributes by later ones.
func (handler *handler) refreshPages(inode client.Inode, attributes *client.Attributes, fetchTime time.Time) error {
	// After these replies the caller sets the size itself.
	if opcode := handler.reply.opcode; opcode != fusedev.OpcodeWrite && opcode != fusedev.OpcodeSetAttr && opcode != fusedev.OpcodeLink {
		if err := handler.lowerSizeForWriters(inode, attributes); err != nil {
			return err
		}
	}
	if handler.reply.opcode == fusedev.OpcodeGetAttr && handler.options.AllowsHiddenCallers && !isSupervisorThread(handler.reply.threadID) {
		defer handler.cache.sizes.waitForConfirmedRaise(inode, replyProcessingTimeout)
	}
	return handler.refreshPagesFor(&handler.reply, inode, attributes, fetchTime)
}

// refreshPagesFor is refreshPages for attributes that were current during the request of reply.
func (handler *handler) refreshPagesFor(reply *reply, inode client.Inode, attributes *client.Attributes, fetchTime time.Time) error {
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		if err := handler.checkReadable(inode); err != nil {
			return err
		}
	}
	if dropped := handler.cache.pages.beginRefresh(reply, inode, attributes); dropped != nil {
		select {
		case <-dropped:
		case <-handler.ctx.Done():
			return syscall.EINTR
		}
	}
	handler.cache.sizes.raiseSize(inode, attributes.Size, fetchTime, false)
	return nil
}

// refreshAfterOpen raises the size for a new reader. The other readers must first lose the page at the old end of the file.
func (handler *handler) refreshAfterOpen(file *openFile, size uint64) {
	if !file.node.content.MayBeBelow(size) {
		return
	}
	if dropped := file.node.content.GetDrop(); dropped != nil {
		<-dropped
	}
	handler.cache.sizes.raiseSize(file.inode, size, handler.reply.fetchTime, false)
}

// refreshFile is refreshPages with the current attributes, which it returns.
func (handler *handler) refreshFile(inode client.Inode) (client.Attributes, error) {
	fetchTime := time.Now()
	attributes, err := handler.getAttributes(handler.ctx, inode)
	if err == nil {
		err = handler.refreshPages(inode, &attributes, fetchTime)
	}
	return attributes, err
}

// refreshAfterAppend determines the size after an append if the mount has readers that go through the page cache.
// That commits the append.
//
// After the reply the kernel raises its cached size to kernelEnd. If other
// mounts append too, that lies inside a record, so the size must be beyond it first.
// After another mount's truncation it lies beyond the end of the file; see [content.Inode].
// An error here is left to the next fsync or close, since the append may still commit.
func (handler *handler) refreshAfterAppend(file *openFile, kernelEnd uint64) {
	if !file.node.content.NoteAppend() {
		file.node.content.NoteAppendEnd(kernelEnd, kernelEnd)
		return
	}
	fetchTime := time.Now()
	attributes, err := handler.inodes.GetAttributes(handler.ctx, handler.aliases.GetInode(file.inode))
	if err != nil {
		return
	}
	file.node.content.NoteAppendEnd(kernelEnd, attributes.Size)
	_ = handler.refreshPages(file.inode, &attributes, fetchTime)
}

// raiseBeyondExcess keeps a fill that ends at end from being cut inside a record, at the end of an append that the file has since outgrown.
func (handler *handler) raiseBeyondExcess(file *openFile, end uint64) error {
	excessEnds, mayBeCut := file.node.content.GetExcessEnds(end)
	if !mayBeCut {
		return nil
	}
	fetchTime := time.Now()
	attributes, err := handler.inodes.GetRecentAttributes(handler.ctx, handler.aliases.GetInode(file.inode))
	if err != nil || !file.node.content.BeginRaiseBeyondExcess(excessEnds, attributes.Size) {
		return err
	}
	return handler.cache.sizes.finishRaise(file.inode, file.node, attributes.Size, fetchTime)
}

// refreshBeforeFill raises a size that is marked as stale when a READ shows that it limits a reader.
// It cannot wait for a drop, which the READ itself blocks. So a size is marked as stale only while the
// file has no pages, and the other READ requests fill none until it has been raised.
func (handler *handler) refreshBeforeFill(file *openFile) error {
	handler.cache.pages.addCachedReader(file)
	if _, isSizeStale := file.node.content.GetUncheckedAppends(); !isSizeStale {
		return nil
	}
	file.node.sizeCheck.Lock()
	defer file.node.sizeCheck.Unlock()
	sequence, isSizeStale := file.node.content.GetUncheckedAppends()
	if !isSizeStale {
		return nil
	}
	fetchTime := time.Now()
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err != nil {
		return err
	}
	if handler.cache.pages.beginRefresh(&handler.reply, file.inode, &attributes) == nil {
		handler.cache.sizes.raiseSize(file.inode, attributes.Size, fetchTime, true)
	}
	file.node.content.NoteCheckedAppends(sequence)
	return nil
}

// lockRefreshes orders the calls of refreshAfterLock.
type lockRefreshes struct {
	// mu is held during a refresh.
	mu           sync.Mutex
	startedCount atomic.Uint64
}

// refreshAfterLock makes reads see what earlier holders wrote, in any open file, since a lock often guards another one.
// The kernel refreshes nothing when it gets a lock. If the attributes cannot be fetched, the pages are dropped,
// and the next read reports the error.
//
// One refresh runs at a time, and serves every lock that was granted before it began.
// A refresh that needs several round trips pins the leases that it takes. They would otherwise evict each other, and every lock would repeat it.
func (handler *handler) refreshAfterLock() {
	refreshes := &handler.lockRefreshes
	startedCount := refreshes.startedCount.Load()
	refreshes.mu.Lock()
	defer refreshes.mu.Unlock()
	if !refreshes.startedCount.CompareAndSwap(startedCount, startedCount+1) {
		return
	}
	// The lock is held, so a signal must not end this. It ends with the session at the latest.
	handler.ctx = context.WithoutCancel(handler.ctx)
	refresh := func(inode client.Inode) {
		if attributes, err := handler.refreshFile(inode); err != nil {
			<-handler.cache.pages.discardPages(inode)
		} else {
			handler.cache.sizes.waitForConfirmedRaise(inode, maxWatchTime)
			handler.cache.pages.noteRefresh(&handler.reply, inode, &attributes)
		}
	}
	inodes := handler.cache.pages.getUnleasedFiles()
	if len(inodes) == 1 {
		refresh(inodes[0])
		return
	}
	var group errgroup.Group
	group.SetLimit(maxParallelRenewals)
	for _, inode := range inodes {
		group.Go(func() error {
			if len(inodes) > maxParallelRenewals {
				handler.pinWriteOnlyFile(handler.ctx, inode)
			}
			refresh(inode)
			return nil
		})
	}
	_ = group.Wait()
}

// getUnleasedFiles returns the open files that a lock must refresh. Logs that are also open
// for appending are included although that commits them: sendfile at the old end would send no request.
func (cache *pageCache) getUnleasedFiles() []client.Inode {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.Collect(maps.Keys(cache.unleasedFiles))
}

// noteRefresh follows refreshPages.
func (cache *pageCache) noteRefresh(reply *reply, inode client.Inode, attributes *client.Attributes) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.recalls.willRecall(reply, inode, attributes) {
		delete(cache.unleasedFiles, inode)
	}
}

// addCachedReader notes that file fills pages, as sendfile and mappings do even with direct I/O.
func (cache *pageCache) addCachedReader(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if file.isDirect {
		file.isDirect = false
		file.node.content.AddCachedReader()
	}
}

// isOpen reports whether inode is open in any mode.
func (cache *pageCache) isOpen(inode client.Inode) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	return node != nil && len(node.files) > 0
}
