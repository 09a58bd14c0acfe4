package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// maxRecentFillCount bounds the ranges of recentFills. Further fills extend the last one.
const maxRecentFillCount = 256

// pageState tracks the kernel's pages of a regular file.
//
// Pages have no timeout, and an unchanged size and mtime would keep them. So
// they are compared by content version at every point where freshness is
// promised: an open, a reply with attributes, and a lock. A recall also drops
// the pages of open files, which are watched, and so does the supervisor when their lease ends.
//
// The kernel discards a reply with attributes that overlaps any notification,
// and would then read with an old size. That does not limit a direct read; see [pageCache.usesDirectIOLocked].
// It still limits sendfile and mappings, so it is raised for every reader.
type pageState struct {
	// files holds the open files.
	files []*openFile
	// readerCount counts the files that can fill pages, cachedReaderCount those of them
	// that have done so or are not opened for direct I/O.
	readerCount, cachedReaderCount int
	// sizeUserCount counts the files for which usesKernelSize holds.
	sizeUserCount int
	// writerCount counts the files that are open for writing.
	writerCount int
	// sizeSequence counts the appends that left the kernel's size unchecked, for lack of
	// a reader that it limits. checkedSizeSequence is its value at the last check.
	sizeSequence, checkedSizeSequence uint64
	// knownSize is a lower bound of the kernel's size. The kernel discards a reply that overlaps
	// another one, so only the first reply, truncations, stores and positional writes raise it.
	knownSize    uint64
	hasKnownSize bool
	mapping      mappingState
	// appendCount counts the direct appends that have begun.
	appendCount uint64
	// appendPause is nil unless appends wait for a reader.
	appendPause *appendPause
	// recentFills includes every page that was filled since the last write through the page cache.
	recentFills []content.Range
	// lastPage is that of the last write through the page cache.
	lastPage lastWrittenPage
	// cachedWriteCount counts the writes through the page cache in progress, which may hold page locks.
	cachedWriteCount int
	// isWatchStarted is set while each recall renews the lease; see [handler.startWatch].
	isWatchStarted bool
	// isTracked is false while the kernel may hold pages that the other fields do not describe.
	isTracked bool
	// hasPages is set if a page was filled since the last drop began.
	hasPages bool
	// isWritten is set if the pages may differ from every committed version.
	isWritten bool
	// oldestVersion is the oldest content version that a page can reflect. latestVersion is the newest one seen.
	oldestVersion, latestVersion uint64
	// dropped is closed when the latest drop has completed. It is nil if none is in progress.
	dropped chan struct{}
	// deadline is when the pages must go unless their version is confirmed again.
	deadline time.Time
	// dropDeadline is the deadline of the pages that the drop in progress has yet to reach.
	dropDeadline time.Time
	recallTime   time.Time
}

// lastWrittenPage tracks whether a write holds the lock of its last page until the reply. It does if that page was not up to date.
type lastWrittenPage struct {
	bytes content.Range
	// mayBeCached is set if the page had entered the cache under the current lease.
	mayBeCached bool
	// hasOtherRequest is set by a later fill or write-back of the page, which the write's lock would have prevented.
	hasOtherRequest bool
}

func (page *lastWrittenPage) noteRequest(bytes content.Range) {
	page.hasOtherRequest = page.hasOtherRequest || page.bytes.Overlaps(bytes)
}

// getDeadline returns the earliest deadline of any page.
func (pages *pageState) getDeadline() time.Time {
	if pages.dropped != nil && pages.dropDeadline.Before(pages.deadline) {
		return pages.dropDeadline
	}
	return pages.deadline
}

func (pages *pageState) isStale() bool {
	return pages.hasPages && pages.oldestVersion < pages.latestVersion
}

func (pages *pageState) isReusable() bool {
	return pages.isTracked && pages.dropped == nil && !pages.isWritten && !pages.isStale()
}

// isCurrentUnderLeaseLocked reports whether the pages need no drop until the eviction of a mapping's write lease, which has not begun.
func (pages *pageState) isCurrentUnderLeaseLocked() bool {
	lease := pages.mapping.lease
	return pages.isTracked && pages.dropped == nil && lease.coversAllPagesLocked() && !lease.isEvicting
}

// observeVersion notes current attributes, and reports whether readers have older pages. isCurrent says that no page is older.
func (pages *pageState) observeVersion(attributes *client.Attributes, isCurrent bool) (needsDrop bool) {
	pages.latestVersion = max(pages.latestVersion, attributes.ContentVersion)
	if isCurrent {
		pages.oldestVersion = pages.latestVersion
	}
	return pages.readerCount > 0 && pages.isStale()
}

// mayLagRead reports whether the kernel's pages or size may be older than the result of a direct read.
func (pages *pageState) mayLagRead(read content.Range) bool {
	return pages.hasPages || pages.dropped != nil || !read.IsEmpty() && read.End > pages.knownSize
}

// noteFill precedes the read of pages. writeLease may be nil.
func (pages *pageState) noteFill(writeLease *mappingLease, filled content.Range) {
	if count := len(pages.recentFills); count == maxRecentFillCount {
		pages.recentFills[count-1] = pages.recentFills[count-1].ExtendTo(filled)
	} else {
		pages.recentFills = append(pages.recentFills, filled)
	}
	pages.lastPage.noteRequest(filled)
	if writeLease != nil {
		writeLease.undroppedPages = slices.DeleteFunc(writeLease.undroppedPages, filled.Overlaps)
		writeLease.validity.markCurrent(filled)
		writeLease.limitValidityLocked()
	}
}

// noteDirectWrite returns the bytes whose pages must be dropped. Linux 6.1 drops none itself, and 6.6 only before the write.
func (pages *pageState) noteDirectWrite(changed content.Range) (outdated content.Range) {
	if lease := pages.mapping.lease; lease != nil {
		lease.validity.markSuperseded(changed)
		lease.noteSizeLocked(changed.End)
	}
	if pages.readerCount > 0 && (pages.hasPages || pages.dropped != nil) {
		return changed
	}
	return content.Range{}
}

// noteCachedWrite is noteDirectWrite for data that the kernel has copied to its pages. Only for an append can changed differ from copied.
func (pages *pageState) noteCachedWrite(copied, changed content.Range) (outdated content.Range) {
	// The kernel unlocks a page before it sends the data. If the page was dropped and filled meanwhile, it lacks them.
	mayBeReplaced := slices.ContainsFunc(pages.recentFills, copied.Overlaps)
	pages.recentFills, pages.lastPage = nil, lastWrittenPage{bytes: copied.GetLastPage()}
	lease := pages.mapping.lease
	if lease == nil {
		// Only the pages that the data covers are valid, and they must not stay without a lease.
		pages.mapping.overwritten = copied.GetCoveredPages()
		return copied.GetCoveredPages()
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

// selectWriteBack returns the lease under which dirty was filled, with the parts to write and its checkedSize.
// The lease is nil if nothing may be written. With errUnorderedStore, the other bytes of dirty must equal the file.
func (pages *pageState) selectWriteBack(dirty content.Range) (_ *mappingLease, parts []content.Range, checkedSize uint64, _ error) {
	pages.lastPage.noteRequest(dirty)
	mapping := &pages.mapping
	if lease := mapping.lease; lease != nil {
		if parts, isLeased := lease.validity.selectWriteBack(dirty); isLeased {
			lease.hasStores = true
			// The page can only be dirty without a fill if another thread held its lock, and so a store may have followed the write.
			if slices.ContainsFunc(lease.undroppedPages, dirty.Overlaps) && !slices.Equal(parts, []content.Range{dirty}) {
				return lease, parts, lease.checkedSize, errUnorderedStore
			}
			return lease, parts, lease.checkedSize, nil
		}
	}
	if mapping.overwritten.ExtendTo(dirty) == mapping.overwritten {
		return nil, nil, 0, nil
	}
	return nil, nil, 0, errUnleasedPages
}
