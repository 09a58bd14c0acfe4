package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const filteredTable = 7

func makeFilteredKey(prefix, number int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{filteredTable}, uint16(prefix)), uint32(number))
}

// newFilteredCache returns a cache that keeps no clean record, on a base with keyCount even numbers under prefix 0.
func newFilteredCache(keyCount int) (*Cache, *countingStore) {
	base := &countingStore{Memory: NewMemory()}
	for number := range keyCount {
		base.Memory.Set(makeFilteredKey(0, 2*number), nil)
	}
	cache := NewCache(base, 0)
	cache.FilterTable(filteredTable, 3)
	return cache, base
}

func flushCache(cache *Cache, base Writer) {
	flush := cache.StartFlush()
	flush.WriteTo(base)
	flush.LoadFilter()
	cache.FinishFlush()
}

// countBaseReads reads count odd numbers under prefix, which must be absent.
func countBaseReads(t *testing.T, cache *Cache, base *countingStore, prefix, count int) int {
	base.readCount = 0
	for number := range count {
		_, isFound := cache.Get(makeFilteredKey(prefix, 2*number+1))
		require.False(t, isFound)
	}
	return base.readCount
}

func TestFilteredCacheAgreesWithMemory(t *testing.T) {
	for seed := range uint64(30) {
		cache, base := newFilteredCache(1000)
		random, model := rand.New(rand.NewPCG(seed, 0)), base.Clone()
		// The steps of a flush interleave with reads and writes.
		var flush Flush
		steps, stepCount := []func(){
			func() { flush = cache.StartFlush() },
			func() { flush.WriteTo(base) },
			func() {
				if random.IntN(8) > 0 {
					flush.LoadFilter()
				}
			},
			cache.FinishFlush,
		}, 0
		requireSameKey := func(key []byte) {
			_, isExpected := model.Get(key)
			if _, isFound := cache.Get(key); isFound != isExpected {
				t.Fatalf("seed %d: key %x is found: %t, expected %t", seed, key, isFound, isExpected)
			}
		}
		for range 5000 {
			// Prefix 255 ends in 0xff, so its end is shorter than it.
			key := makeFilteredKey([]int{0, 255, 256}[random.IntN(3)], random.IntN([]int{20, 2000}[random.IntN(2)]))
			switch choice := random.IntN(1000); {
			case choice < 5:
				cache.filter.maxSize = random.IntN(8 << 10)
			case choice < 10:
				// A full segment is scanned again while its words still answer reads.
				if segment := cache.filter.findSegment(key); segment != nil {
					segment.keyCount = keysPerWord * len(segment.words)
					cache.filter.queueIfDue(segment)
				}
			case choice < 150:
				steps[stepCount%len(steps)]()
				stepCount++
			case choice < 300:
				cache.Set(key, nil)
				model.Set(key, nil)
			case choice < 450:
				cache.Delete(key)
				model.Delete(key)
			default:
				requireSameKey(key)
			}
		}
		for _, pair := range collectPairs(model.Scan, nil, nil, 10000) {
			requireSameKey([]byte(pair[0]))
		}
		require.Equal(t, collectPairs(model.Scan, nil, nil, 10000), collectPairs(cache.Scan, nil, nil, 10000), "seed %d", seed)
	}
}

func TestFilterAnswersMissesUnderAScannedPrefix(t *testing.T) {
	cache, base := newFilteredCache(1000)
	require.Equal(t, 100, countBaseReads(t, cache, base, 0, 100))
	flushCache(cache, base)
	require.Zero(t, countBaseReads(t, cache, base, 0, 2000))
	require.Equal(t, 100, countBaseReads(t, cache, base, 1, 100))

	cache.Set(makeFilteredKey(0, 1), nil)
	cache.Delete(makeFilteredKey(0, 1))
	flushCache(cache, base)
	require.Zero(t, base.writeCount, "a key that was never stored needs no tombstone")
}

func TestFilterScansInProportionToTheMisses(t *testing.T) {
	cache, base := newFilteredCache(1000)
	countBaseReads(t, cache, base, 0, minScanMissCount-1)
	flushCache(cache, base)
	require.Zero(t, cache.filter.size)
	countBaseReads(t, cache, base, 0, 1)
	flushCache(cache, base)
	// The last number of the range lies between the last scanned key and the cursor.
	require.Equal(t, 1000-minScanMissCount*scanKeysPerMiss, countBaseReads(t, cache, base, 0, 1000))
}

func TestRarelyMissedPrefixesDisplaceNoScannedOne(t *testing.T) {
	cache, base := newFilteredCache(10)
	countBaseReads(t, cache, base, 0, minScanMissCount)
	for prefix := range 2 * maxPrefixCount {
		countBaseReads(t, cache, base, 1+prefix, 1)
	}
	require.Len(t, cache.filter.prefixes, maxPrefixCount)
	flushCache(cache, base)
	require.Len(t, cache.filter.prefixes, 1)
	require.Zero(t, countBaseReads(t, cache, base, 0, 100))
}

// createKeys looks up and sets count keys from number first on, in a scattered order, and returns the reads of the base per key.
func createKeys(t *testing.T, cache *Cache, base *countingStore, first, count int) (readsPerKey float64) {
	const keysPerFlush, oddMultiplier = 4000, 2654435761
	base.readCount = 0
	for number := first; number < first+count; number++ {
		key := makeFilteredKey(0, number*oddMultiplier)
		if _, isFound := cache.Get(key); isFound {
			t.Fatalf("key %x exists before its Set", key)
		}
		// The keys between two flushes are set while the scans of the first are in progress.
		if cache.Set(key, nil); number%keysPerFlush == 0 {
			flush := cache.StartFlush()
			flush.WriteTo(base)
			flush.LoadFilter()
		}
		if earlier := makeFilteredKey(0, number*7/8*oddMultiplier); cache.filter.isAbsent(earlier) {
			t.Fatalf("the filter lacks key %x", earlier)
		}
	}
	flushCache(cache, base)
	return float64(base.readCount) / float64(count)
}

func TestFilterAnswersMissesAmongAMillionKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("stores 1.3 million keys")
	}
	t.Parallel()
	const stepCount, keysPerStep = 10, 100_000
	cache, base := newFilteredCache(0)
	createKeys(t, cache, base, 0, keysPerStep)
	for step := 1; step < stepCount; step++ {
		require.Less(t, createKeys(t, cache, base, step*keysPerStep, keysPerStep), 0.01, "step %d", step)
	}
	require.Less(t, cache.filter.size, 5*stepCount*keysPerStep)

	// A restarted replica loads the filter beside its first creates.
	cache = NewCache(base, 0)
	cache.FilterTable(filteredTable, 3)
	createKeys(t, cache, base, stepCount*keysPerStep, 3*keysPerStep)
	require.Less(t, createKeys(t, cache, base, (stepCount+3)*keysPerStep, keysPerStep/10), 0.01)
}

func TestFullFilterKeepsItsRecentlyUsedPart(t *testing.T) {
	for name, maxSize := range map[string]int{"too many bytes": 64 << 10, "too many prefixes": maxFilterSize} {
		cache, base := newFilteredCache(10)
		cache.filter.maxSize = maxSize
		countBaseReads(t, cache, base, 0, minScanMissCount)
		for prefix := range 2 * maxPrefixCount {
			if countBaseReads(t, cache, base, 1+prefix, minScanMissCount); prefix%16 == 0 {
				flushCache(cache, base)
				require.Zero(t, countBaseReads(t, cache, base, 0, 10), "%s: prefix %d", name, prefix)
			}
		}
		require.LessOrEqual(t, cache.filter.size, maxSize+16*(segmentOverhead+8*minSegmentCapacity/keysPerWord), name)
		require.Zero(t, countBaseReads(t, cache, base, 2*maxPrefixCount-16, minScanMissCount), name)
	}
}

func TestFilterOfShortLivedKeysStaysSmall(t *testing.T) {
	cache, base := newFilteredCache(0)
	for number := range 200_000 {
		key := makeFilteredKey(0, number)
		cache.Get(key)
		cache.Set(key, nil)
		if cache.Delete(key); number%500 == 0 {
			flushCache(cache, base)
		}
	}
	require.Less(t, base.readCount, 3000)
	require.Len(t, cache.filter.prefixes[string(makeFilteredKey(0, 0)[:3])].segments, 1)
}
