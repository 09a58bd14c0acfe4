package kv

import (
	"maps"

	"github.com/zeebo/xxh3"
)

const (
	// filterWordCount makes the Bloom filter 512 KiB. At filterCapacity keys it has about 2% false positives, and is emptied.
	filterWordCount = 64 << 10
	filterCapacity  = 6 * filterWordCount
	// maxPrefixKeyCount bounds the keys that are scanned under one prefix, so that it cannot displace all others.
	maxPrefixKeyCount = filterCapacity / 3
	maxPrefixCount    = 4096
	// A prefix is first scanned after minScanMissCount misses. Each miss allows scanKeysPerMiss
	// keys, which cost about as much as the miss, so a filter that never pays off at most doubles the cost.
	minScanMissCount = 4
	scanKeysPerMiss  = 64
	// maxFlushScanCount bounds the keys that one flush scans.
	maxFlushScanCount = 32 << 10
)

// keyFilter proves keys of one table absent without a read of the base. It covers only
// the prefixes under which reads have missed, and loads them in steps, during flushes.
//
// From the first flush that scans a prefix, every key that is set under it is added. That flush stores all
// earlier writes before it scans. So words holds every key of the prefix below its cursor that the base has or will get.
type keyFilter struct {
	table      byte
	prefixSize int
	prefixes   map[string]*filteredPrefix
	// waiting lists the prefixes that have enough misses for a scan.
	waiting []*filteredPrefix
	// words is a Bloom filter in which the bits of a key share one word. It is nil until the first scan.
	words    []uint64
	keyCount int
	// scans belong to the flush in progress.
	scans []prefixScan
}

type filteredPrefix struct {
	prefix string
	// cursor is the lowest key that has not been scanned, or empty before the first scan.
	cursor string
	// missCount is since the last scan began.
	missCount, scannedCount int
}

// prefixScan is one step in loading a prefix. Flush.LoadFilter appends to hashes and advances cursor.
type prefixScan struct {
	target   *filteredPrefix
	cursor   string
	end      []byte
	maxCount int
	hashes   []uint64
}

// FilterTable makes the cache learn which keys are absent under those prefixes of prefixSize bytes that start with table
// and often miss. It changes the speed of reads and never their results. table must be below 0xff, and the cache unused.
func (cache *Cache) FilterTable(table byte, prefixSize int) {
	cache.filter = keyFilter{table: table, prefixSize: prefixSize, prefixes: map[string]*filteredPrefix{}}
}

func (filter *keyFilter) isInTable(key []byte) bool {
	return filter.prefixes != nil && len(key) >= filter.prefixSize && key[0] == filter.table
}

// findScannedPrefix returns the prefix of key if its first scan has begun, and otherwise nil.
func (filter *keyFilter) findScannedPrefix(key []byte) *filteredPrefix {
	if filter.isInTable(key) {
		if found := filter.prefixes[string(key[:filter.prefixSize])]; found != nil && found.cursor != "" {
			return found
		}
	}
	return nil
}

func (filter *keyFilter) locateBits(hash uint64) (word *uint64, mask uint64) {
	return &filter.words[(hash>>32)%filterWordCount], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// isAbsent is true only if the base lacks key, and no flush that has started will store it.
func (filter *keyFilter) isAbsent(key []byte) bool {
	if found := filter.findScannedPrefix(key); found == nil || string(key) >= found.cursor {
		return false
	}
	word, mask := filter.locateBits(xxh3.Hash(key))
	return *word&mask != mask
}

// addKey must accompany every Set.
func (filter *keyFilter) addKey(key []byte) {
	if filter.findScannedPrefix(key) != nil {
		filter.addHash(xxh3.Hash(key))
	}
}

func (filter *keyFilter) addHash(hash uint64) {
	if word, mask := filter.locateBits(hash); *word&mask != mask {
		*word |= mask
		filter.keyCount++
	}
}

// recordMiss notes a read of the base that did not find key.
func (filter *keyFilter) recordMiss(key []byte) {
	if !filter.isInTable(key) {
		return
	}
	missed := filter.prefixes[string(key[:filter.prefixSize])]
	if missed == nil {
		if len(filter.prefixes) == maxPrefixCount {
			return
		}
		missed = &filteredPrefix{prefix: string(key[:filter.prefixSize])}
		filter.prefixes[missed.prefix] = missed
	}
	if string(key) < missed.cursor || missed.scannedCount >= maxPrefixKeyCount {
		return
	}
	if missed.missCount++; missed.missCount == minScanMissCount {
		filter.waiting = append(filter.waiting, missed)
	}
}

// startScans returns the scans of a flush that is starting.
func (filter *keyFilter) startScans() []prefixScan {
	filter.makeRoom()
	for remainingCount := maxFlushScanCount; remainingCount > 0 && len(filter.waiting) > 0; filter.waiting = filter.waiting[1:] {
		target := filter.waiting[0]
		count := min(target.missCount*scanKeysPerMiss, remainingCount)
		target.cursor, target.missCount = max(target.cursor, target.prefix), 0
		filter.scans = append(filter.scans, prefixScan{target: target, cursor: target.cursor, end: GetPrefixEnd([]byte(target.prefix)), maxCount: count})
		remainingCount -= count
	}
	if filter.words == nil && len(filter.scans) > 0 {
		filter.words = make([]uint64, filterWordCount)
	}
	return filter.scans
}

// makeRoom forgets the prefixes that rarely miss once there are too many, and everything if that does not suffice.
func (filter *keyFilter) makeRoom() {
	isFull := filter.keyCount >= filterCapacity
	if len(filter.prefixes) == maxPrefixCount {
		maps.DeleteFunc(filter.prefixes, func(_ string, other *filteredPrefix) bool {
			return other.cursor == "" && other.missCount < minScanMissCount
		})
		isFull = isFull || len(filter.prefixes) > maxPrefixCount*3/4
	}
	if isFull {
		clear(filter.prefixes)
		clear(filter.words)
		filter.waiting, filter.keyCount = nil, 0
	}
}

func (filter *keyFilter) finishScans() {
	for _, scan := range filter.scans {
		for _, hash := range scan.hashes {
			filter.addHash(hash)
		}
		scan.target.cursor = scan.cursor
		scan.target.scannedCount += len(scan.hashes)
	}
	filter.scans = nil
}

// LoadFilter scans the base for the filter of FilterTable, on any goroutine. It may be called once, after
// the writes have reached the base and before FinishFlush. The base must allow concurrent reads.
func (flush Flush) LoadFilter() {
	for index := range flush.scans {
		scan := &flush.scans[index]
		start := []byte(scan.cursor)
		scan.cursor = string(scan.end)
		flush.base.Scan(start, scan.end, func(key, _ []byte) bool {
			if len(scan.hashes) == scan.maxCount {
				scan.cursor = string(key)
				return false
			}
			scan.hashes = append(scan.hashes, xxh3.Hash(key))
			return true
		})
	}
}
