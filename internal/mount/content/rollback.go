package content

import "time"

// rollbackDetector bounds the sizes that the kernel may have put in a request: as the offset of an append, or as
// the size with which fuse_direct_IO rolls back a failed write. It can do so only while the caller holds the inode's lock.
type rollbackDetector struct {
	// lowestSize is a lower bound of the kernel's sizes since the last change by this mount. A notification can raise
	// the size after a call has read it, whereas a change waits for the inode's lock.
	lowestSize uint64
	// raiseTime is that of the last write or size notification. The kernel discards the replies to earlier requests.
	raiseTime time.Time
	// confirmTime is the last time at which no call is known to have held an earlier size: the inode's lock was free, or a write ended.
	confirmTime time.Time
	// partEnd is the end of the last write if that may be a part of an unidentified append, or 0. The kernel
	// sends the next part at that offset, although it raises its size only after the last one.
	partEnd uint64
}

// noteWrite follows a successful write that ends at end. The kernel has at least knownSize by now.
func (detector *rollbackDetector) noteWrite(end, knownSize uint64, mayBePart bool, now time.Time) {
	detector.lowestSize, detector.partEnd = max(detector.lowestSize, end), end
	detector.raiseTime, detector.confirmTime = now, now
	if !mayBePart {
		detector.lowestSize, detector.partEnd = max(detector.lowestSize, knownSize), 0
	}
}

// MayBeKernelSize reports whether the call in progress, which holds the inode's lock, may have taken size from the kernel's inode.
func (inode *Inode) MayBeKernelSize(size uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.rollback.lowestSize <= size && size <= inode.size.upperBound
}

// ContinuesAppend reports whether a write at offset may be the next part of an unidentified append.
func (inode *Inode) ContinuesAppend(offset uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return offset > 0 && offset == inode.rollback.partEnd
}

// AreRaisesConfirmed reports whether the kernel's size has not been raised since the call in progress took the inode's lock.
func (inode *Inode) AreRaisesConfirmed() bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.raiseCount == 0 && !inode.rollback.raiseTime.After(inode.rollback.confirmTime)
}

// NoteRefusedWrite notes that the call in progress ends, so that the next one reads the kernel's size again.
func (inode *Inode) NoteRefusedWrite() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	rollback := &inode.rollback
	rollback.lowestSize, rollback.partEnd, rollback.confirmTime = max(rollback.lowestSize, inode.size.knownSize), 0, inode.now()
}

// Confirmation is a wait for the inode's lock, after which no call holds a size from before the raises so far.
type Confirmation struct {
	size      uint64
	startTime time.Time
}

// BeginConfirmation reports false if no raise needs one. It changes nothing.
func (inode *Inode) BeginConfirmation() (_ Confirmation, isNeeded bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return Confirmation{inode.size.knownSize, inode.now()}, inode.rollback.lowestSize < inode.size.knownSize
}

// EndConfirmation notes that the inode's lock has been free since BeginConfirmation.
func (inode *Inode) EndConfirmation(confirmation Confirmation) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	rollback := &inode.rollback
	rollback.lowestSize = max(rollback.lowestSize, min(confirmation.size, inode.size.knownSize))
	if confirmation.startTime.After(rollback.confirmTime) {
		rollback.confirmTime = confirmation.startTime
	}
}
