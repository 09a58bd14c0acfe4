package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// sizeCache keeps the kernel's sizes of regular files within what their pages hold. [sizeOrder] makes its decisions.
type sizeCache struct {
	*cacheCore
}

// sizeState is a node's [sizeOrder], with the requests that wait for it. The cache's mutex guards it.
type sizeState struct {
	sizeOrder
	rollback rollbackDetector
	// raiseConfirmed is nil, or is closed when rollback.lowestSize has followed the raises.
	raiseConfirmed chan struct{}
	// changed is nil, or is closed when a count has decreased.
	changed chan struct{}
	// blockedFills holds the pages of the fills that wait for raises. Drops skip them.
	blockedFills []content.Range
	// fills holds the pages of all fills in progress.
	fills []content.Range
	// reloadSizes holds the sizes that the reloads in progress are to store.
	reloadSizes []uint64
	// reloadTarget is that of the latest one.
	reloadTarget supervisor.Target
	// paddedReaders holds the callers of the fills that needed a lowering, until they have read the size. It is replaced, never modified.
	paddedReaders []paddedReader
	// pendingExtensionTime is that of a truncation or allocation that has raised knownSize, although only its caller raises the kernel's size.
	// It is zero once a later notification has done so.
	pendingExtensionTime time.Time
	// isAllocating is set while a FALLOCATE waits to be admitted as an extension. Its caller holds the inode's lock.
	isAllocating bool
	// bufferingCount counts the WRITE and FALLOCATE requests that wait for the client, and so for no fill.
	bufferingCount int
	// erasure is the last one, until it is known to have finished.
	erasure *erasure
}

// paddedReader is the caller of a short fill. It keeps the page through a drop, and reads the size only when it next runs.
type paddedReader struct {
	threadID uint32
	deadline time.Time
}

// notePaddedReader precedes the end of a fill's lowering, when the raises that waited for it compete with its caller for a processor.
func (cache *sizeCache) notePaddedReader(node *node, threadID uint32) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	readers := append(slices.Clone(node.size.paddedReaders), paddedReader{threadID, now.Add(retentionTime)})
	node.size.paddedReaders = slices.DeleteFunc(readers, func(reader paddedReader) bool { return now.After(reader.deadline) })
}

// waitForPaddedReadersLocked follows the drop of their pages, which has woken them. It releases the mutex meanwhile.
func (cache *sizeCache) waitForPaddedReadersLocked(state *sizeState) {
	readers := state.paddedReaders
	if len(readers) == 0 {
		return
	}
	cache.mu.Unlock()
	for _, reader := range readers {
		first := cache.readScheduling(reader.threadID)
		if first.IsHidden {
			time.Sleep(invisibleThreadDelay)
		}
		cache.waitWhileRunnable(reader.threadID, first, func() bool { return time.Now().Before(reader.deadline) })
	}
	cache.mu.Lock()
	state.paddedReaders = slices.DeleteFunc(slices.Clone(state.paddedReaders), func(reader paddedReader) bool { return slices.Contains(readers, reader) })
}

// admitsRaise ignores the reloads during an allocation. The kernel discards new ones until its reply, and an older one may wait for a fill that needs them.
func (state *sizeState) admitsRaise() bool {
	return state.loweringCount == 0 || state.isAllocating && state.loweringCount == len(state.reloadSizes)
}

func (state *sizeState) wakeWaiters() {
	if state.changed != nil {
		close(state.changed)
		state.changed = nil
	}
}

// waitForSizeLocked releases the mutex until isReady reports true.
func (cache *sizeCache) waitForSizeLocked(state *sizeState, isReady func() bool) {
	for !isReady() {
		if state.changed == nil {
			state.changed = make(chan struct{})
		}
		changed := state.changed
		cache.mu.Unlock()
		<-changed
		cache.mu.Lock()
	}
}

// beginRaise returns when the kernel may get size. endRaise follows. A caller that holds page locks can wait
// neither for a lowering nor for a drop, so it must know that no padding is wrong.
func (cache *sizeCache) beginRaise(inode client.Inode, node *node, size uint64, holdsPageLocks bool) {
	state := &node.size
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.waitForSizeLocked(state, func() bool { return holdsPageLocks || state.admitsRaise() })
	cache.beginAdmittedRaiseLocked(inode, node, size, holdsPageLocks)
}

// beginAdmittedRaiseLocked is beginRaise without the wait for lowerings. Unless holdsPageLocks is set, it releases the mutex meanwhile.
func (cache *sizeCache) beginAdmittedRaiseLocked(inode client.Inode, node *node, size uint64, holdsPageLocks bool) {
	state := &node.size
	state.raiseCount++
	state.noteSize(size)
	if padded := state.getPaddedBytes(size); !holdsPageLocks && !padded.IsEmpty() {
		dropSequence := state.beginDrop()
		cache.mu.Unlock()
		cache.dropRange(inode, node, padded)
		cache.mu.Lock()
		state.endDrop(dropSequence)
	}
	if !holdsPageLocks {
		cache.waitForPaddedReadersLocked(state)
	}
}

// admitExtension precedes a reply whose caller then raises the size to the end of written.
func (handler *handler) admitExtension(file *openFile, written content.Range, holdsPageLocks bool) {
	cache := handler.cache
	cache.sizes.beginRaise(file.inode, file.node, written.End, holdsPageLocks)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.node.size.noteExtension(&handler.reply, written)
	file.node.size.endRaise()
}

// admitAllocation is admitExtension for a FALLOCATE. The kernel ignores lowerings until its reply, so they yield to it.
func (handler *handler) admitAllocation(file *openFile, allocated content.Range) {
	setAllocating := func(isAllocating bool) {
		handler.cache.mu.Lock()
		defer handler.cache.mu.Unlock()
		file.node.size.isAllocating = isAllocating
		file.node.size.wakeWaiters()
	}
	setAllocating(true)
	defer setAllocating(false)
	handler.admitExtension(file, allocated, false)
}

func (state *sizeState) endRaise() {
	state.raiseCount--
	state.wakeWaiters()
}

// noteLockHolder is called for a request whose caller holds the inode's lock, which the previous holder has therefore released.
func (cache *sizeCache) noteLockHolder(inode client.Inode) {
	cache.mu.Lock()
	state := &cache.nodes.useNode(inode, time.Now()).size
	previous := state.erasure
	state.extension = nil
	cache.mu.Unlock()
	if previous != nil {
		cache.finishErasure(previous)
	}
}

// trackBuffering returns the function that ends a change's wait for the client.
func (cache *sizeCache) trackBuffering(node *node) (finish func()) {
	addCount := func(change int) {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		node.size.bufferingCount += change
	}
	addCount(1)
	return func() { addCount(-1) }
}

// trackFill returns the function that ends the fill of pages.
func (cache *sizeCache) trackFill(node *node, pages content.Range) (finish func()) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.size.fills = append(node.size.fills, pages)
	node.pages.mapping.announceWaiterLocked()
	return func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		node.size.fills = removeOne(node.size.fills, pages)
	}
}

// removeOne removes the first of values that equals removed.
func removeOne[Value comparable](values []Value, removed Value) []Value {
	index := slices.Index(values, removed)
	return slices.Delete(values, index, index+1)
}

// raiseSize makes the kernel's size at least size, which the file had at some time after fetchTime, if the file is
// open. The kernel may discard the reply with that size, and lseek, sendfile and mappings do not ask again.
func (cache *sizeCache) raiseSize(inode client.Inode, size uint64, fetchTime time.Time, holdsPageLocks bool) {
	cache.mu.Lock()
	node := cache.nodes.active[inode]
	isNeeded := node != nil && len(node.pages.files) > 0 && node.pages.knownSize < size
	cache.mu.Unlock()
	if isNeeded {
		cache.notifySize(inode, node, size, fetchTime, holdsPageLocks)
	}
}

// notifySize is raiseSize for any file.
func (cache *sizeCache) notifySize(inode client.Inode, node *node, size uint64, fetchTime time.Time, holdsPageLocks bool) {
	cache.beginRaise(inode, node, size, holdsPageLocks)
	_ = cache.finishRaise(inode, node, size, fetchTime) // Fails only if the inode or the connection is gone.
}

// finishRaise follows beginRaise, and sends the notification.
func (cache *sizeCache) finishRaise(inode client.Inode, node *node, size uint64, fetchTime time.Time) error {
	defer func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		node.size.endRaise()
	}()
	node.resizes.RLock()
	defer node.resizes.RUnlock()
	if node.truncationTime.After(fetchTime) {
		return nil
	}
	cache.metrics.countNotification("size")
	err := cache.kernel.RaiseSize(cache.getNodeID(inode), size)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.permissions.noteDiscard(time.Now())
	if err == nil {
		node.pages.knownSize = max(node.pages.knownSize, size)
		node.size.rollback.raiseTime = time.Now()
		if fetchTime.After(node.size.pendingExtensionTime) {
			node.size.pendingExtensionTime = time.Time{}
		}
		cache.confirmRaiseLocked(inode, node)
	}
	return err
}

// raiseSizeInBlockedFill is raiseSize for a caller in blockedFills. It reports false, and raises nothing, during
// a reload, which can wait for the caller's pages and would then erase those beyond its size.
func (cache *sizeCache) raiseSizeInBlockedFill(inode client.Inode, node *node, size uint64, fetchTime time.Time) (isRaised bool, _ error) {
	state := &node.size
	cache.mu.Lock()
	cache.waitForSizeLocked(state, func() bool { return state.loweringCount == 0 || len(state.reloadSizes) > 0 })
	if isRaised = len(state.reloadSizes) == 0; !isRaised || node.pages.knownSize >= size {
		cache.mu.Unlock()
		return isRaised, nil
	}
	cache.beginAdmittedRaiseLocked(inode, node, size, false)
	cache.mu.Unlock()
	err := cache.finishRaise(inode, node, size, fetchTime)
	return err == nil, err
}
