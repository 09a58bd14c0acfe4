// Package lockrange implements sets of locked byte ranges.
package lockrange

import (
	"math"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// Mode is the strength of a lock. Modes are ordered.
type Mode = metapb.LockMode

// The modes, from weakest to strongest.
const (
	None      = metapb.LockMode_LOCK_MODE_NONE
	Shared    = metapb.LockMode_LOCK_MODE_SHARED
	Exclusive = metapb.LockMode_LOCK_MODE_EXCLUSIVE
)

// MaxOffset is the last byte that can be locked. A range that ends there extends to the end of the file.
const MaxOffset = math.MaxInt64

// Range is the bytes from Start to End, inclusive, in one mode.
type Range struct {
	Start, End uint64
	Mode       Mode
}

// WholeFile returns the range of all bytes.
func WholeFile(mode Mode) Range { return Range{End: MaxOffset, Mode: mode} }

// IsValid reports whether the range is not empty, ends by MaxOffset and has a known mode.
func (r Range) IsValid() bool {
	return r.Start <= r.End && r.End <= MaxOffset && r.Mode >= None && r.Mode <= Exclusive
}

// ConflictsWith reports whether two owners cannot hold the ranges at once.
func (r Range) ConflictsWith(other Range) bool {
	return r.Start <= other.End && other.Start <= r.End && min(r.Mode, other.Mode) != None && max(r.Mode, other.Mode) == Exclusive
}

// Encode converts the range to its message.
func (r Range) Encode() *metapb.LockRange {
	return &metapb.LockRange{Start: r.Start, End: r.End, Mode: r.Mode}
}

// Decode converts a message to a Range.
func Decode(message *metapb.LockRange) Range {
	return Range{Start: message.GetStart(), End: message.GetEnd(), Mode: message.GetMode()}
}

// EncodeAll converts ranges to messages.
func EncodeAll(ranges []Range) []*metapb.LockRange {
	var messages []*metapb.LockRange
	for _, r := range ranges {
		messages = append(messages, r.Encode())
	}
	return messages
}

// DecodeAll converts messages to ranges.
func DecodeAll(messages []*metapb.LockRange) []Range {
	var ranges []Range
	for _, message := range messages {
		ranges = append(ranges, Decode(message))
	}
	return ranges
}

// Set assigns a mode to every byte. Its ranges are sorted and disjoint, none has
// mode None, and adjacent ones differ in mode. All arguments must be valid ranges.
type Set []Range

// findOverlap returns the indexes of the ranges that overlap [start, end].
func (set Set) findOverlap(start, end uint64) (first, limit int) {
	first = sort.Search(len(set), func(index int) bool { return set[index].End >= start })
	limit = sort.Search(len(set), func(index int) bool { return set[index].Start > end })
	return first, limit
}

// split partitions the bytes of bounds into ranges of one mode each, including None.
func (set Set) split(bounds Range) []Range {
	var parts []Range
	first, limit := set.findOverlap(bounds.Start, bounds.End)
	next := bounds.Start
	for _, r := range set[first:limit] {
		if r.Start > next {
			parts = append(parts, Range{Start: next, End: r.Start - 1})
		}
		parts = append(parts, Range{Start: max(r.Start, next), End: min(r.End, bounds.End), Mode: r.Mode})
		next = r.End + 1
	}
	if next <= bounds.End {
		parts = append(parts, Range{Start: next, End: bounds.End})
	}
	return parts
}

func (set *Set) update(target Range, combine func(old Mode) Mode) {
	// The neighbours are rewritten too, so that they merge with the result.
	first, limit := set.findOverlap(max(target.Start, 1)-1, target.End+1)
	var replacement []Range
	add := func(r Range) {
		if last := len(replacement) - 1; last >= 0 && replacement[last].Mode == r.Mode && replacement[last].End+1 == r.Start {
			replacement[last].End = r.End
		} else if r.Mode != None {
			replacement = append(replacement, r)
		}
	}
	if first < limit && (*set)[first].Start < target.Start {
		add(Range{Start: (*set)[first].Start, End: target.Start - 1, Mode: (*set)[first].Mode})
	}
	for _, part := range set.split(target) {
		part.Mode = combine(part.Mode)
		add(part)
	}
	if first < limit && (*set)[limit-1].End > target.End {
		add(Range{Start: target.End + 1, End: (*set)[limit-1].End, Mode: (*set)[limit-1].Mode})
	}
	*set = slices.Replace(*set, first, limit, replacement...)
}

// Assign gives the bytes of target its mode.
func (set *Set) Assign(target Range) { set.update(target, func(Mode) Mode { return target.Mode }) }

// Raise makes the bytes of target at least as strong as its mode.
func (set *Set) Raise(target Range) {
	set.update(target, func(old Mode) Mode { return max(old, target.Mode) })
}

// Lower makes the bytes of target at most as strong as its mode.
func (set *Set) Lower(target Range) {
	set.update(target, func(old Mode) Mode { return min(old, target.Mode) })
}

// Covers reports whether every byte of target is at least as strong as its mode.
func (set Set) Covers(target Range) bool {
	return !slices.ContainsFunc(set.split(target), func(part Range) bool { return part.Mode < target.Mode })
}

// Exceeds reports whether any byte of target is stronger than its mode.
func (set Set) Exceeds(target Range) bool {
	first, limit := set.findOverlap(target.Start, target.End)
	return slices.ContainsFunc(set[first:limit], func(r Range) bool { return r.Mode > target.Mode })
}

// FindConflict returns the first range that conflicts with target.
func (set Set) FindConflict(target Range) (conflict Range, isFound bool) {
	first, limit := set.findOverlap(target.Start, target.End)
	if index := slices.IndexFunc(set[first:limit], target.ConflictsWith); index >= 0 {
		return set[first+index], true
	}
	return Range{}, false
}

// ListExcess returns the arguments of Lower that make the set nowhere stronger than ceiling.
func (set Set) ListExcess(ceiling Set) []Range {
	var excess []Range
	for _, r := range set {
		for _, part := range ceiling.split(r) {
			if part.Mode < r.Mode {
				excess = append(excess, part)
			}
		}
	}
	return excess
}
