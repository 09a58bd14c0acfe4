package mount

import (
	"math"
	"sync/atomic"

	"github.com/kivane/kivo/internal/mount/content"
)

// unknownSize is the upper bound of a size that an earlier daemon may have set.
const unknownSize = math.MaxUint64

// sizeOrder keeps the kernel from serving the zeros with which it pads a short READ. It has no I/O, clock or lock.
//
// The kernel serves a page up to its own size of the file. That size exceeds the file's after another mount's truncation,
// and again after each append, whose offset the kernel takes from it. A short READ lowers it, unless a reply or a notification
// overlaps the READ, and no notification does. So two invariants hold:
//
//   - A short fill is answered only if the kernel's size is within its end. Otherwise a lowering first makes it so.
//   - A raise of the size beyond the end of a short fill first drops its pages.
//
// Lowerings and raises exclude each other, and lowerings go first.
type sizeOrder struct {
	// upperBound is at least the kernel's size, also after the raises that are in transit. sequence counts the raises that can defeat a lowering.
	upperBound, sequence uint64
	// padding is that of the fills that no drop covers, and droppingPadding that of the others, until the drop has completed.
	padding, droppingPadding padding
	dropSequence             uint64
	// extension is the last one, until its caller is known to have released the inode's lock.
	extension *extension
	// excessEnds includes the sizes that appends have set beyond the end of the file. One can lie inside a later record.
	excessEnds content.Range

	raiseCount, loweringCount int
	// lowestEnd is the lowest size that a lowering in progress has seen.
	lowestEnd uint64
}

// extension is a reply whose caller raises the size under the inode's lock when it wakes. No notification cancels that.
type extension struct {
	// written ends at the new size. Linux 7.3 drops its pages before it raises the size, and 6.1 does not.
	written  content.Range
	threadID uint32
	// isAnswered is set once the reply has been written.
	isAnswered atomic.Bool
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
func (order *sizeOrder) noteSize(size uint64) {
	if size > order.lowestEnd || order.loweringCount == 0 {
		order.sequence++
	}
	order.upperBound = max(order.upperBound, size)
}

// noteExtension is noteSize for a reply that is an extension.
func (order *sizeOrder) noteExtension(reply *reply, written content.Range) {
	order.noteSize(written.End)
	order.extension = &extension{written: written, threadID: reply.threadID}
	reply.extension = order.extension
}

// noteLostAppends notes that the kernel's size may count appends that never reach the file.
func (order *sizeOrder) noteLostAppends() {
	order.excessEnds = order.excessEnds.ExtendTo(content.Range{Start: 0, End: min(order.upperBound, content.WholeFile.End) + 1})
}

// getExtensionBeyond returns the extension that may have yet to raise the size beyond end, or nil.
// It never expires, because its caller can stall for any time.
func (order *sizeOrder) getExtensionBeyond(end uint64) *extension {
	if latest := order.extension; latest != nil && latest.written.End > end {
		return latest
	}
	return nil
}

// admitShortFill reports whether a fill that ends at end may be answered, and then records its padding.
func (order *sizeOrder) admitShortFill(end uint64) bool {
	if end < order.upperBound {
		return false
	}
	order.addPadding(end)
	return true
}

// getPaddedBytes returns the bytes whose pages must be dropped before the kernel gets size.
func (order *sizeOrder) getPaddedBytes(size uint64) content.Range {
	if pad := order.padding.merge(order.droppingPadding); pad.isBelow(size) {
		return content.Range{Start: pad.start, End: content.WholeFile.End}
	}
	return content.Range{}
}

// beginDrop precedes a drop of all padded pages. Its result is for endDrop.
func (order *sizeOrder) beginDrop() uint64 {
	order.padding, order.droppingPadding = padding{}, order.padding.merge(order.droppingPadding)
	order.dropSequence++
	return order.dropSequence
}

func (order *sizeOrder) endDrop(dropSequence uint64) {
	if dropSequence == order.dropSequence {
		order.droppingPadding = padding{}
	}
}

// beginLowering excludes further raises until loweringCount is decremented.
func (order *sizeOrder) beginLowering(end uint64) {
	if order.loweringCount == 0 || end < order.lowestEnd {
		order.lowestEnd = end
	}
	order.loweringCount++
}

// sizeCheck is a comparison of the kernel's size with end.
type sizeCheck struct {
	end, sequence uint64
	// hasExtension is set if one could raise the size beyond end after the comparison.
	hasExtension bool
}

func (order *sizeOrder) beginCheck(end uint64) sizeCheck {
	return sizeCheck{end, order.sequence, order.getExtensionBeyond(end) != nil}
}

// confirmCheck notes that the size was within check.end. It reports false if a raise has begun since beginCheck.
func (order *sizeOrder) confirmCheck(check sizeCheck) bool {
	if check.sequence != order.sequence || order.raiseCount > 0 {
		return false
	}
	if !check.hasExtension {
		order.upperBound = min(order.upperBound, check.end)
	}
	return true
}

func (order *sizeOrder) addPadding(end uint64) {
	order.padding = order.padding.merge(padding{end, true})
}
