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
			case choice < 1:
				cache.filter.keyCount = filterCapacity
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
	require.Nil(t, cache.filter.words)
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
