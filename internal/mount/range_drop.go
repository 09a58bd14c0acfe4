package mount

import (
	"sync"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// dropRange has the kernel write back and drop the pages that bytes touches. It skips those that wait
// for a lease or a raise: they are locked, and get their content later.
func (cache *cacheCore) dropRange(inode client.Inode, node *node, bytes content.Range) {
	cache.dropUnlockedPages(inode, node, bytes, false)
}

// dropUnlockedPages is dropRange. With skipsFills it skips the pages of every fill in progress.
func (cache *cacheCore) dropUnlockedPages(inode client.Inode, node *node, bytes content.Range, skipsFills bool) {
	if bytes.IsEmpty() {
		return
	}
	pages := bytes.RoundToPages()
	var dropped chan struct{}
	for {
		locked, fillAdded := node.content.FindSkippedPages(pages, skipsFills)
		if !locked.IsEmpty() {
			var parts sync.WaitGroup
			parts.Go(func() {
				cache.dropUnlockedPages(inode, node, content.Range{Start: pages.Start, End: locked.Start}, skipsFills)
			})
			cache.dropUnlockedPages(inode, node, content.Range{Start: locked.End, End: pages.End}, skipsFills)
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
		case <-fillAdded:
		}
	}
}

func (cache *cacheCore) notifyDrop(inode client.Inode, node *node, pages content.Range, waitsForLocks bool) {
	cache.metrics.countNotification("pages")
	// This fails only if the inode or the connection is gone.
	_ = cache.runDrop(node, func() error {
		return cache.kernel.DropRange(cache.getNodeID(inode), pages.Start, pages.End-pages.Start, waitsForLocks)
	})
	cache.noteDiscard(node)
}
