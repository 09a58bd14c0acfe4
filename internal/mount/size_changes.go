package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// sizeCache keeps the kernel's sizes of regular files within what their pages hold. [content.Inode] makes its decisions.
type sizeCache struct {
	*cacheCore
}

// raiseSize makes the kernel's size at least size, which the file had at some time after fetchTime, if the file is
// open. The kernel may discard the reply with that size, and lseek, sendfile and mappings do not ask again.
func (cache *sizeCache) raiseSize(inode client.Inode, size uint64, fetchTime time.Time, holdsPageLocks bool) {
	if node := cache.findNode(inode); node != nil && node.content.MayBeBelow(size) {
		cache.notifySize(inode, node, size, fetchTime, holdsPageLocks)
	}
}

// notifySize is raiseSize for any file.
func (cache *sizeCache) notifySize(inode client.Inode, node *node, size uint64, fetchTime time.Time, holdsPageLocks bool) {
	cache.beginRaise(inode, node, size, holdsPageLocks)
	_ = cache.finishRaise(inode, node, size, fetchTime) // Fails only if the inode or the connection is gone.
}

// raiseSizeInBlockedFill is raiseSize for a blocked fill. It reports false, and raises nothing, during a reload.
func (cache *sizeCache) raiseSizeInBlockedFill(inode client.Inode, node *node, size uint64, fetchTime time.Time) (isRaised bool, _ error) {
	var raise *content.Raise
	var isReloading bool
	waitUntilAdmitted(func() (retry content.Retry) {
		raise, isReloading, retry = node.content.TryBeginRaiseInFill(size)
		return retry
	})
	if raise == nil {
		return !isReloading, nil
	}
	cache.removePadding(inode, node, *raise)
	err := cache.finishRaise(inode, node, size, fetchTime)
	return err == nil, err
}

// admitExtension precedes a reply whose caller then raises the size to the end of written.
func (handler *handler) admitExtension(file *openFile, written content.Range, holdsPageLocks bool) {
	handler.cache.sizes.beginRaise(file.inode, file.node, written.End, holdsPageLocks)
	handler.reply.extension = file.node.content.EndRaiseByReply(written, handler.reply.threadID)
}

// admitAllocation is admitExtension for a FALLOCATE.
func (handler *handler) admitAllocation(file *openFile, allocated content.Range) {
	file.node.content.SetAllocating(true)
	defer file.node.content.SetAllocating(false)
	handler.admitExtension(file, allocated, false)
}

// beginRaise returns when the kernel may get size; see [content.Inode.TryBeginRaise].
func (cache *sizeCache) beginRaise(inode client.Inode, node *node, size uint64, holdsPageLocks bool) {
	var raise content.Raise
	waitUntilAdmitted(func() (retry content.Retry) {
		raise, retry = node.content.TryBeginRaise(size, holdsPageLocks)
		return retry
	})
	if !holdsPageLocks {
		cache.removePadding(inode, node, raise)
	}
}

// addPaddedReader records the caller of a short fill. It forgets the earlier ones that have since been seen asleep.
func (cache *sizeCache) addPaddedReader(node *node, threadID uint32) {
	node.content.RemovePaddedReaders(slices.DeleteFunc(slices.Clone(node.content.GetPaddedReaders()), func(reader content.PaddedReader) bool {
		return time.Since(reader.FillTime) < notificationGracePeriod || cache.readScheduling(reader.ThreadID).IsRunnable
	}))
	node.content.AddPaddedReader(threadID)
}

// removePadding drops the padded pages of raise, and waits for the readers that may have kept one.
func (cache *sizeCache) removePadding(inode client.Inode, node *node, raise content.Raise) {
	if !raise.Padded.IsEmpty() {
		cache.dropRange(inode, node, raise.Padded)
		node.content.EndPaddingDrop(raise)
	}
	readers := node.content.GetPaddedReaders()
	if len(readers) == 0 {
		return
	}
	for _, reader := range readers {
		first := cache.readScheduling(reader.ThreadID)
		if first.IsHidden {
			time.Sleep(invisibleThreadDelay)
		}
		cache.waitWhileRunnable(reader.ThreadID, first, func() bool { return true })
	}
	node.content.RemovePaddedReaders(readers)
}

// finishRaise sends the notification of an admitted raise, and ends that.
func (cache *sizeCache) finishRaise(inode client.Inode, node *node, size uint64, fetchTime time.Time) error {
	defer node.content.EndRaise()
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
		node.content.NoteRaisedSize(size, fetchTime)
		cache.confirmRaiseLocked(inode, node)
	}
	return err
}
