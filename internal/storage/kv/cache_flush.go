package kv

import (
	"bytes"
	"slices"
)

// pair is a key and its content at one time.
type pair struct {
	key []byte
	content
	// source is the record of the key. Only the cache's goroutine may use it.
	source *record
}

func (current *record) getPair() pair {
	current.guard.check(current.key, current.message)
	return pair{current.key, current.content, current}
}

// Flush is the writes that bring the base of a Cache up to date. The cache does not touch it before FinishFlush.
type Flush struct {
	pairs []pair
	rows  Rows
	base  Reader
	scans []segmentScan
}

// GetDirtySize estimates the memory that the writes since the last StartFlush occupy, in bytes.
func (cache *Cache) GetDirtySize() int { return cache.dirtySize }

// StartFlush returns the writes since its last call, whose own writes must have reached the base.
// The cache stays usable while they are stored.
func (cache *Cache) StartFlush() Flush {
	cache.FinishFlush()
	cache.pruneUnordered()
	cache.releaseDecoded()
	cache.flushing = make([]pair, 0, len(cache.dirty))
	for _, current := range cache.dirty {
		if current.isDirty && (current.isPresent() || current.mayBeStored) {
			cache.flushing = append(cache.flushing, current.getPair())
			current.isFlushing, current.mayBeStored = true, current.isPresent()
		}
		current.isDirty = false
	}
	clear(cache.dirty)
	cache.dirty, cache.dirtySize = cache.dirty[:0], 0
	return Flush{pairs: cache.flushing, rows: cache.takeDeferredRows(), base: cache.base, scans: cache.filter.startScans()}
}

// FinishFlush tells the cache that the writes of the last StartFlush have reached the base.
func (cache *Cache) FinishFlush() { cache.FinishFlushStep(len(cache.flushing)) }

// FinishFlushStep is FinishFlush for at most maxCount of the writes, which bounds its time. The others stay in memory until a later call.
func (cache *Cache) FinishFlushStep(maxCount int) {
	end := min(cache.finishedCount+maxCount, len(cache.flushing))
	for _, written := range cache.flushing[cache.finishedCount:end] {
		current := written.source
		if current.isFlushing = false; !current.isDirty {
			current.guard.check(current.key, current.message)
			current.setContent(content{value: written.value})
		}
		cache.updateResidence(current)
	}
	if cache.finishedCount = end; end == len(cache.flushing) {
		cache.flushing, cache.finishedCount = nil, 0
		cache.filter.finishScans()
	}
}

// WriteTo encodes the writes and adds them to batch in key order, which a memtable inserts fastest. It must precede FinishFlush.
func (flush Flush) WriteTo(batch Writer) {
	writePairs(batch, flush.pairs)
	writePairs(batch, flush.rows.pairs)
}

// writePairs sorts pairs, whose keys are distinct.
func writePairs(batch Writer, pairs []pair) {
	slices.SortFunc(pairs, func(left, right pair) int { return bytes.Compare(left.key, right.key) })
	for index := range pairs {
		if written := &pairs[index]; written.isPresent() {
			batch.Set(written.key, written.encode(written.key))
		} else {
			batch.Delete(written.key)
		}
	}
}
