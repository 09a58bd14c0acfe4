package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

// dropRange has the kernel write back and drop the pages that bytes touches. It skips those that wait
// for a lease or a raise: they are locked, and get their content later.
func (cache *cacheCore) dropRange(inode client.Inode, node *node, bytes byteRange) {
	cache.dropUnlockedPages(inode, node, bytes, false)
}

// dropUnlockedPages is dropRange. With skipsFills it skips the pages of every fill in progress.
func (cache *cacheCore) dropUnlockedPages(inode client.Inode, node *node, bytes byteRange, skipsFills bool) {
	if bytes.isEmpty() {
		return
	}
	pages := bytes.roundToPages()
	var dropped chan struct{}
	for {
		locked, waiterAdded := cache.findWaiter(node, pages, skipsFills)
		if !locked.isEmpty() {
			var parts sync.WaitGroup
			parts.Go(func() { cache.dropUnlockedPages(inode, node, byteRange{pages.start, locked.start}, skipsFills) })
			cache.dropUnlockedPages(inode, node, byteRange{locked.end, pages.end}, skipsFills)
			parts.Wait()
			return
		}
		if dropped == nil {
			dropped = make(chan struct{})
			go func() {
				defer close(dropped)
				cache.notifyDrop(inode, node, pages, true)
			}()
		}
		select {
		case <-dropped:
			return
		case <-waiterAdded:
		}
	}
}

// findWaiter returns the pages of a waiter that overlaps pages, or else a channel that is closed when a waiter is added.
func (cache *cacheCore) findWaiter(node *node, pages byteRange, skipsFills bool) (byteRange, <-chan struct{}) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if index := slices.IndexFunc(node.size.blockedFills, pages.overlaps); index >= 0 {
		return node.size.blockedFills[index], nil
	}
	if index := slices.IndexFunc(node.size.fills, pages.overlaps); skipsFills && index >= 0 {
		return node.size.fills[index].roundToPages(), nil
	}
	mapping := &node.pages.mapping
	for _, waiter := range mapping.waiters {
		if waiter.pages.overlaps(pages) {
			return waiter.pages, nil
		}
	}
	if mapping.waiterAdded == nil {
		mapping.waiterAdded = make(chan struct{})
	}
	return byteRange{}, mapping.waiterAdded
}

func (mapping *mappingState) announceWaiterLocked() {
	if mapping.waiterAdded != nil {
		close(mapping.waiterAdded)
		mapping.waiterAdded = nil
	}
}

func (cache *cacheCore) notifyDrop(inode client.Inode, node *node, pages byteRange, waitsForLocks bool) {
	cache.metrics.countNotification("pages")
	// This fails only if the inode or the connection is gone.
	_ = cache.runDrop(node, func() error {
		return cache.kernel.DropRange(cache.getNodeID(inode), pages.start, pages.end-pages.start, waitsForLocks)
	})
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.permissions.noteDiscard(time.Now())
}
