package kv

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/kivane/kivo/internal/storage/hashtable"
)

const (
	// maxDecodedCount bounds the records that reads keep decoded until the next flush.
	maxDecodedCount = 2048
	// maxRequeuedCount bounds the time of one eviction if most records are in use. The next one continues.
	maxRequeuedCount = 1024
)

// Cache is a Writer that keeps writes in memory until they are flushed, and
// remembers recent reads. A key that is rewritten between two flushes is stored
// once, and one that is created and deleted is never stored. All writes to the base must come from
// its flushes. It is not safe for concurrent use. journal/shard-cache.md has the measurements.
//
// The functions Load and Put exchange decoded messages with it.
type Cache struct {
	base Reader
	// records has a hash table for each first byte of a key, so that those of short-lived keys stay in the processor's caches.
	records [math.MaxUint8 + 1]hashtable.Table[*record]
	// A record is pinned if a scan cannot take it from the base. It enters ordered only when its
	// table is scanned, which most never are. Until then it is in unordered, under its key's first byte.
	ordered   btree.Map[string, *record]
	unordered [math.MaxUint8 + 1][]*record
	// ranges holds those of each table. No prefix starts with another.
	ranges     [math.MaxUint8 + 1][]*residentRange
	rangeCount int
	cursors    []*cursor
	filter     keyFilter

	dirty     []*record
	dirtySize int
	flushing  []pair
	// rowOwners have writes for the next flush.
	rowOwners []RowOwner
	// lastRowCount is the number of their rows in the last flush.
	lastRowCount int
	// finishedCount is the number of pairs of flushing that FinishFlushStep has handled.
	finishedCount int
	// dropMarks holds, by hash, the fetchCount at which a record was last dropped. It is nil until the first fetch.
	dropMarks  *[dropMarkCount]uint64
	fetchCount uint64
	// probe collects the misses during StartFetch, and is otherwise nil.
	probe *Fetch
	// decoded lists the records that Load has decoded. A flush leaves only encoded values, which the collector need not scan.
	decoded []*record

	// evictionQueue is a second-chance queue. It may hold records that have been pinned since.
	evictionQueue             []*record
	evictableSize, sizeTarget int
	// addedSize is the bytes that have entered evictionQueue since TakeAddedSize.
	addedSize int
}

// NewCache returns an empty cache of base that keeps about sizeTarget bytes of evictable records.
func NewCache(base Reader, sizeTarget int) *Cache { return &Cache{base: base, sizeTarget: sizeTarget} }

// SetSizeTarget replaces the sizeTarget of NewCache, and evicts the records above it.
func (cache *Cache) SetSizeTarget(sizeTarget int) {
	cache.sizeTarget = sizeTarget
	cache.evictRecords()
}

// GetEvictableSize estimates the bytes of the records that sizeTarget bounds.
func (cache *Cache) GetEvictableSize() int { return cache.evictableSize }

// TakeAddedSize returns the bytes of the records that have become evictable since its last call.
func (cache *Cache) TakeAddedSize() (addedSize int) {
	addedSize, cache.addedSize = cache.addedSize, 0
	return addedSize
}

// Get implements Reader.
func (cache *Cache) Get(key []byte) ([]byte, bool) {
	if current := cache.loadRecord(key); current != nil {
		return current.getValue(), true
	}
	return nil, false
}

// loadRecord returns the record of key, or nil if key is absent.
func (cache *Cache) loadRecord(key []byte) *record {
	hash := hashKey(key)
	current := cache.findRecord(key, hash)
	switch {
	case current != nil:
		current.isUsed = true
	case cache.findLoadedRange(key) != nil || cache.filter.isAbsent(key):
		return nil
	case cache.probe != nil:
		cache.probe.addKey(key)
		return nil
	default:
		value, _ := Get(cache.base, key)
		current = cache.addStoredRecord(key, hash, value)
	}
	if !current.isPresent() {
		return nil
	}
	return current
}

// addStoredRecord remembers that the base has value under key, which has no record. value is nil if key is absent.
func (cache *Cache) addStoredRecord(key []byte, hash uint32, value []byte) *record {
	if value == nil {
		cache.filter.recordMiss(key)
	}
	added := cache.addRecord(key, hash)
	added.mayBeStored = value != nil
	added.setContent(content{value: value})
	cache.updateResidence(added)
	return added
}

// keepDecoded gives current the message that its value decodes to.
func (cache *Cache) keepDecoded(current *record, message Message) {
	if !current.isListedAsDecoded {
		if len(cache.decoded) == maxDecodedCount {
			cache.releaseDecoded()
		}
		current.isListedAsDecoded, cache.decoded = true, append(cache.decoded, current)
	}
	current.message = message
	current.guard.watch(message)
}

// releaseDecoded drops the messages of keepDecoded.
func (cache *Cache) releaseDecoded() {
	for _, current := range cache.decoded {
		if current.isListedAsDecoded = false; current.value != nil {
			current.guard.check(current.key, current.message)
			current.message = nil
		}
	}
	clear(cache.decoded)
	cache.decoded = cache.decoded[:0]
}

// Set implements Writer.
func (cache *Cache) Set(key, value []byte) {
	cache.write(key, content{value: append([]byte{}, value...)})
}

// Delete implements Writer.
func (cache *Cache) Delete(key []byte) { cache.write(key, content{}) }

// write keeps next, and copies key.
func (cache *Cache) write(key []byte, next content) {
	cache.detachCursors()
	hash := hashKey(key)
	current := cache.findRecord(key, hash)
	if current == nil {
		current = cache.addRecord(key, hash)
		resident := cache.findLoadedRange(key)
		current.mayBeStored = resident == nil && !cache.filter.isAbsent(key)
		current.setResident(resident)
	} else if !current.isPresent() && current.resident == nil {
		current.setResident(cache.findLoadedRange(key))
	}
	if next.isPresent() {
		cache.filter.addKey(key)
	}
	if current.isDirty {
		cache.dirtySize -= int(current.size)
	} else {
		current.isDirty, cache.dirty = true, append(cache.dirty, current)
	}
	current.setContent(next)
	cache.dirtySize += int(current.size)
	cache.updateResidence(current)
	if resident := current.resident; resident != nil && resident.recordCount > maxResidentRecordCount {
		cache.unloadRange(resident)
	}
}

// updateResidence pins current, makes it evictable or drops it, as its state requires.
func (cache *Cache) updateResidence(current *record) {
	differsFromBase := current.isFlushing || (current.isDirty && (current.isPresent() || current.mayBeStored))
	current.isPinned = differsFromBase || (current.resident != nil && current.isPresent())
	if current.isPinned && !current.isOrdered && !current.isUnordered {
		table := getTable(current.key)
		current.isUnordered, cache.unordered[table] = true, append(cache.unordered[table], current)
	} else if !current.isPinned && current.isOrdered {
		current.isOrdered = false
		cache.ordered.Delete(string(current.key))
	}
	switch {
	case current.isPinned:
	case current.resident != nil:
		// The range itself says that the key is absent.
		cache.dropRecord(current)
	default:
		if current.queuedSize == 0 {
			// The reads of the operation that has written a new key do not earn it a second chance.
			cache.addedSize, current.isUsed = cache.addedSize+int(current.size), false
		}
		cache.queueForEviction(current)
		cache.evictRecords()
	}
}

func (cache *Cache) queueForEviction(current *record) {
	if current.queuedSize == 0 {
		cache.evictionQueue = append(cache.evictionQueue, current)
	}
	cache.evictableSize += int(current.size - current.queuedSize)
	current.queuedSize = current.size
}

// dropRecord forgets an unpinned record. The lists that still point to it ignore it from now on.
func (cache *Cache) dropRecord(current *record) {
	if !current.isDropped {
		current.isDropped = true
		cache.records[getTable(current.key)].Remove(current.hash, current)
		if cache.dropMarks != nil {
			cache.dropMarks[current.hash%dropMarkCount] = cache.fetchCount
		}
	}
	current.setResident(nil)
	current.isDirty = false
}

func (cache *Cache) evictRecords() {
	for requeuedCount := 0; cache.evictableSize > cache.sizeTarget && requeuedCount < maxRequeuedCount; {
		oldest := cache.evictionQueue[0]
		cache.evictionQueue[0], cache.evictionQueue = nil, cache.evictionQueue[1:]
		cache.evictableSize -= int(oldest.queuedSize)
		oldest.queuedSize = 0
		switch {
		case oldest.isPinned:
		case oldest.isUsed:
			oldest.isUsed = false
			requeuedCount++
			cache.queueForEviction(oldest)
		default:
			cache.dropRecord(oldest)
		}
	}
}
