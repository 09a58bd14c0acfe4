package content

import "time"

// Reply is a reply with attributes.
type Reply struct {
	Size uint64
	// StartTime is that of its request.
	StartTime time.Time
	ThreadID  uint32
	// IsForced is set if the kernel stores the reply even after a notification.
	IsForced bool
	// IsLocked is set for a SETATTR or LINK, whose caller sets the size under the inode's lock.
	IsLocked bool
	// Erasure is the result of BeginErasure for the request, or nil.
	Erasure *Erasure
}

// NoteReply precedes reply. It returns nil unless reply.IsLocked is set.
func (inode *Inode) NoteReply(reply Reply) *Extension {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if rollback := &inode.rollback; reply.IsForced || !reply.StartTime.Before(rollback.raiseTime) {
		rollback.lowestSize = min(rollback.lowestSize, reply.Size)
	}
	if reply.Erasure != nil && reply.Erasure == inode.erasure {
		inode.erasure.start = reply.Size
	}
	if reply.IsLocked {
		return inode.size.noteExtension(Range{reply.Size, reply.Size}, reply.ThreadID)
	}
	inode.size.noteSize(reply.Size)
	return nil
}

// ObserveSize takes a size that the file had during the caller's request, and that its reply may give to the kernel.
func (inode *Inode) ObserveSize(size uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if state := &inode.size; !state.hasKnownSize || size < state.knownSize {
		state.knownSize, state.hasKnownSize = size, true
	}
}

// NoteDiscardedReply notes that the kernel may not store the size of a reply in transit.
func (inode *Inode) NoteDiscardedReply() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.knownSize = 0
}

// MayExceed reports whether the kernel's size may be larger than size.
func (inode *Inode) MayExceed(size uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.upperBound > size
}

// NoteLockHolder notes a request whose caller holds the inode's lock, which the previous holder has therefore released.
func (inode *Inode) NoteLockHolder() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.extension = nil
	inode.endErasureLocked()
}

// NoteTruncation comes between this mount's truncation and its reply, which sets the kernel's size.
func (inode *Inode) NoteTruncation(size uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	state.notePendingExtension(size, inode.now())
	state.knownSize, state.hasKnownSize = size, true
	// The caller holds the inode's lock, so no append continues.
	inode.rollback.lowestSize, inode.rollback.partEnd = size, 0
	// The kernel drops the pages if the size changes, and an extension makes the padding a real hole.
	state.padding = padding{}
}

// NoteAllocation precedes EndWrite for an allocation that extends the file to end at least.
func (inode *Inode) NoteAllocation(end uint64) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.notePendingExtension(end, inode.now())
}
