package content

import "slices"

// The events of a write are BeginWrite; NoteDirectWrite or NoteCachedWrite, whose result is dropped; EndWrite; and a raise that ends with EndRaiseByReply.

// lastWrittenPage tracks whether a write holds the lock of its last page until the reply. It does if that page was not up to date.
type lastWrittenPage struct {
	bytes Range
	// mayBeCached is set if the page had entered the cache under the current lease.
	mayBeCached bool
	// hasOtherRequest is set by a later fill or write-back of the page, which the write's lock would have prevented.
	hasOtherRequest bool
}

func (page *lastWrittenPage) noteRequest(bytes Range) {
	page.hasOtherRequest = page.hasOtherRequest || page.bytes.Overlaps(bytes)
}

// BeginWrite precedes a write, an allocation or a write-back. isCached is set for a write through the page cache.
func (inode *Inode) BeginWrite(isCached bool) (actions Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages := &inode.pages
	if isCached {
		pages.cachedWriteCount++
		actions = pages.addPages()
	}
	pages.isWritten = pages.hasPages
	return actions
}

// NoteDirectWrite returns the bytes whose pages must be dropped. Linux 6.1 drops none itself, and 6.6 only before the write.
func (inode *Inode) NoteDirectWrite(changed Range) (outdated Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if lease := inode.lease; lease != nil {
		lease.validity.markSuperseded(changed)
		lease.noteSizeLocked(changed.End)
	}
	if inode.files.Readers > 0 && inode.pages.mayHavePages() {
		return changed
	}
	return Range{}
}

// NoteCachedWrite is NoteDirectWrite for data that the kernel has copied to its pages. Only for an append can changed differ from copied.
func (inode *Inode) NoteCachedWrite(copied, changed Range) (outdated Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages, lease := &inode.pages, inode.lease
	// The kernel unlocks a page before it sends the data. If the page was dropped and filled meanwhile, it lacks them.
	mayBeReplaced := slices.ContainsFunc(inode.fills.recent, copied.Overlaps)
	inode.fills.recent, pages.lastPage = nil, lastWrittenPage{bytes: copied.GetLastPage()}
	if lease == nil {
		// Only the pages that the data covers are valid, and they must not stay without a lease.
		pages.overwritten = copied.GetCoveredPages()
		return pages.overwritten
	}
	pages.lastPage.mayBeCached = lease.validity.isLeased(pages.lastPage.bytes)
	lease.validity.markCurrent(copied)
	if mayBeReplaced || lease.isEvicting || changed != copied {
		lease.validity.markSuperseded(copied)
		lease.validity.markSuperseded(changed)
		outdated = changed.ExtendTo(copied)
	}
	lease.noteSizeLocked(changed.End)
	return outdated
}

// GetLastWrittenPage returns the last page of the last write through the page cache. Unless mayBeCached is set, that write holds its lock.
func (inode *Inode) GetLastWrittenPage() (page Range, mayBeCached bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.pages.lastPage.bytes, inode.pages.lastPage.mayBeCached
}

// AbandonLastPageDrop notes that the drop of page, from GetLastWrittenPage, stays blocked. It reports false if the drop must be awaited,
// because a request shows that another thread has held the page's lock. Otherwise a write-back fails unless a fill precedes it.
func (inode *Inode) AbandonLastPageDrop(page Range) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.pages.lastPage.hasOtherRequest || slices.ContainsFunc(inode.fills.active, page.Overlaps) {
		return false
	}
	if inode.lease != nil {
		inode.lease.undroppedPages = append(inode.lease.undroppedPages, page)
	}
	return true
}

// Write is the outcome of a write or an allocation.
type Write struct {
	// End is the end of the request. The kernel extends its size to that after a success.
	End                              uint64
	IsCached, IsAppend, IsSuccessful bool
	// MayBePart is set if the call may be an unidentified append, which further requests can continue.
	MayBePart bool
}

// EndWrite follows BeginWrite, except for a write-back.
func (inode *Inode) EndWrite(write Write) (actions Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	size := &inode.size
	if write.IsCached {
		inode.pages.cachedWriteCount--
	}
	if inode.pages.overwritten = (Range{}); inode.lease != nil {
		actions = inode.lease.limitValidityLocked()
	}
	if !write.IsSuccessful && write.IsAppend {
		// The error may report that earlier appends were lost.
		size.noteLostAppends()
	}
	if write.IsSuccessful && !write.IsAppend {
		size.knownSize = max(size.knownSize, write.End)
	}
	if write.IsSuccessful {
		inode.rollback.noteWrite(write.End, size.knownSize, write.MayBePart, inode.now())
	}
	return actions
}

// BeginBuffering notes that a write or an allocation waits for the client until EndBuffering, and so for no fill.
func (inode *Inode) BeginBuffering() { inode.addBufferingCount(1) }

// EndBuffering follows BeginBuffering.
func (inode *Inode) EndBuffering() { inode.addBufferingCount(-1) }

func (inode *Inode) addBufferingCount(change int) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.bufferingCount += change
}

// IsBuffering reports whether the kernel may ignore lowerings because of such a request.
func (inode *Inode) IsBuffering() bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.bufferingCount > 0
}

// SupersedePages follows an open with O_TRUNC, during which the kernel does not suspend write-back.
func (inode *Inode) SupersedePages() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.lease != nil {
		inode.lease.validity.markSuperseded(WholeFile)
	}
}
