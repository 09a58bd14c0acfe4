package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// The kernel also drops pages by itself, before a direct write and in mmap. A pin makes its page dirty, so every drop starts with
// a write-back. That write-back waits for the direct reads into its pages, whose callers then make them dirty again.
// If a page is dropped all the same, it is absent from the caller's page table or has been filled again, and the read fails.

// exposedPages were written back while a direct read had them pinned.
type exposedPages struct {
	inode client.Inode
	pages byteRange
}

// listMappedBuffers is [threadinfo.ListMappedBuffers] for the caller of read. It keeps the first result.
func (read *directRead) listMappedBuffers() map[uint64][]threadinfo.AddressRange {
	read.listing.Do(func() {
		read.buffers, read.hasAllBuffers = threadinfo.ListMappedBuffers(read.threadID)
		close(read.listed)
	})
	return read.buffers
}

// waitForBuffers reports false if read is answered or deadline passes before its buffers are listed.
// /proc takes the lock of the caller's address space, which a page fault that waits for a drop may hold.
func (read *directRead) waitForBuffers(deadline time.Time) bool {
	go read.listMappedBuffers()
	select {
	case <-read.listed:
	case <-read.answered:
	case <-time.After(time.Until(deadline)):
	}
	select {
	case <-read.listed:
		return true
	default:
		return false
	}
}

// waitForPinningReads precedes the reply to the write-back of dirty.
func (cache *mappingCache) waitForPinningReads(inode client.Inode, mapping *mappingState, dirty byteRange) {
	cache.mu.Lock()
	cache.pins.writeBackTime = time.Now()
	clear(cache.pins.checkTimes)
	// A drop by the daemon holds the page's lock, which the caller of the read needs to make the page dirty.
	isDropping := mapping.dropCount > 0
	cache.mu.Unlock()
	dirty, deadline := dirty.roundToPages(), time.Now().Add(maxReadWaitTime)
	for _, read := range cache.listDirectReads(func(read *directRead) bool { return read.threadID != 0 }) {
		if !read.waitForBuffers(deadline) || !cache.exposePages(read, inode, dirty) || isDropping {
			continue
		}
		if wait.UntilClosed(read.answered, time.Until(deadline)) {
			cache.waitWhileRunnable(read.threadID, cache.readScheduling(read.threadID), func() bool { return time.Now().Before(deadline) })
		}
	}
}

// exposePages reports whether read has any of the pages of inode among its buffers, and records those.
func (cache *mappingCache) exposePages(read *directRead, inode client.Inode, pages byteRange) (isPinned bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, buffer := range read.buffers[uint64(inode)] {
		start, end := buffer.GetFileRange()
		if pinned := (byteRange{max(start, pages.start), min(end, pages.end)}); !pinned.isEmpty() {
			read.exposed, isPinned = append(read.exposed, exposedPages{inode, pinned}), true
		}
	}
	return isPinned
}

// noteRefillLocked is called for each fill. One of exposed pages proves their drop.
func (pins *pinTable) noteRefillLocked(inode client.Inode, filled byteRange) {
	for read := range pins.reads {
		read.isDetached = read.isDetached || slices.ContainsFunc(read.exposed, func(exposed exposedPages) bool {
			return exposed.inode == inode && exposed.pages.overlaps(filled)
		})
	}
}

// hasDetachedPage reports whether a page among the first size bytes of the buffers of read was dropped under the current lease of its file.
func (cache *mappingCache) hasDetachedPage(read *directRead, size uint32) bool {
	for inode, buffers := range read.listMappedBuffers() {
		cache.mu.Lock()
		hasLease := cache.leases[client.Inode(inode)] != nil
		cache.mu.Unlock()
		if hasLease && threadinfo.HasAbsentPage(read.threadID, buffers, size) {
			return true
		}
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return read.isDetached
}
