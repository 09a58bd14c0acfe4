package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// performLocked carries out the actions of an event of node.content. The cache's mutex must have been held since before that event,
// so that the supervisor gets the deadlines in the order of the events.
func (cache *cacheCore) performLocked(inode client.Inode, node *node, actions content.Actions) {
	if actions.HasExpiredPages {
		node.permissions.noteDiscard(time.Now())
	}
	if actions.Drop != nil {
		go cache.dropAllPages(inode, node, actions.Drop)
	}
	if actions.PublishesDeadline {
		cache.publishDeadlineLocked(node, node.files...)
	}
	if actions.EndsLease {
		node.mapping.lease.signalEviction()
	}
}

// publishDeadlineLocked gives the deadline of the pages of node to the supervisor, in the slots of files.
func (cache *cacheCore) publishDeadlineLocked(node *node, files ...*openFile) {
	deadline, mayHavePages := node.content.GetPageDeadline()
	for _, file := range files {
		if mayHavePages && file.isReadable() {
			cache.table.SetPageDeadline(file.slot, deadline)
		} else {
			file.slot.ClearPageDeadline()
		}
	}
}

func (cache *cacheCore) dropAllPages(inode client.Inode, node *node, drop *content.Drop) {
	defer close(drop.Done)
	cache.metrics.countNotification("pages")
	err := cache.runDrop(node, func() error { return cache.kernel.DropPages(cache.getNodeID(inode)) })
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.permissions.noteDiscard(time.Now())
	cache.performLocked(inode, node, node.content.EndDrop(drop, isNotified(err)))
}

// waitUntilAdmitted repeats an event of a [content.Inode] until it returns no retry.
func waitUntilAdmitted(tryEvent func() content.Retry) {
	for retry := tryEvent(); retry != nil; retry = tryEvent() {
		<-retry
	}
}
