package kv

import (
	"slices"
	"strings"
)

// pair is a key and its value, which is nil if the key is absent.
type pair struct {
	key   string
	value []byte
}

// Flush is the writes that bring the base of a Cache up to date. The cache does not touch it before FinishFlush.
type Flush struct {
	pairs []pair
	base  Reader
	scans []prefixScan
}

// GetDirtySize estimates the memory that the writes since the last StartFlush occupy, in bytes.
func (cache *Cache) GetDirtySize() int { return cache.dirtySize }

// StartFlush returns the writes since its last call, whose own writes must have reached the base.
// The cache stays usable while they are stored.
func (cache *Cache) StartFlush() Flush {
	cache.FinishFlush()
	cache.pruneUnordered()
	flush := Flush{pairs: make([]pair, 0, len(cache.dirty)), base: cache.base, scans: cache.filter.startScans()}
	for _, current := range cache.dirty {
		if current.isDirty && (current.value != nil || current.mayBeStored) {
			flush.pairs = append(flush.pairs, pair{current.key, current.value})
			current.isFlushing, current.mayBeStored = true, current.value != nil
			cache.flushing = append(cache.flushing, current)
		}
		current.isDirty = false
	}
	cache.dirty, cache.dirtySize = nil, 0
	return flush
}

// FinishFlush tells the cache that the writes of the last StartFlush have reached the base.
func (cache *Cache) FinishFlush() {
	for _, current := range cache.flushing {
		current.isFlushing = false
		cache.updateResidence(current)
	}
	cache.flushing = nil
	cache.filter.finishScans()
}

// WriteTo adds the writes to batch in key order, which a memtable inserts fastest.
func (flush Flush) WriteTo(batch Writer) {
	slices.SortFunc(flush.pairs, func(left, right pair) int { return strings.Compare(left.key, right.key) })
	var key []byte
	for _, written := range flush.pairs {
		if key = append(key[:0], written.key...); written.value == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, written.value)
		}
	}
}
