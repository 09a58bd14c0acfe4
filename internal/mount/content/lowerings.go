package content

import "slices"

// A fill that AdmitShortFill refuses makes these events: BeginLowering; CheckNoRaise, while it is blocked; and then, for each
// attempt, a read, a wait for GetExtensionBeyond, AddPadding, and a size check, with a reload if that fails. EndLowering is the last.

// AdmitShortFill reports whether a fill that ends at end may be answered, and then records its padding.
func (inode *Inode) AdmitShortFill(end uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if end < inode.size.upperBound {
		return false
	}
	inode.size.addPadding(end)
	return true
}

// AddPadding records the padding of a fill that ends at end, and that a lowering is about to admit.
func (inode *Inode) AddPadding(end uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.addPadding(end)
}

// BeginLowering excludes further raises until EndLowering, for a caller that has seen the size end.
func (inode *Inode) BeginLowering(end uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.beginLowering(end)
}

func (state *sizeState) beginLowering(end uint64) {
	if state.loweringCount == 0 || end < state.lowestEnd {
		state.lowestEnd = end
	}
	state.loweringCount++
}

// CheckNoRaise admits a lowering when the earlier raises have ended.
func (inode *Inode) CheckNoRaise() Retry {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.changed.retryUnless(inode.size.raiseCount == 0)
}

// EndLowering follows BeginLowering.
func (inode *Inode) EndLowering() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.loweringCount--
	inode.changed.broadcast()
}

// CheckNoAllocation returns a Retry while an allocation waits for the lowerings to end.
func (inode *Inode) CheckNoAllocation() Retry {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.changed.retryUnless(!inode.size.isAllocating)
}

// GetExtensionBeyond returns the extension that may have yet to raise the size beyond end, or nil.
func (inode *Inode) GetExtensionBeyond(end uint64) *Extension {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.getExtensionBeyond(end)
}

// EndExtension notes that the inode's lock has been free since GetExtensionBeyond returned extension.
func (inode *Inode) EndExtension(extension *Extension) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.size.extension == extension {
		inode.size.extension = nil
	}
}

// SizeCheck is a comparison of the kernel's size with an end.
type SizeCheck struct {
	end, sequence uint64
	// hasExtension is set if one could raise the size beyond end after the comparison.
	hasExtension bool
}

// BeginSizeCheck precedes a notification that makes the kernel discard the replies in transit, and then the comparison.
func (inode *Inode) BeginSizeCheck(end uint64) SizeCheck {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return SizeCheck{end, inode.size.sequence, inode.size.getExtensionBeyond(end) != nil}
}

// ConfirmSizeCheck notes that the size was within the end of check. It reports false if a raise has begun since BeginSizeCheck.
func (inode *Inode) ConfirmSizeCheck(check SizeCheck) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	if check.sequence != state.sequence || state.raiseCount > 0 {
		return false
	}
	if !check.hasExtension {
		state.upperBound = min(state.upperBound, check.end)
	}
	return true
}

// BeginReload precedes the supervisor's GETATTR that is to store size. The kernel later erases the rest of that page.
// So size must start a page or its padding, and raises are excluded until EndReload.
func (inode *Inode) BeginReload(size uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.beginLowering(size)
	inode.size.reloadSizes = append(inode.size.reloadSizes, size)
	inode.changed.broadcast()
}

// AnswerReload returns the size for the reply to the supervisor's GETATTR. It reports false if no reload is in progress.
func (inode *Inode) AnswerReload() (size uint64, isReloading bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	if len(state.reloadSizes) == 0 {
		return 0, false
	}
	size = slices.Min(state.reloadSizes)
	state.noteSize(size)
	state.knownSize = min(state.knownSize, size)
	return size, true
}

// EndReload takes the argument of BeginReload.
func (inode *Inode) EndReload(size uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.reloadSizes = removeOne(inode.size.reloadSizes, size)
	inode.size.loweringCount--
	inode.changed.broadcast()
}

// CheckNoReload returns a Retry while a reload is in progress.
func (inode *Inode) CheckNoReload() Retry {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.changed.retryUnless(len(inode.size.reloadSizes) == 0)
}
