package content

import (
	"math"
	"sync/atomic"
	"time"
)

// unknownSize exceeds every size.
const unknownSize = math.MaxUint64

// sizeState keeps the kernel from serving the zeros with which it pads a short READ.
//
// The kernel serves a page up to its own size of the file. That size exceeds the file's after another mount's truncation,
// and again after each append, whose offset the kernel takes from it. A short READ lowers it, unless a reply or a notification
// overlaps the READ, and no notification does. So two invariants hold:
//
//   - A short fill is answered only if the kernel's size is within its end. Otherwise a lowering first makes it so.
//   - A raise of the size beyond the end of a short fill first drops its pages.
//
// Lowerings and raises exclude each other, and lowerings go first.
//
// The kernel discards a reply with attributes that overlaps any notification, and would then read with an old size.
// That does not limit a direct read. It still limits sendfile and mappings, so the size is raised for every reader.
type sizeState struct {
	// knownSize is a lower bound of the kernel's size. The kernel discards a reply that overlaps
	// another one, so only the first reply, truncations, notifications and positional writes raise it.
	knownSize    uint64
	hasKnownSize bool
	// pendingExtensionTime is that of a truncation or allocation that has raised knownSize, although only its caller raises the kernel's size.
	// It is zero once a later notification has done so.
	pendingExtensionTime time.Time
	// upperBound is at least the kernel's size, also after the raises that are in transit. sequence counts the raises that can defeat a lowering.
	upperBound, sequence uint64
	// padding is that of the fills that no drop covers, and droppingPadding that of the others, until the drop has completed.
	padding, droppingPadding padding
	dropSequence             uint64
	// paddedReaders holds the callers of the fills that needed a lowering, until they have read the size. It is replaced, never modified.
	paddedReaders []PaddedReader
	// extension is the last one, until its caller is known to have released the inode's lock.
	extension *Extension
	// excessEnds includes the sizes that appends have set beyond the end of the file. One can lie inside a later record.
	excessEnds Range
	// appendSequence counts the appends that left the kernel's size unchecked, for lack of
	// a reader that it limits. checkedAppendSequence is its value at the last check.
	appendSequence, checkedAppendSequence uint64

	raiseCount, loweringCount int
	// lowestEnd is the lowest size that a lowering in progress has seen.
	lowestEnd uint64
	// reloadSizes holds the sizes that the reloads in progress are to store. Each reload is a lowering.
	reloadSizes []uint64
	// isAllocating is set while a FALLOCATE waits to be admitted as an extension. Its caller holds the inode's lock.
	isAllocating bool
	// bufferingCount counts the WRITE and FALLOCATE requests that wait for the client.
	bufferingCount int
}

// Extension is a reply whose caller raises the size under the inode's lock when it wakes. No notification cancels that.
type Extension struct {
	// Written ends at the new size. Linux 7.3 drops its pages before it raises the size, and 6.1 does not.
	Written  Range
	ThreadID uint32
	// IsAnswered must be set once the reply has been written.
	IsAnswered atomic.Bool
}

// padding is the lowest end of some short fills. The zero value is that of none.
type padding struct {
	start     uint64
	isPresent bool
}

func (pad padding) isBelow(size uint64) bool { return pad.isPresent && pad.start < size }

func (pad padding) merge(other padding) padding {
	if !other.isPresent || pad.isBelow(other.start) {
		return pad
	}
	return other
}

// noteSize precedes anything that can give the kernel size.
func (state *sizeState) noteSize(size uint64) {
	if size > state.lowestEnd || state.loweringCount == 0 {
		state.sequence++
	}
	state.upperBound = max(state.upperBound, size)
}

// noteExtension is noteSize for a reply that is an extension.
func (state *sizeState) noteExtension(written Range, threadID uint32) *Extension {
	state.noteSize(written.End)
	state.extension = &Extension{Written: written, ThreadID: threadID}
	return state.extension
}

// notePendingExtension precedes the change of knownSize to size by a truncation or allocation.
func (state *sizeState) notePendingExtension(size uint64, now time.Time) {
	if size > state.knownSize {
		state.pendingExtensionTime = now
	}
}

// noteLostAppends notes that the kernel's size may count appends that never reach the file.
func (state *sizeState) noteLostAppends() {
	state.excessEnds = state.excessEnds.ExtendTo(Range{0, min(state.upperBound, WholeFile.End) + 1})
}

// getExtensionBeyond returns the extension that may have yet to raise the size beyond end, or nil.
// It never expires, because its caller can stall for any time.
func (state *sizeState) getExtensionBeyond(end uint64) *Extension {
	if latest := state.extension; latest != nil && latest.Written.End > end {
		return latest
	}
	return nil
}

func (state *sizeState) addPadding(end uint64) {
	state.padding = state.padding.merge(padding{end, true})
}

// getPaddedBytes returns the bytes whose pages must be dropped before the kernel gets size.
func (state *sizeState) getPaddedBytes(size uint64) Range {
	if pad := state.padding.merge(state.droppingPadding); pad.isBelow(size) {
		return Range{pad.start, WholeFile.End}
	}
	return Range{}
}

// beginDrop precedes a drop of all padded pages. Its result is for endDrop.
func (state *sizeState) beginDrop() uint64 {
	state.padding, state.droppingPadding = padding{}, state.padding.merge(state.droppingPadding)
	state.dropSequence++
	return state.dropSequence
}

func (state *sizeState) endDrop(dropSequence uint64) {
	if dropSequence == state.dropSequence {
		state.droppingPadding = padding{}
	}
}
