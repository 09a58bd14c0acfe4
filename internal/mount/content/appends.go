package content

// After an append the kernel raises its size by the length of the data. If other mounts append too, that size
// lies inside a record. After another mount's truncation it lies beyond the end of the file.

// NoteAppend follows a direct append. It reports whether the caller must determine the file's size, because readers
// may be using the page cache. Otherwise the first fill does; see [Inode.GetUncheckedAppends].
func (inode *Inode) NoteAppend() (needsSize bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.files.cachedReaders > 0 || inode.files.Readers > 0 && inode.pages.mayHavePages() {
		return true
	}
	inode.size.appendSequence++
	return false
}

// NoteAppendEnd precedes a reply that raises the kernel's size to kernelEnd. If that is the file's size, it needs no notification.
func (inode *Inode) NoteAppendEnd(kernelEnd, fileSize uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if state := &inode.size; fileSize == kernelEnd {
		state.knownSize = max(state.knownSize, fileSize)
	} else if fileSize < kernelEnd {
		state.excessEnds = state.excessEnds.ExtendTo(NewRange(kernelEnd, 1))
	}
}

// GetUncheckedAppends reports whether a fill must first raise the size, and then pass sequence to NoteCheckedAppends.
func (inode *Inode) GetUncheckedAppends() (sequence uint64, isUnchecked bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.appendSequence, inode.size.appendSequence != inode.size.checkedAppendSequence
}

// NoteCheckedAppends takes the result of GetUncheckedAppends.
func (inode *Inode) NoteCheckedAppends(sequence uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.checkedAppendSequence = max(inode.size.checkedAppendSequence, sequence)
}

// GetExcessEnds reports whether a fill that ends at end may be cut inside a record, at the end of an append that the file has since outgrown.
// The caller then reads the file's size, and calls BeginRaiseBeyondExcess.
func (inode *Inode) GetExcessEnds(end uint64) (excessEnds Range, mayBeCut bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	excessEnds = inode.size.excessEnds
	return excessEnds, !excessEnds.IsEmpty() && end > excessEnds.Start
}

// BeginRaiseBeyondExcess reports whether it has admitted a raise to fileSize, which needs no drop.
func (inode *Inode) BeginRaiseBeyondExcess(excessEnds Range, fileSize uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	// A fill cannot drop pages. The reader stops at a padded one anyway, and at the size of a reload.
	if !state.getPaddedBytes(fileSize).IsEmpty() || len(state.reloadSizes) > 0 {
		return false
	}
	if state.excessEnds == excessEnds {
		state.excessEnds.Start = max(excessEnds.Start, fileSize)
	}
	if state.knownSize >= fileSize {
		return false
	}
	state.beginRaise(fileSize, true)
	return true
}
