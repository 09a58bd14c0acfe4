package content

import (
	"slices"
	"time"
)

// Raise is an admitted raise of the kernel's size. It excludes lowerings until EndRaise or EndRaiseByReply.
type Raise struct {
	// Padded is empty, or its pages must be dropped before the kernel gets the size. EndPaddingDrop follows that drop.
	Padded       Range
	dropSequence uint64
}

// PaddedReader is the caller of a short fill. It keeps the page through a drop, and reads the size only when it next runs.
type PaddedReader struct {
	ThreadID uint32
	FillTime time.Time
}

// MayBeBelow reports whether an open file may stop before size.
func (inode *Inode) MayBeBelow(size uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.files.Total > 0 && inode.size.knownSize < size
}

// MayStatBelow reports whether a stat may return less than size. It can during a truncation that extends the file.
func (inode *Inode) MayStatBelow(size uint64) bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.knownSize < size || size > 0 && !inode.size.pendingExtensionTime.IsZero()
}

// TryBeginRaise admits a raise to size unless a lowering is in progress. A caller that holds page locks can wait
// neither for a lowering nor for a drop, so it is always admitted, and must know that no padding is wrong.
func (inode *Inode) TryBeginRaise(size uint64, holdsPageLocks bool) (Raise, Retry) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	// The kernel discards new reloads until the reply to an allocation, and an older one may wait for a fill that needs them.
	if holdsPageLocks || state.loweringCount == 0 || state.isAllocating && state.loweringCount == len(state.reloadSizes) {
		return state.beginRaise(size, holdsPageLocks), nil
	}
	return Raise{}, inode.changed.subscribe()
}

// TryBeginRaiseInFill is TryBeginRaise for a blocked fill. It admits nothing, and returns nil, if the kernel has size already. It does the
// same, and sets isReloading, during a reload, which can wait for the caller's pages and would then erase those beyond its size.
func (inode *Inode) TryBeginRaiseInFill(size uint64) (_ *Raise, isReloading bool, _ Retry) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	switch state := &inode.size; {
	case len(state.reloadSizes) > 0:
		return nil, true, nil
	case state.loweringCount > 0:
		return nil, false, inode.changed.subscribe()
	case state.knownSize >= size:
		return nil, false, nil
	default:
		return new(state.beginRaise(size, false)), false, nil
	}
}

func (state *sizeState) beginRaise(size uint64, holdsPageLocks bool) Raise {
	state.raiseCount++
	state.noteSize(size)
	if padded := state.getPaddedBytes(size); !holdsPageLocks && !padded.IsEmpty() {
		return Raise{Padded: padded, dropSequence: state.beginDrop()}
	}
	return Raise{}
}

// EndPaddingDrop follows the drop of raise.Padded.
func (inode *Inode) EndPaddingDrop(raise Raise) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.endDrop(raise.dropSequence)
}

// AddPaddedReader precedes the end of a fill's lowering, when the raises that waited for it compete with its caller for a processor.
// It replaces the previous record of threadID.
func (inode *Inode) AddPaddedReader(threadID uint32) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	readers := slices.DeleteFunc(slices.Clone(inode.size.paddedReaders), func(reader PaddedReader) bool { return reader.ThreadID == threadID })
	readers = append(readers, PaddedReader{threadID, inode.now()})
	inode.size.paddedReaders = readers
}

// GetPaddedReaders returns the readers for which a raise must wait, after its drop has woken them. The result must not be modified.
func (inode *Inode) GetPaddedReaders() []PaddedReader {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.size.paddedReaders
}

// RemovePaddedReaders takes the readers that have read the size.
func (inode *Inode) RemovePaddedReaders(readers []PaddedReader) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	isRemoved := func(reader PaddedReader) bool { return slices.Contains(readers, reader) }
	inode.size.paddedReaders = slices.DeleteFunc(slices.Clone(inode.size.paddedReaders), isRemoved)
}

// NoteRaisedSize follows a notification that has raised the kernel's size to size, which the file had after fetchTime.
func (inode *Inode) NoteRaisedSize(size uint64, fetchTime time.Time) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	state := &inode.size
	state.knownSize, inode.rollback.raiseTime = max(state.knownSize, size), inode.now()
	if fetchTime.After(state.pendingExtensionTime) {
		state.pendingExtensionTime = time.Time{}
	}
}

// EndRaise ends a raise whose notification has returned or is not sent.
func (inode *Inode) EndRaise() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.raiseCount--
	inode.changed.broadcast()
}

// EndRaiseByReply ends a raise to the end of written, which the thread that gets the reply completes.
func (inode *Inode) EndRaiseByReply(written Range, threadID uint32) *Extension {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.raiseCount--
	inode.changed.broadcast()
	return inode.size.noteExtension(written, threadID)
}

// SetAllocating marks the raise of a FALLOCATE. The kernel ignores lowerings until its reply, so they yield to it.
func (inode *Inode) SetAllocating(isAllocating bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.size.isAllocating = isAllocating
	inode.changed.broadcast()
}
