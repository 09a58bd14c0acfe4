package content

import "time"

// pageState tracks the version and the deadline of the kernel's pages.
//
// Pages have no timeout, and an unchanged size and mtime would keep them. So they are compared by content version at every
// point where freshness is promised: an open, a reply with attributes, and a lock. A recall also drops the pages of open
// files, which are watched, and so does the supervisor when their lease ends.
type pageState struct {
	// isTracked is false while the kernel may hold pages that the other fields do not describe.
	isTracked bool
	// hasPages is set if a page was filled since the last drop began.
	hasPages bool
	// isWritten is set if the pages may differ from every committed version.
	isWritten bool
	// oldestVersion is the oldest content version that a page can reflect. latestVersion is the newest one seen.
	oldestVersion, latestVersion uint64
	// drop is the latest one. It is nil once that has ended.
	drop *Drop
	// deadline is when the pages must go unless their version is confirmed again.
	deadline time.Time
	// dropDeadline is the deadline of the pages that the drop in progress has yet to reach.
	dropDeadline time.Time
	recallTime   time.Time
	// cachedWriteCount counts the writes through the page cache in progress, which may hold page locks.
	cachedWriteCount int
	// overwritten holds the pages that a write in progress has added without a lease. Stores to them are ordered before it.
	overwritten Range
	// lastPage is that of the last write through the page cache.
	lastPage lastWrittenPage
}

// Drop is one drop of all pages.
type Drop struct {
	// Done must be closed by the caller that drops the pages, after it has performed the actions of [Inode.EndDrop].
	Done     chan struct{}
	sequence uint64
}

func (pages *pageState) isStale() bool {
	return pages.hasPages && pages.oldestVersion < pages.latestVersion
}

func (pages *pageState) isReusable() bool {
	return pages.isTracked && pages.drop == nil && !pages.isWritten && !pages.isStale()
}

// mayHavePages includes those that a drop has yet to reach.
func (pages *pageState) mayHavePages() bool { return pages.hasPages || pages.drop != nil }

// addPages notes that pages are filled with data of the latest version or a later one.
func (pages *pageState) addPages() Actions {
	if pages.hasPages {
		return Actions{}
	}
	pages.hasPages, pages.oldestVersion = true, pages.latestVersion
	return Actions{PublishesDeadline: true}
}

// ObserveVersion takes a content version that was current after the caller's request began.
func (inode *Inode) ObserveVersion(version uint64) Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return Actions{Drop: inode.observeVersionLocked(version, inode.lease.coversAllPagesLocked())}
}

// ConfirmVersion is ObserveVersion for a version whose pages may stay until deadline. An earlier deadline than the current one is ignored.
func (inode *Inode) ConfirmVersion(version uint64, deadline time.Time) Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	// A drop of many dirty pages would exceed their deadline.
	pages, isCurrent := &inode.pages, inode.lease.coversAllPagesLocked()
	actions := Actions{HasExpiredPages: inode.expiresBeforeLocked(inode.now())}
	// The drop comes first, because the new deadline does not cover the older pages.
	actions.Drop = inode.observeVersionLocked(version, isCurrent)
	if actions.PublishesDeadline = deadline.After(pages.deadline); actions.PublishesDeadline {
		if pages.deadline = deadline; isCurrent {
			pages.dropDeadline = deadline
		}
	}
	return actions
}

// observeVersionLocked begins a drop if readers have older pages. isCurrent says that no page is older.
func (inode *Inode) observeVersionLocked(version uint64, isCurrent bool) *Drop {
	pages := &inode.pages
	if pages.latestVersion = max(pages.latestVersion, version); isCurrent {
		pages.oldestVersion = pages.latestVersion
	}
	if inode.files.Readers > 0 && pages.isStale() {
		return inode.beginDropLocked()
	}
	return nil
}

// Recall notes that another mount changes the file. It reports false if the pages are unaffected.
func (inode *Inode) Recall(isDiverged bool) (actions Actions, isAffected bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	// Under a mapping's write lease no other mount has changed the content, and a drop would detach pinned pages.
	if !isDiverged && inode.lease.coversAllPagesLocked() {
		return Actions{}, false
	}
	if inode.pages.recallTime = inode.now(); inode.files.Readers > 0 && inode.pages.hasPages {
		actions.Drop = inode.beginDropLocked()
	}
	return actions, true
}

// GetRecallTime returns that of the last recall that affected the pages.
func (inode *Inode) GetRecallTime() time.Time {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.pages.recallTime
}

// ExpirePages leaves the pages to the supervisor, which drops them unless their version is confirmed first.
func (inode *Inode) ExpirePages() Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.pages.deadline = inode.now()
	return Actions{PublishesDeadline: true}
}

// DiscardPages drops pages that may hold writes that were lost.
func (inode *Inode) DiscardPages() Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.noteLostAppends()
	return Actions{Drop: inode.beginDropLocked()}
}

// RevokePages drops the pages if the file is open for reading.
func (inode *Inode) RevokePages() (actions Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.files.Readers > 0 {
		actions.Drop = inode.beginDropLocked()
	}
	return actions
}

func (inode *Inode) beginDropLocked() *Drop {
	pages := &inode.pages
	if pages.drop == nil {
		pages.dropDeadline = pages.deadline
	}
	pages.drop = &Drop{Done: make(chan struct{}), sequence: inode.size.beginDrop()}
	pages.hasPages, pages.isWritten = false, false
	return pages.drop
}

// EndDrop follows the notification for drop. isNotified is false if the kernel has refused that and may keep the pages.
func (inode *Inode) EndDrop(drop *Drop, isNotified bool) Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.endDrop(drop.sequence)
	pages := &inode.pages
	pages.isTracked = pages.isTracked && isNotified
	if pages.drop != drop {
		return Actions{}
	}
	pages.drop = nil
	return Actions{PublishesDeadline: true}
}

// GetDrop returns the Done channel of the drop in progress, or nil.
func (inode *Inode) GetDrop() <-chan struct{} {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.pages.drop == nil {
		return nil
	}
	return inode.pages.drop.Done
}

// DropStatus says what a drop may be waiting for.
type DropStatus struct {
	IsDropping, HasFills bool
	// IsBlocked is set if a request other than a fill may hold page locks, or keeps the size from being raised.
	IsBlocked bool
}

// GetDropStatus returns the current status.
func (inode *Inode) GetDropStatus() DropStatus {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	hasFills := len(inode.fills.active) > 0
	return DropStatus{
		IsDropping: inode.pages.drop != nil, HasFills: hasFills,
		IsBlocked: inode.pages.cachedWriteCount > 0 || inode.size.loweringCount > 0 && !hasFills,
	}
}

// GetPageDeadline returns the earliest deadline of any page, and whether there may be one.
func (inode *Inode) GetPageDeadline() (deadline time.Time, mayHavePages bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages := &inode.pages
	if pages.drop != nil && pages.dropDeadline.Before(pages.deadline) {
		return pages.dropDeadline, true
	}
	return pages.deadline, pages.mayHavePages()
}

// ExpiresBefore reports whether a reader has pages whose version must be confirmed before limit.
func (inode *Inode) ExpiresBefore(limit time.Time) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.expiresBeforeLocked(limit)
}

func (inode *Inode) expiresBeforeLocked(limit time.Time) bool {
	return inode.files.Readers > 0 && inode.pages.hasPages && inode.pages.deadline.Before(limit)
}

// MayLagRead reports whether the kernel's pages or size may be older than the result of a direct read.
func (inode *Inode) MayLagRead(read Range) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.pages.mayHavePages() || !read.IsEmpty() && read.End > inode.size.knownSize
}
