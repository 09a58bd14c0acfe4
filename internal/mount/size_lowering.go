package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// readWithinSize repeats read until it fills all of requested, or the kernel's size is within its end. writeLease may be nil.
func (handler *handler) readWithinSize(file *openFile, writeLease *mappingLease, requested content.Range, read func() (int, error)) (int, error) {
	cache := handler.cache
	isLowering, remainingTime := false, maxLoweringTime
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: replyProcessingTimeout}); ; {
		size, err := read()
		end := requested.Start + uint64(size)
		if err == nil {
			err = handler.raiseBeyondExcess(file, end)
		}
		if err != nil || end == requested.End || file.node.content.AdmitShortFill(end) {
			return size, err
		}
		if !isLowering {
			// The file may only have grown since the read.
			file.node.beginLowering(requested.RoundToPages(), end)
			defer file.node.content.EndLowering()
			defer cache.sizes.addPaddedReader(file.node, handler.reply.threadID)
			if writeLease != nil {
				pin := writeLease.pin.HoldLease()
				defer func() { go file.node.releaseAfterReloads(pin) }()
			}
			isLowering = true
			continue
		}
		if size == 0 {
			// The size must not become the offset of the fill, which can lie inside a later record.
			attributes, err := handler.inodes.GetRecentAttributes(handler.ctx, handler.aliases.GetInode(file.inode))
			if err != nil {
				return 0, err
			} else if attributes.Size > end {
				continue
			}
			end = attributes.Size
		}
		target := supervisor.Target{NodeID: cache.getNodeID(file.inode), ThreadID: handler.reply.threadID}
		if !cache.sizes.waitForExtension(target, file.node, requested, end) {
			// That unlocks the pages. The kernel reports no failure of a readahead, and reads them one at a time.
			return 0, syscall.EINTR
		}
		file.node.content.AddPadding(end)
		err = cache.sizes.lowerSize(target, file.node, end)
		// Only the waits between attempts count. A read or a reload may wait for another region, and then be outdated.
		deadline := time.Now().Add(remainingTime)
		if errors.Is(err, supervisor.ErrLargerSize) && file.node.yieldToAllocation(requested.RoundToPages(), end, &deadline) {
			remainingTime = time.Until(deadline)
			continue
		}
		if cache.sizes.isResizing(file.node) {
			deadline, remainingTime = time.Now().Add(maxLoweringTime), maxLoweringTime
		}
		if remainingTime <= 0 && errors.Is(err, supervisor.ErrLargerSize) {
			// Every reader would get the padding of a cached page, so a page fault fails too. That unlocks the page
			// for the call that keeps the size. filemap_fault reads it at least once more before it raises SIGBUS.
			return 0, syscall.EINTR
		}
		if !errors.Is(err, supervisor.ErrLargerSize) {
			if err != nil {
				// The READ itself then lowers the size, unless something overlaps it.
				handler.logger.Debug("cannot lower the kernel's size", "inode", file.inode, "size", end, "error", err)
			}
			return size, nil
		}
		if err := wait.Sleep(handler.ctx, backoff.Next()); err != nil {
			return 0, syscall.EINTR
		}
		remainingTime = time.Until(deadline)
	}
}

// beginLowering returns when no raise is in progress, for a fill that has locked pages, has seen the size end, and reads again.
func (node *node) beginLowering(pages content.Range, end uint64) {
	if node.content.BeginLowering(end); node.content.CheckNoRaise() != nil {
		node.content.BlockFill(pages)
		defer node.content.UnblockFill(pages)
		waitUntilAdmitted(node.content.CheckNoRaise)
	}
}

// yieldToAllocation suspends the caller's lowering until admitAllocation has returned, which renews deadline, or until deadline.
// It reports whether it did.
func (node *node) yieldToAllocation(pages content.Range, end uint64, deadline *time.Time) bool {
	retry := node.content.CheckNoAllocation()
	if retry == nil || !time.Now().Before(*deadline) {
		return false
	}
	node.content.BlockFill(pages)
	defer node.content.UnblockFill(pages)
	node.content.EndLowering()
	for retry != nil && wait.UntilClosed(retry, time.Until(*deadline)) {
		retry = node.content.CheckNoAllocation()
	}
	if retry == nil {
		*deadline = time.Now().Add(maxLoweringTime)
	}
	node.beginLowering(pages, end)
	return true
}

// waitForExtension returns when no caller raises the size beyond end while the pages of the fill are cached.
//
// A direct write drops the pages that it overlaps, before its request and after its reply, and holds the inode's lock meanwhile.
// So the lock's holder may wait for the fill. For a readahead it then reports false. For a single page it waits until the caller
// of the extension sleeps and no other fill blocks it: that has finished, or waits for this page; see [cacheCore.mayRaiseDuringRead].
func (cache *sizeCache) waitForExtension(target supervisor.Target, node *node, pages content.Range, end uint64) bool {
	pending := node.content.GetExtensionBeyond(end)
	if pending == nil {
		return true
	}
	locked := make(chan struct{})
	go func() {
		defer close(locked)
		// After an error, lowerSize fails too.
		if cache.kernel.WaitForInodeLock(target) == nil {
			node.content.EndExtension(pending)
		}
	}()
	written := pending.Written.RoundToPages()
	// The caller drops pages in ascending order.
	mayBlockCaller := func(other content.Range) bool { return other.Overlaps(written) && other.Start > pages.Start }
	for activeTime := time.Now(); !wait.UntilClosed(locked, blockedNotificationTimeout); {
		isPending, isBlockedElsewhere := node.content.GetExtensionBeyond(end) == pending, node.content.HasFill(mayBlockCaller)
		if !isPending || pages.End-pages.Start > content.PageSize {
			return !isPending
		}
		isAnswered, caller := pending.IsAnswered.Load(), cache.readScheduling(pending.ThreadID)
		switch {
		case !isAnswered || caller.IsRunnable || isBlockedElsewhere:
			activeTime = time.Now()
		case !caller.IsHidden && pages.Overlaps(written):
			return !cache.mayRaiseDuringRead(caller, target.ThreadID)
		case time.Since(activeTime) > replyProcessingTimeout:
			return true
		}
	}
	return true
}

// mayRaiseDuringRead reports whether the reply to a fill would let a sleeping writer raise the size while readerID copies the padding.
// The reply wakes both. The writer drops the page first, but that does not wait for the reader's reference, and needs no request.
//
// Linux 6.12 drops no page after a direct write, and later kernels count as doing so from 6.16. A page fault,
// or a call that may be one, is answered: a mapping shows the padding anyway, and an error would be SIGBUS.
func (cache *cacheCore) mayRaiseDuringRead(writer threadinfo.SchedulingState, readerID uint32) bool {
	if !writer.IsUninterruptible || writesBackCopies() {
		return false
	}
	call := cache.readSystemCall(readerID)
	return call.IsKnown && call.MayBeRead()
}

// lowerSize tries once to admit a fill that ends at end. It returns [supervisor.ErrLargerSize] if another attempt may succeed.
func (cache *sizeCache) lowerSize(target supervisor.Target, node *node, end uint64) error {
	err := cache.checkSize(target, node, end)
	if errors.Is(err, supervisor.ErrLargerSize) {
		err = cmp.Or(cache.reloadSize(target, node, end), cache.checkSize(target, node, end))
	}
	if errors.Is(err, syscall.EBUSY) {
		// The supervisor's path to the inode is locked.
		return supervisor.ErrLargerSize
	}
	return err
}

// checkSize returns nil if the kernel's size is within end, and only an extension that is already answered can raise it.
func (cache *sizeCache) checkSize(target supervisor.Target, node *node, end uint64) error {
	cache.metrics.countNotification("size_check")
	check := node.content.BeginSizeCheck(end)
	// The kernel then discards every earlier reply with a larger size.
	_ = cache.kernel.InvalidateAttributes(target.NodeID)
	err := cache.kernel.CheckSize(target, end)
	cache.noteDiscard(node)
	if err == nil && !node.content.ConfirmSizeCheck(check) {
		return supervisor.ErrLargerSize
	}
	return err
}

// reloadSize returns when the kernel's size is within end. The reload itself then waits for the fill.
func (cache *sizeCache) reloadSize(target supervisor.Target, node *node, end uint64) error {
	result := cache.startReload(target, node, end)
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: replyProcessingTimeout}); ; {
		select {
		case err := <-result:
			return cmp.Or(err, cache.kernel.CheckSize(target, end))
		case <-time.After(backoff.Next()):
			if err := cache.kernel.CheckSize(target, end); !errors.Is(err, supervisor.ErrLargerSize) {
				return err
			}
		}
	}
}

// startReload has the supervisor send a GETATTR, which answerLowering answers with size; see [content.Inode.BeginReload].
func (cache *sizeCache) startReload(target supervisor.Target, node *node, size uint64) <-chan error {
	result := make(chan error, 1)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.content.BeginReload(size)
	node.reloadTarget = target
	go func() {
		err := cache.kernel.ReloadAttributes(target)
		cache.noteDiscard(node)
		node.content.EndReload(size)
		result <- err
	}()
	return result
}

// isResizing reports whether the kernel may ignore lowerings because of a request that waits for no fill.
func (cache *sizeCache) isResizing(node *node) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return node.truncation.isInProgress() || node.content.IsBuffering()
}

// getReloadSize returns the size for a GETATTR of startReload. It reports false for other requests.
func (cache *sizeCache) getReloadSize(inode client.Inode, threadID uint32) (uint64, bool) {
	node := cache.findNode(inode)
	if node == nil || node.content.CheckNoReload() == nil || !isSupervisorThread(threadID) {
		return 0, false
	}
	cache.mu.Lock()
	size, isReloading := node.content.AnswerReload()
	target := node.reloadTarget
	cache.mu.Unlock()
	if !isReloading {
		return 0, false
	}
	// The size may already be lower, for another fill, and this reply would raise it. A later change makes the kernel discard the reply.
	if cache.kernel.CheckSize(target, size) == nil {
		_ = cache.kernel.InvalidateAttributes(target.NodeID)
	}
	return size, true
}

// answerLowering waits for no drop, which the fill would block. So its reply must raise nothing, and has no timeout.
func (handler *handler) answerLowering(inode client.Inode, size uint64, out *fuse.AttrOut) error {
	for isUnchanged := false; !isUnchanged; handler.reply.fetchTime = time.Now() {
		attributes, err := handler.inodes.GetRecentAttributes(handler.ctx, handler.aliases.GetInode(inode))
		if err != nil {
			return err
		}
		attributes.Size, attributes.ValidUntil = size, time.Time{}
		isUnchanged = handler.fillAttributes(inode, &attributes, out)
	}
	return nil
}
