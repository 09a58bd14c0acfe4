package content

import (
	"slices"

	"github.com/kivane/kivo/internal/posix/lockrange"
)

// maxValidityRangeCount bounds the ranges of one [pageValidity].
const maxValidityRangeCount = 1 << 15

// The states of a byte, in the order of lockrange's modes. A byte with neither is unleased: it has
// not entered the page cache under the current lease.
const (
	// byteSuperseded was changed in the file after its page was filled.
	byteSuperseded = lockrange.Shared
	// byteCurrent equals the file, except for stores through a mapping.
	byteCurrent = lockrange.Exclusive
)

// pageValidity decides which bytes of a dirty page may reach the file.
//
// The kernel writes back whole pages. A write that bypasses a page therefore supersedes its bytes, and
// drops the page before it returns, so a store to those bytes is ordered before the write. The bytes stay
// superseded until the page is filled again: only a READ proves that its write-back has completed.
type pageValidity struct {
	states lockrange.Set
}

func encodeState(bytes Range, state lockrange.Mode) lockrange.Range {
	return lockrange.Range{Start: bytes.Start, End: bytes.End - 1, Mode: state}
}

// markCurrent precedes the read that fills pages, or follows a write through the page cache.
func (validity *pageValidity) markCurrent(bytes Range) {
	validity.states.Assign(encodeState(bytes, byteCurrent))
}

// markSuperseded follows a change that cached pages may lack.
func (validity *pageValidity) markSuperseded(bytes Range) {
	validity.states.Lower(encodeState(bytes, byteSuperseded))
}

// isLeased reports whether all of bytes have entered the page cache under the lease.
func (validity *pageValidity) isLeased(bytes Range) bool {
	return validity.states.Covers(encodeState(bytes, byteSuperseded))
}

// selectWriteBack returns the parts of dirty that must be written. It reports false if dirty predates the lease.
func (validity *pageValidity) selectWriteBack(dirty Range) (parts []Range, isLeased bool) {
	if !validity.isLeased(dirty) {
		return nil, false
	}
	next := dirty.Start
	for _, skipped := range (lockrange.Set{encodeState(dirty, byteCurrent)}).ListExcess(validity.states) {
		parts, next = append(parts, Range{next, skipped.Start}), skipped.End+1
	}
	return slices.DeleteFunc(append(parts, Range{next, dirty.End}), Range.IsEmpty), true
}

// compact reports false if the ranges exceed their limit even without the unleased ones. Those
// serve only to refuse pages that were dropped before the lease began, thousands of requests ago.
func (validity *pageValidity) compact() bool {
	if len(validity.states) <= maxValidityRangeCount {
		return true
	}
	compacted := lockrange.Set{encodeState(WholeFile, byteCurrent)}
	for _, part := range validity.states {
		compacted.Assign(part)
	}
	validity.states = compacted
	return len(compacted) <= maxValidityRangeCount/2
}
