package mount

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// A direct read pins its buffer, which may be a shared mapping. A drop detaches pinned pages too, and the reply
// would then fill pages that belong to no file. So a drop of mapped pages waits for the reads in progress.
// A read that overlaps it all the same fails, but only if /proc shows its buffer in such a mapping: stdio repeats no read.
// io_uring shows no buffer. Its thread pins nothing between a request and its reply, so its first read after each drop is refused,
// and the kernel repeats that read.

// dropRetentionTime exceeds the longest wait of a read or a page fault.
const dropRetentionTime = 10 * time.Minute

// addressSpaceTimeout bounds the wait of a drop for /proc to show a thread's mappings. That takes the lock of its address space,
// which an mmap or a page fault can hold while it waits for the drop.
const addressSpaceTimeout = 50 * time.Millisecond

// errDetachedBuffer is EINTR because most runtimes then repeat the call.
var errDetachedBuffer = fmt.Errorf("the buffer of the read may be in mapped pages that were dropped: %w", syscall.EINTR)

// errDetachedRingBuffer is EAGAIN because io_uring then repeats the read by itself, except in a blocking worker.
var errDetachedRingBuffer = fmt.Errorf("the process has mapped pages that were dropped since the thread's last read: %w", syscall.EAGAIN)

// pinTable orders direct reads and drops of mapped pages. The cache's mutex guards it.
type pinTable struct {
	reads map[*directRead]struct{}
	// drops holds those in progress, and each inode's last one with stores.
	drops []*mappingDrop
	// checkTimes holds when each thread's last read was admitted, since the end of the last drop.
	checkTimes map[uint32]time.Time
	// activeDropCount counts the drops in progress.
	activeDropCount int
	// replyTime is that of the last direct read.
	replyTime time.Time
}

type directRead struct {
	threadID  uint32
	startTime time.Time
	// isAdmitted is set when the reply waits for nothing any more.
	isAdmitted bool
	answered   chan struct{}
	// requested is the part of the source that the request names.
	requested byteRange
	// lockReleases ends the holds of [mappingCache.excludeWrites]. Only the goroutine of the request uses it.
	lockReleases []func()

	// listing sets pinned, and then closes listed. The cache's mutex does not guard it.
	listing sync.Once
	listed  chan struct{}
	pinned  threadinfo.PinnedMappings
}

// listMappedBuffers is [threadinfo.ListPinnedMappings] for the caller of read. It keeps the first result.
func (read *directRead) listMappedBuffers() map[uint64][]threadinfo.AddressRange {
	read.listing.Do(func() {
		read.pinned = threadinfo.ListPinnedMappings(read.threadID, read.requested.start, read.requested.end-read.requested.start)
		close(read.listed)
	})
	return read.pinned.Buffers
}

// waitForBuffers reports false if read is answered or deadline passes before its buffers are listed.
func (read *directRead) waitForBuffers(deadline time.Time) bool {
	select {
	case <-read.listed:
	case <-read.answered:
	case <-time.After(time.Until(deadline)):
	}
	// The first select chooses at random once deadline has passed.
	select {
	case <-read.listed:
		return true
	default:
		return false
	}
}

type mappingDrop struct {
	inode client.Inode
	// endTime is set before done is closed.
	endTime time.Time
	done    chan struct{}
	// faultTimes holds the end of the last fill of each thread that has been faulting pages in since the drop.
	faultTimes map[uint32]time.Time
	// checkTimes holds when a read of each caller was last checked. Its next call has pinned nothing before that.
	checkTimes map[uint32]time.Time
}

// mayHaveDetached reports whether a call that sends a request at requestTime may have pinned pages before the end of the drop.
func (drop *mappingDrop) mayHaveDetached(threadID uint32, requestTime time.Time) bool {
	pinTime := requestTime.Add(-maxPinTime)
	return drop.endTime.IsZero() || pinTime.Before(drop.endTime) || pinTime.Before(drop.faultTimes[threadID])
}

// beginDirectRead records a read until reply has been written.
func (cache *mappingCache) beginDirectRead(reply *reply, requested byteRange) {
	reply.directRead = &directRead{
		threadID: reply.threadID, startTime: reply.startTime, requested: requested, answered: make(chan struct{}), listed: make(chan struct{}),
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.pins.reads[reply.directRead] = struct{}{}
}

func (cache *mappingCache) endDirectRead(read *directRead) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	delete(cache.pins.reads, read)
	cache.pins.replyTime = time.Now()
	close(read.answered)
	if len(read.lockReleases) > 0 {
		go cache.releaseInodeLocks(read)
	}
}

// notePageFault follows a fill, whose caller may be pinning a buffer page by page.
// A drop that waits for the fill's pages continues after its reply, when that caller has pinned some.
func (cache *mappingCache) notePageFault(reply *reply, inode client.Inode, mapping *mappingState) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	mapping.noteMapperLocked(reply.threadID)
	if lease := mapping.lease; lease != nil && mapping.dropCount > 0 && mapping.endLateDrop == nil {
		drop := cache.addDropLocked(inode)
		mapping.endLateDrop = func() { cache.endMappingDropLocked(drop, lease) }
	}
	for _, drop := range cache.pins.drops {
		if drop.inode == inode && drop.mayHaveDetached(reply.threadID, reply.startTime) {
			drop.faultTimes[reply.threadID] = time.Now()
		}
	}
}

// admitDirectRead is the last step before a successful reply.
func (handler *handler) admitDirectRead() error {
	cache, read := handler.cache.mappings, handler.reply.directRead
	if err := cache.excludeWrites(handler.ctx, read); err != nil {
		return err
	}
	if cache.admitWithoutCheck(read) {
		return nil
	}
	buffers := read.listMappedBuffers()
	var checked []*mappingDrop
	for drop := cache.findUncheckedDrop(read, buffers, nil); drop != nil; drop = cache.findUncheckedDrop(read, buffers, checked) {
		checked = append(checked, drop)
		select {
		case <-drop.done:
		case <-handler.ctx.Done():
			return syscall.EINTR
		}
		cache.mu.Lock()
		hasStores := slices.ContainsFunc(cache.pins.drops, func(other *mappingDrop) bool { return other.inode == drop.inode && !other.endTime.Before(drop.endTime) })
		isRecent := drop.mayHaveDetached(read.threadID, read.startTime)
		drop.checkTimes[read.threadID] = time.Now()
		cache.mu.Unlock()
		if hasStores && read.pinned.IsRingRead {
			return errDetachedRingBuffer
		}
		// An absent page shows a drop after any stall of the caller, unless another thread has faulted it in again.
		isRecent = isRecent && !threadinfo.OwnsPageTable(read.threadID)
		if hasStores && (isRecent || threadinfo.MayHaveDroppedPage(read.threadID, buffers[uint64(drop.inode)])) {
			return errDetachedBuffer
		}
	}
	return nil
}

// admitWithoutCheck admits read, and reports that, if its thread is hidden or has had a read admitted since the last drop.
func (cache *mappingCache) admitWithoutCheck(read *directRead) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	checkTime, isChecked := cache.pins.checkTimes[read.threadID]
	isChecked = isChecked && cache.pins.activeDropCount == 0 && !read.startTime.Before(checkTime)
	read.isAdmitted = read.threadID == 0 || len(cache.pins.drops) == 0 || isChecked
	return read.isAdmitted
}

// findUncheckedDrop returns a drop of an inode in buffers other than those in checked, or else admits read.
func (cache *mappingCache) findUncheckedDrop(read *directRead, buffers map[uint64][]threadinfo.AddressRange, checked []*mappingDrop,
) *mappingDrop {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	cache.pins.drops = slices.DeleteFunc(cache.pins.drops, func(drop *mappingDrop) bool {
		return !drop.endTime.IsZero() && now.Sub(drop.endTime) > dropRetentionTime
	})
	for _, drop := range cache.pins.drops {
		if buffers[uint64(drop.inode)] != nil && !slices.Contains(checked, drop) {
			if checkTime, isChecked := drop.checkTimes[read.threadID]; !isChecked || read.startTime.Before(checkTime) {
				return drop
			}
		}
	}
	read.isAdmitted, cache.pins.checkTimes[read.threadID] = true, now
	return nil
}

// beginMappingDrop returns when every direct read is complete, or has yet to be admitted.
func (cache *mappingCache) beginMappingDrop(lease *mappingLease) *mappingDrop {
	inode, deadline := lease.pin.Inode(), time.Now().Add(maxReadWaitTime)
	reads := cache.listDirectReads(func(read *directRead) bool { return !read.isAdmitted })
	for _, read := range reads {
		go read.listMappedBuffers()
	}
	listingDeadline := time.Now().Add(addressSpaceTimeout)
	for _, read := range reads {
		if !lease.pin.IsValid() || time.Now().After(deadline) {
			break
		}
		if read.waitForBuffers(listingDeadline) && (!read.pinned.IsComplete || read.pinned.Buffers[uint64(inode)] != nil) {
			wait.UntilClosed(read.answered, time.Until(deadline))
		}
	}
	cache.mu.Lock()
	drop := cache.addDropLocked(inode)
	cache.mu.Unlock()
	for _, read := range cache.listDirectReads(func(read *directRead) bool { return read.isAdmitted }) {
		<-read.answered
	}
	cache.mu.Lock()
	replyTime := cache.pins.replyTime
	cache.mu.Unlock()
	// If a write-back has cleaned the pages during a read, its caller makes them dirty again when it wakes.
	time.Sleep(time.Until(replyTime.Add(fillUseTime)))
	return drop
}

func (cache *mappingCache) addDropLocked(inode client.Inode) *mappingDrop {
	drop := &mappingDrop{inode: inode, done: make(chan struct{}), faultTimes: make(map[uint32]time.Time), checkTimes: make(map[uint32]time.Time)}
	cache.pins.drops = append(cache.pins.drops, drop)
	cache.pins.activeDropCount++
	return drop
}

// endDropLocked follows a notification that dropCount includes.
func (mapping *mappingState) endDropLocked() {
	if mapping.dropCount--; mapping.dropCount == 0 && mapping.endLateDrop != nil {
		mapping.endLateDrop()
		mapping.endLateDrop = nil
	}
}

func (cache *mappingCache) listDirectReads(isMatch func(*directRead) bool) (reads []*directRead) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for read := range cache.pins.reads {
		if isMatch(read) {
			reads = append(reads, read)
		}
	}
	return reads
}

// endMappingDrop forgets a drop without stores. A pin makes its page dirty, so that drop has detached none.
func (cache *mappingCache) endMappingDrop(drop *mappingDrop, lease *mappingLease) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.endMappingDropLocked(drop, lease)
}

func (cache *mappingCache) endMappingDropLocked(drop *mappingDrop, lease *mappingLease) {
	drop.endTime = time.Now()
	cache.pins.activeDropCount--
	clear(cache.pins.checkTimes)
	cache.pins.drops = slices.DeleteFunc(cache.pins.drops, func(other *mappingDrop) bool {
		if other == drop {
			return !lease.hasStores
		}
		return !other.endTime.IsZero() && lease.hasStores && other.inode == drop.inode
	})
	close(drop.done)
}
