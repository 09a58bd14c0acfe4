package kv

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// maxFilterSize, in bytes, holds about 5 million keys.
	maxFilterSize  = 16 << 20
	maxPrefixCount = 4096
	// segmentOverhead estimates the bytes of a loaded segment besides its words, and of an unloaded one next to it.
	segmentOverhead = 384
)

// getSize returns the segment's part of keyFilter.size.
func (segment *filterSegment) getSize() int {
	if segment.words == nil {
		return 0
	}
	return segmentOverhead + 8*len(segment.words)
}

// makeRoom evicts the least recently used part of a full filter. No scan may be in progress.
func (filter *keyFilter) makeRoom() {
	if len(filter.prefixes) < maxPrefixCount && filter.size <= filter.maxSize {
		return
	}
	if len(filter.prefixes) == maxPrefixCount {
		filter.evictPrefixes()
	}
	if filter.size > filter.maxSize {
		filter.evictSegments()
	}
	filter.waiting = slices.DeleteFunc(filter.waiting, func(segment *filterSegment) bool { return !segment.isWaiting })
}

func (filter *keyFilter) unloadSegment(segment *filterSegment) {
	filter.size -= segment.getSize()
	*segment = filterSegment{start: segment.start, end: segment.end}
}

// compareUse orders segments from the least recently used one.
func compareUse(left, right *filterSegment) int {
	return cmp.Or(cmp.Compare(left.useTime, right.useTime), cmp.Compare(left.start, right.start))
}

func (segment *filterSegment) isIdle() bool { return segment.words == nil && !segment.isWaiting }

// evictPrefixes forgets the prefixes that rarely miss, and the least recently used ones above three quarters of maxPrefixCount.
func (filter *keyFilter) evictPrefixes() {
	maps.DeleteFunc(filter.prefixes, func(_ string, prefix *filteredPrefix) bool {
		return len(prefix.segments) == 1 && prefix.segments[0].isIdle()
	})
	var lastUsed []*filterSegment
	for _, prefix := range filter.prefixes {
		lastUsed = append(lastUsed, slices.MaxFunc(prefix.segments, compareUse))
	}
	slices.SortFunc(lastUsed, compareUse)
	for _, oldest := range lastUsed[:max(len(lastUsed)-maxPrefixCount*3/4, 0)] {
		prefix := oldest.start[:filter.prefixSize]
		for _, segment := range filter.prefixes[prefix].segments {
			filter.unloadSegment(segment)
		}
		delete(filter.prefixes, prefix)
	}
}

// evictSegments unloads the least recently used segments above seven eighths of maxSize.
func (filter *keyFilter) evictSegments() {
	var segments []*filterSegment
	for _, prefix := range filter.prefixes {
		segments = append(segments, prefix.segments...)
	}
	slices.SortFunc(segments, compareUse)
	for ; filter.size > filter.maxSize*7/8; segments = segments[1:] {
		filter.unloadSegment(segments[0])
	}
	for _, prefix := range filter.prefixes {
		filter.mergeUnloadedSegments(prefix)
	}
}

// mergeUnloadedSegments keeps the number of segments proportional to keyFilter.size.
func (filter *keyFilter) mergeUnloadedSegments(prefix *filteredPrefix) {
	merged := []*filterSegment{prefix.segments[0]}
	for _, segment := range prefix.segments[1:] {
		if last := merged[len(merged)-1]; last.words == nil && segment.words == nil {
			last.end = segment.end
			filter.unloadSegment(segment)
		} else {
			merged = append(merged, segment)
		}
	}
	prefix.segments = merged
}
