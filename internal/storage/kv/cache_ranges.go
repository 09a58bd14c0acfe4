package kv

import (
	"bytes"
	"slices"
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
	ranges := &cache.ranges[getTable(prefix)]
	for _, other := range *ranges {
		if bytes.HasPrefix(prefix, other.prefix) || bytes.HasPrefix(other.prefix, prefix) {
			other.isUsed = other.isUsed || len(other.prefix) == len(prefix)
			return
		}
	}
	if cache.rangeCount < maxResidentRangeCount {
		resident := &residentRange{prefix: bytes.Clone(prefix), end: GetPrefixEnd(prefix), isUsed: true}
		cache.loadRange(resident)
		*ranges = append(*ranges, resident)
		cache.rangeCount++
	}
}

// ReleaseUnusedRanges forgets the prefixes that were not retained since its last call, and those that had too many keys.
func (cache *Cache) ReleaseUnusedRanges() {
	cache.rangeCount = 0
	for table, ranges := range cache.ranges {
		cache.ranges[table] = slices.DeleteFunc(ranges, func(resident *residentRange) bool {
			if !resident.isUsed {
				cache.unloadRange(resident)
			}
			resident.isUsed = false
			return !resident.isLoaded
		})
		cache.rangeCount += len(cache.ranges[table])
	}
}

// findLoadedRange returns the loaded range that contains key, or nil.
func (cache *Cache) findLoadedRange(key []byte) *residentRange {
	for _, resident := range cache.ranges[getTable(key)] {
		if resident.isLoaded && bytes.HasPrefix(key, resident.prefix) {
			return resident
		}
	}
	return nil
}

func (cache *Cache) loadRange(resident *residentRange) {
	var present []pair
	cache.Scan(resident.prefix, resident.end, func(key, value []byte) bool {
		present = append(present, pair{key: bytes.Clone(key), content: content{value: append([]byte{}, value...)}})
		return len(present) <= maxResidentRecordCount/2
	})
	if len(present) > maxResidentRecordCount/2 {
		return
	}
	resident.isLoaded = true
	// The record of an absent key joins the range at its next write.
	for _, stored := range present {
		hash := hashKey(stored.key)
		current := cache.findRecord(stored.key, hash)
		if current == nil {
			current = cache.addRecord(stored.key, hash)
			current.mayBeStored = true
			current.setContent(stored.content)
		}
		current.setResident(resident)
		cache.updateResidence(current)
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
		return bytes.HasPrefix(current.key, resident.prefix)
	})
	for _, current := range released {
		current.setResident(nil)
		cache.updateResidence(current)
	}
}
