package content

import (
	"slices"
	"time"
)

// maxRecentFillCount bounds [fillState.recent]. Further fills extend the last range.
const maxRecentFillCount = 256

// fillState tracks the READ requests that fill pages. The kernel keeps their pages locked until the reply.
//
// The events of a fill are BeginFill; BeginRead, NoteFill and AdmitShortFill for each attempt; EndRead; and EndFill.
type fillState struct {
	// active holds the bytes of all fills in progress.
	active []Range
	// blocked holds the pages of the fills that wait, and read afterwards. Drops skip them.
	blocked []Range
	// recent includes every page that was filled since the last write through the page cache.
	recent []Range
	// added follows each addition to active or blocked.
	added signal
}

// ReadLease says that data of a content version or a later one may enter the page cache until Deadline.
type ReadLease struct {
	Deadline time.Time
	version  uint64
}

// BeginFill notes that the pages of bytes are locked until EndFill.
func (inode *Inode) BeginFill(bytes Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.fills.active = append(inode.fills.active, bytes)
	inode.fills.added.broadcast()
}

// EndFill takes the argument of BeginFill.
func (inode *Inode) EndFill(bytes Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.fills.active = removeOne(inode.fills.active, bytes)
}

// HasFill reports whether isMatch holds for a fill in progress. isMatch must not call the inode.
func (inode *Inode) HasFill(isMatch func(Range) bool) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return slices.ContainsFunc(inode.fills.active, isMatch)
}

// BlockFill makes drops skip pages until UnblockFill. The fill must read after that.
func (inode *Inode) BlockFill(pages Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.fills.blocked = append(inode.fills.blocked, pages)
	inode.fills.added.broadcast()
}

// UnblockFill takes the argument of BlockFill.
func (inode *Inode) UnblockFill(pages Range) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.fills.blocked = removeOne(inode.fills.blocked, pages)
}

// FindSkippedPages returns the pages of a blocked fill that overlaps pages, or with skipsFills those of any fill.
// If there is none, the channel is closed when there may be one.
func (inode *Inode) FindSkippedPages(pages Range, skipsFills bool) (Range, Retry) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	fills := &inode.fills
	if index := slices.IndexFunc(fills.blocked, pages.Overlaps); index >= 0 {
		return fills.blocked[index], nil
	}
	if index := slices.IndexFunc(fills.active, pages.Overlaps); skipsFills && index >= 0 {
		return fills.active[index].RoundToPages(), nil
	}
	return Range{}, fills.added.subscribe()
}

// BeginRead notes that a fill is about to read. hasUnsavedWrites says whether its file has any.
func (inode *Inode) BeginRead(hasUnsavedWrites bool) (ReadLease, Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages := &inode.pages
	actions := pages.addPages()
	// A page that is filled after a write reflects it too, until the commit changes the version.
	pages.isWritten = pages.isWritten || hasUnsavedWrites
	return ReadLease{Deadline: pages.deadline, version: pages.latestVersion}, actions
}

// NoteFill directly precedes the read of filled. lease is the one that has admitted the fill, or nil.
func (inode *Inode) NoteFill(filled Range, lease *Lease) Actions {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	fills := &inode.fills
	if count := len(fills.recent); count == maxRecentFillCount {
		fills.recent[count-1] = fills.recent[count-1].ExtendTo(filled)
	} else {
		fills.recent = append(fills.recent, filled)
	}
	inode.pages.lastPage.noteRequest(filled)
	if lease == nil {
		return Actions{}
	}
	lease.undroppedPages = slices.DeleteFunc(lease.undroppedPages, filled.Overlaps)
	lease.validity.markCurrent(filled)
	return lease.limitValidityLocked()
}

// EndRead returns the deadline of the reply with the bytes that were read under lease.
func (inode *Inode) EndRead(lease ReadLease, read Range, isShort bool) time.Time {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if isShort {
		// The kernel takes a short read for the end of the file.
		inode.size.knownSize = min(inode.size.knownSize, read.End)
		inode.rollback.lowestSize = min(inode.rollback.lowestSize, read.End)
	}
	if inode.lease != nil && !read.IsEmpty() {
		inode.lease.noteSizeLocked(read.End)
	}
	if inode.pages.latestVersion == lease.version {
		return inode.pages.deadline
	}
	return lease.Deadline
}
