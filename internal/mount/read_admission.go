package mount

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// The kernel also drops pages by itself and without a request: in mmap, in a write, and for attributes with another mtime.
// But it drops no dirty page, and a pin makes its page dirty. So a pinned page is detached only after a write-back that followed the pin,
// and is then absent from its caller's page table, or has been filled again. The daemon sees both the write-back and the fill.
// It does not see the pin, but that follows the thread's previous reply. No time limit is involved.
//
// Only a read of a process that maps such a page can fail, because stdio repeats no read.

// maxWriteBackCount bounds the entries of a writeBackLog.
const maxWriteBackCount = 256

// writeBackLog covers the write-backs of a file, oldest first. An entry may stand for several.
type writeBackLog []writeBackEntry

type writeBackEntry struct {
	pages content.Range
	time  time.Time
	// isRefilled is set if one of pages has been filled since its write-back.
	isRefilled bool
}

func (log *writeBackLog) noteWriteBack(pages content.Range, now time.Time) {
	entries := slices.DeleteFunc(*log, func(entry writeBackEntry) bool { return !entry.isRefilled && pages.ExtendTo(entry.pages) == pages })
	if len(entries) == maxWriteBackCount {
		entries[1].pages, entries[1].isRefilled = entries[1].pages.ExtendTo(entries[0].pages), entries[0].isRefilled || entries[1].isRefilled
		entries = entries[1:]
	}
	entries = append(entries, writeBackEntry{pages: pages, time: now})
	*log = entries
}

func (log *writeBackLog) noteFill(pages content.Range) {
	for index, entry := range *log {
		(*log)[index].isRefilled = entry.isRefilled || entry.pages.Overlaps(pages)
	}
}

// listWrittenBack returns the parts of buffers that have been written back since startTime, and those of them that may have been filled again.
func (log *writeBackLog) listWrittenBack(buffers []threadinfo.AddressRange, startTime time.Time) (parts, refilledParts []threadinfo.AddressRange) {
	for _, entry := range *log {
		if entry.time.Before(startTime) {
			continue
		}
		clipped := threadinfo.ClipToFileRange(buffers, entry.pages.Start, entry.pages.End)
		if parts = append(parts, clipped...); entry.isRefilled {
			refilledParts = append(refilledParts, clipped...)
		}
	}
	return parts, refilledParts
}

// admitDirectRead is the last step before a successful reply with data. It fails if the pages of read may have been detached.
func (handler *handler) admitDirectRead(data []byte) error {
	ctx, cache, read := handler.ctx, handler.cache.mappings, handler.reply.directRead
	if cache.admitWithoutCheck(read) {
		return nil
	}
	if len(read.listMappedBuffers()) > 0 && read.pinned.IsExact {
		read.data = slices.Clone(data)
	}
	for {
		disruptionCount, err := cache.waitForDrops(ctx, read)
		if err == nil {
			handler.reply.pageDeadline, err = handler.excludeExpiry(read)
		}
		if err == nil {
			err = cache.checkPinnedPages(ctx, read)
		}
		if err == nil {
			err = handler.bufferCleanedPages(read)
		}
		if err != nil {
			return err
		}
		cache.mu.Lock()
		if read.isAdmitted = read.disruptionCount == disruptionCount; read.isAdmitted {
			cache.pins.setUnpinnedTime(read.threadID, time.Now())
			cache.mu.Unlock()
			return nil
		}
		cache.mu.Unlock()
	}
}

// excludeExpiry returns a time before which the supervisor drops no page that read may have pinned, or the zero time if it never does.
func (handler *handler) excludeExpiry(read *directRead) (earliest time.Time, _ error) {
	cache := handler.cache
	for _, lease := range cache.mappings.listBufferLeases(read) {
		deadline := lease.node.getPageDeadline()
		if time.Until(deadline) <= fusedev.MaxWriteDelay {
			if err := handler.renewPages(handler.ctx, lease.identity); err != nil {
				return time.Time{}, read.getRefusal()
			}
			if deadline = lease.node.getPageDeadline(); time.Until(deadline) <= fusedev.MaxWriteDelay {
				// The reply misses this deadline, and the client's lease is extended or ends meanwhile.
				time.Sleep(fusedev.MaxWriteDelay)
			}
		}
		if earliest.IsZero() || deadline.Before(earliest) {
			earliest = deadline
		}
		dropped := make(chan struct{})
		go func() {
			defer close(dropped)
			_ = cache.kernel.WaitForExpiryDrops(cache.getNodeID(lease.identity)) // Fails only if the supervisor is gone.
		}()
		select {
		case <-dropped:
		case <-handler.ctx.Done():
			return time.Time{}, syscall.EINTR
		}
	}
	return earliest, nil
}

// listBufferLeases returns the leases of the files whose mappings may hold the buffers of a listed read.
func (cache *mappingCache) listBufferLeases(read *directRead) (leases []*mappingLease) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for inode := range read.pinned.Buffers {
		if lease := cache.leases[client.Inode(inode)]; lease != nil {
			leases = append(leases, lease)
		}
	}
	return leases
}

// getPageDeadline returns when the supervisor may drop the pages of node. That is never the zero time.
func (node *node) getPageDeadline() time.Time {
	if deadline, _ := node.content.GetPageDeadline(); !deadline.IsZero() {
		return deadline
	}
	return time.Now()
}

// admitWithoutCheck admits read, and reports that, if no page can be dirty and none has been dropped since its pin.
func (cache *mappingCache) admitWithoutCheck(read *directRead) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	read.isAdmitted = len(cache.pins.nodes) == 0 || len(cache.leases) == 0 && cache.pins.dropTime.Before(cache.pins.getUnpinnedTime(read.threadID))
	if read.isAdmitted {
		read.pinnedNodes = nil
	}
	return read.isAdmitted
}

// waitForDrops returns the disruptionCount of a listed read at a time when none of its pinnedNodes has a drop in progress.
func (cache *mappingCache) waitForDrops(ctx context.Context, read *directRead) (disruptionCount int, _ error) {
	for {
		cache.mu.Lock()
		cache.setPinnedNodesLocked(read)
		index := slices.IndexFunc(read.pinnedNodes, func(node *node) bool { return node.mapping.pins.activeDropCount > 0 })
		// No check helps a read with hidden mappings, which the drop may be waiting for.
		if index < 0 || !read.pinned.IsComplete {
			defer cache.mu.Unlock()
			return read.disruptionCount, nil
		}
		dropsEnded := read.pinnedNodes[index].mapping.pins.dropsEnded
		cache.mu.Unlock()
		select {
		case <-dropsEnded:
		case <-ctx.Done():
			return 0, syscall.EINTR
		}
	}
}

func (cache *mappingCache) setPinnedNodesLocked(read *directRead) {
	read.pinnedNodes = nil
	for inode := range read.pinned.Buffers {
		for _, node := range cache.pins.nodes[client.Inode(inode)] {
			read.pinnedNodes, node.mapping.pins.isReadBuffer = append(read.pinnedNodes, node), true
		}
	}
	if !read.pinned.IsComplete {
		for _, lease := range cache.leases {
			read.pinnedNodes = append(read.pinnedNodes, lease.node)
		}
	}
}

// checkPinnedPages excludes writes to the pinnedNodes of read, and fails if one of its pages may have been detached.
func (cache *mappingCache) checkPinnedPages(ctx context.Context, read *directRead) error {
	if err := cache.excludeWrites(ctx, read); err != nil {
		return err
	}
	if !slices.ContainsFunc(read.pinnedNodes, func(node *node) bool { return cache.mayBeDetached(read, node) }) {
		return nil
	}
	return cache.refuseRead(read)
}

// refuseRead keeps the repetition of read from failing for the same events.
func (cache *mappingCache) refuseRead(read *directRead) error {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.pins.setUnpinnedTime(read.threadID, time.Now())
	return read.getRefusal()
}

func (read *directRead) getRefusal() error {
	if read.pinned.IsRingRead {
		return errDetachedRingBuffer
	}
	return errDetachedBuffer
}

func (cache *mappingCache) mayBeDetached(read *directRead, node *node) bool {
	cache.mu.Lock()
	state, unpinnedTime := &node.mapping.pins, cache.pins.getUnpinnedTime(read.threadID)
	buffers := read.pinned.Buffers[uint64(state.inode)]
	writtenBack, _ := state.writeBacks.listWrittenBack(buffers, unpinnedTime)
	// The request for the copy of a page can arrive after the page's drop.
	hasUnseenWriteBack := writesBackCopies() && !state.dropTime.Before(unpinnedTime)
	cache.mu.Unlock()
	switch {
	case len(buffers) == 0:
		return false
	case read.pinned.IsExact && threadinfo.HasPageTables():
		if threadinfo.HasAbsentPage(read.threadID, buffers) {
			return true
		}
	case hasUnseenWriteBack || len(writtenBack) > 0 && (!threadinfo.HasPageTables() || threadinfo.HasAbsentPage(read.threadID, writtenBack)):
		return true
	}
	// The fill of a page precedes its return to the page table, so the log is read after that table.
	cache.mu.Lock()
	_, refilled := state.writeBacks.listWrittenBack(buffers, unpinnedTime)
	cache.mu.Unlock()
	return len(refilled) > 0 && (!read.pinned.IsExact || threadinfo.MayHaveRemappedPage(read.threadID, refilled))
}

// prepareDirectRead precedes the fetch of the data, so that writes wait for it.
func (cache *mappingCache) prepareDirectRead(ctx context.Context, read *directRead) error {
	cache.mu.Lock()
	hasLeases := len(cache.leases) > 0
	cache.mu.Unlock()
	if !hasLeases || len(read.listMappedBuffers()) == 0 {
		return nil
	}
	cache.mu.Lock()
	cache.setPinnedNodesLocked(read)
	cache.mu.Unlock()
	return cache.checkPinnedPages(ctx, read)
}
