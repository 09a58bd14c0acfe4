package content

import (
	"fmt"
	"slices"
	"syscall"
)

// ErrUnleasedPages refuses a write-back of pages that may lack another mount's change.
var ErrUnleasedPages = fmt.Errorf("the dirty pages were filled under a write lease that has ended: %w", syscall.EIO)

// ErrUnorderedStore refuses a write-back unless its skipped bytes equal the file.
var ErrUnorderedStore = fmt.Errorf("a store to the dirty page may have preceded or followed a write to the same bytes: %w", syscall.EIO)

// Lease is one period in which the mount holds the exclusive write lease for a file's pages.
//
// The kernel reports neither mmap nor a store, so every page can become dirty while a descriptor allows a shared writable mapping.
// Those pages are filled only under the lease. Before it returns they are evicted: written back and dropped. Dirty pages therefore
// never lack another mount's change.
type Lease struct {
	inode   *Inode
	isValid func() bool

	isEvicting, hasStores bool
	// hasMappableFill is set by a fill on a file that allows a shared writable mapping.
	hasMappableFill bool
	validity        pageValidity
	// undroppedPages holds the pages whose drop a write has not awaited, until they are filled again; see [Inode.AbandonLastPageDrop].
	undroppedPages []Range
	// checkedSize is a size that the file has had under the lease.
	checkedSize uint64
}

// BeginLease returns the current lease until its End. isValid reports whether it has not expired, and must not call the inode.
func (inode *Inode) BeginLease(isValid func() bool) *Lease {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.lease = &Lease{inode: inode, isValid: isValid}
	return inode.lease
}

// End follows the eviction.
func (lease *Lease) End() {
	lease.inode.mu.Lock()
	defer lease.inode.mu.Unlock()
	lease.inode.lease = nil
}

// BeginEviction notes that no further fill is admitted.
func (lease *Lease) BeginEviction() {
	lease.inode.mu.Lock()
	defer lease.inode.mu.Unlock()
	lease.isEvicting = true
}

// IsEvicting reports whether the eviction has begun.
func (lease *Lease) IsEvicting() bool {
	lease.inode.mu.Lock()
	defer lease.inode.mu.Unlock()
	return lease.isEvicting
}

// HasStores reports whether a page has been written back.
func (lease *Lease) HasStores() bool {
	lease.inode.mu.Lock()
	defer lease.inode.mu.Unlock()
	return lease.hasStores
}

// NoteMappableFill notes a fill on a file that allows a shared writable mapping.
func (lease *Lease) NoteMappableFill() {
	lease.inode.mu.Lock()
	defer lease.inode.mu.Unlock()
	lease.hasMappableFill = true
}

// coversAllPagesLocked reports whether the pages reflect every commit, because only this mount can have made one.
// A store or a fill on a mappable file proves that the open which drops the pages from before the lease has returned. It accepts nil.
func (lease *Lease) coversAllPagesLocked() bool {
	return lease != nil && (lease.hasStores || lease.hasMappableFill) && lease.isValid()
}

// noteSizeLocked takes the end of a read or write.
func (lease *Lease) noteSizeLocked(end uint64) {
	lease.checkedSize = max(lease.checkedSize, end)
}

// limitValidityLocked ends a lease whose validity has too many ranges. The next one starts with none.
func (lease *Lease) limitValidityLocked() Actions {
	if lease.isEvicting || lease.validity.compact() {
		return Actions{}
	}
	lease.isEvicting = true
	return Actions{EndsLease: lease == lease.inode.lease}
}

// WriteBack says which bytes of dirty pages reach the file.
type WriteBack struct {
	// IsLeased is false if nothing may be written.
	IsLeased bool
	Parts    []Range
	// CheckedSize is a size that the file has had under the lease. A store never extends the file.
	CheckedSize uint64
}

// SelectWriteBack takes the bytes of a write-back. It fails with [ErrUnleasedPages], or returns a result with [ErrUnorderedStore].
func (inode *Inode) SelectWriteBack(dirty Range) (WriteBack, error) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.pages.lastPage.noteRequest(dirty)
	if lease := inode.lease; lease != nil {
		if parts, isLeased := lease.validity.selectWriteBack(dirty); isLeased {
			lease.hasStores = true
			selected := WriteBack{IsLeased: true, Parts: parts, CheckedSize: lease.checkedSize}
			// The page can only be dirty without a fill if another thread held its lock, and so a store may have followed the write.
			if slices.ContainsFunc(lease.undroppedPages, dirty.Overlaps) && !slices.Equal(parts, []Range{dirty}) {
				return selected, ErrUnorderedStore
			}
			return selected, nil
		}
	}
	if overwritten := inode.pages.overwritten; overwritten.ExtendTo(dirty) == overwritten {
		return WriteBack{}, nil
	}
	return WriteBack{}, ErrUnleasedPages
}
