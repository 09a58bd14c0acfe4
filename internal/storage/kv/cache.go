package kv

import (
	"math"

	"github.com/tidwall/btree"
)

// recordOverhead estimates the bytes of a cached record besides its key and value.
const recordOverhead = 144

// Cache is a Writer that keeps writes in memory until they are flushed, and
// remembers recent reads. A key that is rewritten between two flushes is stored
// once, and one that is created and deleted is never stored. All writes to the base must come from
// its flushes. It is not safe for concurrent use. journal/shard-cache.md has the measurements.
type Cache struct {
	base    Reader
	records map[string]*record
	// A record is pinned if a scan cannot take it from the base. It enters ordered only when its
	// table is scanned, which most never are. Until then it is in unordered, under its key's first byte.
	ordered   btree.Map[string, *record]
	unordered [math.MaxUint8 + 1][]*record
	// ranges is sorted, and no prefix starts with another.
	ranges  []*residentRange
	cursors []*cursor
	filter  keyFilter

	dirty     []*record
	dirtySize int
	flushing  []*record

	// evictionQueue is a second-chance queue. It may hold records that have been pinned since.
	evictionQueue             []*record
	evictableSize, sizeTarget int
}

// record is the current state of one key.
type record struct {
	key string
	// value is nil if the key is absent. It is replaced, never modified.
	value []byte
	// resident is the range that keeps the record in memory, or nil.
	resident *residentRange
	// queuedSize is the record's share of evictableSize. It is 0 unless the record is in evictionQueue.
	queuedSize int
	// mayBeStored is false if the base lacks the key once the flush in progress has finished.
	mayBeStored                           bool
	isDirty, isFlushing, isPinned, isUsed bool
	// These say whether the record is in Cache.ordered and Cache.unordered. The latter may hold unpinned ones.
	isOrdered, isUnordered bool
	// isDropped is set once the record has left Cache.records.
	isDropped bool
}

func (current *record) getSize() int { return recordOverhead + len(current.key) + len(current.value) }

// NewCache returns an empty cache of base that keeps about sizeTarget bytes of evictable records.
func NewCache(base Reader, sizeTarget int) *Cache {
	return &Cache{base: base, records: map[string]*record{}, sizeTarget: sizeTarget}
}

// Get implements Reader.
func (cache *Cache) Get(key []byte) ([]byte, bool) {
	if current := cache.records[string(key)]; current != nil {
		current.isUsed = true
		return current.value, current.value != nil
	}
	if cache.findLoadedRange(key) != nil || cache.filter.isAbsent(key) {
		return nil, false
	}
	value, isFound := cache.base.Get(key)
	if !isFound {
		cache.filter.recordMiss(key)
	}
	current := &record{key: string(key), value: value, mayBeStored: isFound}
	cache.records[current.key] = current
	cache.updateResidence(current)
	return value, isFound
}

// Set implements Writer.
func (cache *Cache) Set(key, value []byte) { cache.write(key, append([]byte{}, value...)) }

// Delete implements Writer.
func (cache *Cache) Delete(key []byte) { cache.write(key, nil) }

// write keeps value. nil deletes the key.
func (cache *Cache) write(key, value []byte) {
	cache.detachCursors()
	current := cache.records[string(key)]
	if current == nil {
		current = &record{key: string(key)}
		resident := cache.findLoadedRange(key)
		current.mayBeStored = resident == nil && !cache.filter.isAbsent(key)
		current.setResident(resident)
		cache.records[current.key] = current
	}
	if value != nil {
		cache.filter.addKey(key)
	}
	if !current.isDirty {
		current.isDirty = true
		cache.dirty = append(cache.dirty, current)
		cache.dirtySize += current.getSize()
	}
	cache.dirtySize += len(value) - len(current.value)
	current.value = value
	cache.updateResidence(current)
	if resident := current.resident; resident != nil && resident.recordCount > maxResidentRecordCount {
		cache.unloadRange(resident)
	}
}

// updateResidence pins current, makes it evictable or drops it, as its state requires.
func (cache *Cache) updateResidence(current *record) {
	differsFromBase := current.isFlushing || (current.isDirty && (current.value != nil || current.mayBeStored))
	current.isPinned = differsFromBase || (current.resident != nil && current.value != nil)
	if current.isPinned && !current.isOrdered && !current.isUnordered {
		table := getTable(current.key)
		current.isUnordered, cache.unordered[table] = true, append(cache.unordered[table], current)
	} else if !current.isPinned && current.isOrdered {
		current.isOrdered = false
		cache.ordered.Delete(current.key)
	}
	switch {
	case current.isPinned:
	case current.resident != nil:
		// The range itself says that the key is absent.
		cache.dropRecord(current)
	default:
		cache.queueForEviction(current)
		cache.evictRecords()
	}
}

func (cache *Cache) queueForEviction(current *record) {
	if current.queuedSize == 0 {
		cache.evictionQueue = append(cache.evictionQueue, current)
	}
	cache.evictableSize += current.getSize() - current.queuedSize
	current.queuedSize = current.getSize()
}

// dropRecord forgets an unpinned record. The lists that still point to it ignore it from now on.
func (cache *Cache) dropRecord(current *record) {
	if !current.isDropped {
		current.isDropped = true
		delete(cache.records, current.key)
	}
	current.setResident(nil)
	current.isDirty = false
}

func (cache *Cache) evictRecords() {
	for cache.evictableSize > cache.sizeTarget {
		oldest := cache.evictionQueue[0]
		cache.evictionQueue[0], cache.evictionQueue = nil, cache.evictionQueue[1:]
		cache.evictableSize -= oldest.queuedSize
		oldest.queuedSize = 0
		switch {
		case oldest.isPinned:
		case oldest.isUsed:
			oldest.isUsed = false
			cache.queueForEviction(oldest)
		default:
			cache.dropRecord(oldest)
		}
	}
}
