package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
)

// sizeState is a node's [sizeOrder], with the requests that wait for it. The cache's mutex guards it.
type sizeState struct {
	sizeOrder
	// changed is nil, or is closed when a count has decreased.
	changed chan struct{}
	// blockedFills holds the pages of the fills that wait for raises. Drops skip them.
	blockedFills []byteRange
	// fills holds the pages of all fills in progress.
	fills []byteRange
	// reloadSizes holds the sizes that the reloads in progress are to store.
	reloadSizes []uint64
}

func (state *sizeState) wakeWaiters() {
	if state.changed != nil {
		close(state.changed)
		state.changed = nil
	}
}

// waitForSizeLocked releases the mutex until isReady reports true.
func (cache *kernelCache) waitForSizeLocked(state *sizeState, isReady func() bool) {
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
func (cache *kernelCache) beginRaise(inode client.Inode, node *node, size uint64, holdsPageLocks bool) {
	state := &node.size
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.waitForSizeLocked(state, func() bool { return holdsPageLocks || state.loweringCount == 0 })
	state.raiseCount++
	state.noteSize(size)
	if padded := state.getPaddedBytes(size); !holdsPageLocks && !padded.isEmpty() {
		dropSequence := state.beginDrop()
		cache.mu.Unlock()
		cache.dropRange(inode, node, padded)
		cache.mu.Lock()
		state.endDrop(dropSequence)
	}
}

// admitExtension precedes a reply whose caller then raises the size to the end of written.
func (handler *handler) admitExtension(file *openFile, written byteRange, holdsPageLocks bool) {
	cache := handler.cache
	cache.beginRaise(file.inode, file.node, written.end, holdsPageLocks)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.node.size.noteExtension(&handler.reply, written, time.Now())
	file.node.size.endRaise()
}

func (state *sizeState) endRaise() {
	state.raiseCount--
	state.wakeWaiters()
}

// noteLockHolder is called for a request whose caller holds the inode's lock, which the previous holder has therefore released.
func (cache *kernelCache) noteLockHolder(inode client.Inode) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.useNodeLocked(inode, time.Now()).size.extension = nil
}

// trackFill returns the function that ends the fill of pages.
func (cache *kernelCache) trackFill(node *node, pages byteRange) (finish func()) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.size.fills = append(node.size.fills, pages)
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
