package kv

import (
	"bytes"
	"slices"
	"strings"
)

const (
	maxResidentRangeCount  = 64
	maxResidentRecordCount = 32 << 10
)

// residentRange is the keys with one prefix. While it is loaded, the cache has every
// one that is present, so neither a miss nor a scan reads the base or steps over its tombstones.
type residentRange struct {
	prefix, end      []byte
	recordCount      int
	isLoaded, isUsed bool
}

func (current *record) setResident(resident *residentRange) {
	if current.resident != nil {
		current.resident.recordCount--
	}
	if current.resident = resident; resident != nil {
		resident.recordCount++
	}
}

// GetPrefixEnd returns the lowest key above all keys that start with prefix, which must have a byte below 0xff.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return append(prefix[:length-1:length-1], prefix[length-1]+1)
}

// Retain keeps the keys that start with prefix in memory, unless they are too many or
// overlap another retained prefix. It changes the speed of reads and never their results.
func (cache *Cache) Retain(prefix []byte) {
	position, isFound := cache.searchRanges(prefix)
	if isFound {
		cache.ranges[position].isUsed = true
		return
	}
	isOverlapping := (position > 0 && bytes.HasPrefix(prefix, cache.ranges[position-1].prefix)) ||
		(position < len(cache.ranges) && bytes.HasPrefix(cache.ranges[position].prefix, prefix))
	if !isOverlapping && len(cache.ranges) < maxResidentRangeCount {
		resident := &residentRange{prefix: bytes.Clone(prefix), end: GetPrefixEnd(prefix), isUsed: true}
		cache.loadRange(resident)
		cache.ranges = slices.Insert(cache.ranges, position, resident)
	}
}

// ReleaseUnusedRanges forgets the prefixes that were not retained since its last call, and those that had too many keys.
func (cache *Cache) ReleaseUnusedRanges() {
	cache.ranges = slices.DeleteFunc(cache.ranges, func(resident *residentRange) bool {
		if !resident.isUsed {
			cache.unloadRange(resident)
		}
		resident.isUsed = false
		return !resident.isLoaded
	})
}

func (cache *Cache) searchRanges(key []byte) (position int, isFound bool) {
	return slices.BinarySearchFunc(cache.ranges, key, func(resident *residentRange, key []byte) int { return bytes.Compare(resident.prefix, key) })
}

// findLoadedRange returns the loaded range that contains key, or nil.
func (cache *Cache) findLoadedRange(key []byte) *residentRange {
	position, isFound := cache.searchRanges(key)
	if !isFound {
		position--
	}
	if position >= 0 && cache.ranges[position].isLoaded && bytes.HasPrefix(key, cache.ranges[position].prefix) {
		return cache.ranges[position]
	}
	return nil
}

func (cache *Cache) loadRange(resident *residentRange) {
	var present []pair
	cache.Scan(resident.prefix, resident.end, func(key, value []byte) bool {
		present = append(present, pair{string(key), append([]byte{}, value...)})
		return len(present) <= maxResidentRecordCount/2
	})
	if len(present) > maxResidentRecordCount/2 {
		return
	}
	resident.isLoaded = true
	for _, stored := range present {
		if cache.records[stored.key] == nil {
			cache.records[stored.key] = &record{key: stored.key, value: stored.value, mayBeStored: true}
		}
	}
	// Records of absent keys belong to the range too, or a later write could evict them.
	for _, current := range cache.records {
		if strings.HasPrefix(current.key, string(resident.prefix)) {
			current.setResident(resident)
			cache.updateResidence(current)
		}
	}
}

func (cache *Cache) unloadRange(resident *residentRange) {
	resident.isLoaded = false
	var released []*record
	cache.orderRecords(resident.prefix, resident.end)
	cache.ordered.Ascend(string(resident.prefix), func(_ string, current *record) bool {
		if current.resident == resident {
			released = append(released, current)
		}
		return current.resident == resident
	})
	for _, current := range released {
		current.setResident(nil)
		cache.updateResidence(current)
	}
}
