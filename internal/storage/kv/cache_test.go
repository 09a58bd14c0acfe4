package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// countingStore counts the calls that reach the base of a cache.
type countingStore struct {
	*Memory
	readCount, writeCount int
}

func (store *countingStore) Get(key []byte) ([]byte, bool) {
	store.readCount++
	return store.Memory.Get(key)
}

func (store *countingStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	store.readCount++
	store.Memory.Scan(start, end, visit)
}

func (store *countingStore) Set(key, value []byte) {
	store.writeCount++
	store.Memory.Set(key, value)
}

func (store *countingStore) Delete(key []byte) {
	store.writeCount++
	store.Memory.Delete(key)
}

func writeRandomly(random *rand.Rand, stores ...Writer) {
	key, value, isDeletion := newRandomKey(random), newRandomKey(random), random.IntN(2) == 0
	for _, store := range stores {
		if isDeletion {
			store.Delete(key)
		} else {
			store.Set(key, value)
		}
	}
}

func TestCacheAgreesWithMemory(t *testing.T) {
	for seed := range uint64(60) {
		random, base, model := rand.New(rand.NewPCG(seed, 0)), NewMemory(), NewMemory()
		cache := NewCache(base, random.IntN(40*recordOverhead))
		flush, flushedModel := cache.StartFlush(), model.Clone()
		// storeFlush may run at any time between two flushes, and its writes are idempotent.
		storeFlush := func() {
			flush.WriteTo(base)
			require.Equal(t, collectPairs(flushedModel.Scan, nil, nil, 100), collectPairs(base.Scan, nil, nil, 100))
		}
		for range 1000 {
			switch choice := random.IntN(30); choice {
			case 0:
				storeFlush()
				flush, flushedModel = cache.StartFlush(), model.Clone()
			case 1:
				storeFlush()
			case 2:
				storeFlush()
				cache.FinishFlush()
			case 3:
				cache.Retain(append([]byte{byte(random.IntN(2))}, newRandomKey(random)...))
				cache.Retain([]byte{0xff, byte(random.IntN(2))})
			case 4:
				cache.ReleaseUnusedRanges()
			case 5:
				expected := collectPairs(model.Scan, nil, nil, 100)
				require.Equal(t, expected, collectPairs(func(start, end []byte, visit func(key, value []byte) bool) {
					cache.Scan(start, end, func(key, value []byte) bool {
						writeRandomly(random, cache, model)
						return visit(key, value)
					})
				}, nil, nil, 100), "a scan must not see the writes of its visitor")
			case 6:
				requireSameReads(t, random, model, cache)
			case 7, 8, 9, 10, 11, 12:
				cache.Get(newRandomKey(random))
			default:
				writeRandomly(random, cache, model)
			}
		}
	}
}

func TestRetainedRangeKeepsShortLivedKeysFromTheBase(t *testing.T) {
	base := &countingStore{Memory: NewMemory()}
	base.Memory.Set([]byte("q/old"), []byte("job"))
	cache := NewCache(base, 0)
	cache.Retain([]byte("q/"))
	base.readCount = 0

	cache.Set([]byte("q/new"), []byte("job"))
	cache.Delete([]byte("q/new"))
	_, isFound := cache.Get([]byte("q/absent"))
	require.False(t, isFound)
	require.Equal(t, [][2]string{{"q/old", "job"}}, collectPairs(cache.Scan, []byte("q/"), []byte("q0"), 10))
	cache.StartFlush().WriteTo(base)
	require.Zero(t, base.readCount)
	require.Zero(t, base.writeCount)
}

func TestCacheMemoryIsBounded(t *testing.T) {
	const sizeTarget, keyCount = 100 * recordOverhead, 2 * maxResidentRecordCount
	base := NewMemory()
	cache := NewCache(base, sizeTarget)
	cache.Retain([]byte{1})
	for number := range uint32(keyCount) {
		cache.Set(binary.BigEndian.AppendUint32([]byte{1}, number), nil)
		cache.Get(binary.BigEndian.AppendUint32([]byte{2}, number))
	}
	cache.StartFlush().WriteTo(base)
	cache.FinishFlush()
	cache.ReleaseUnusedRanges()
	cache.Retain([]byte{1})
	require.LessOrEqual(t, cache.records[1].Len()+cache.records[2].Len(), sizeTarget/recordOverhead)
	cache.StartFlush()
	require.Zero(t, cache.ordered.Len()+len(cache.unordered[1]))
	require.Len(t, collectPairs(cache.Scan, nil, nil, 2*keyCount), keyCount)
}

func TestNewKeysDisplaceNoKeyThatIsReadAgain(t *testing.T) {
	const hotCount, capacity = 100, 250
	base := &countingStore{Memory: NewMemory()}
	cache, hotReadCount := NewCache(base, capacity*recordOverhead), 0
	for number := range uint32(100 * hotCount) {
		// A create reads its key before the flush.
		key := binary.BigEndian.AppendUint32([]byte{1}, number)
		cache.Set(key, nil)
		cache.Get(key)
		flushCache(cache, base)
		base.readCount = 0
		cache.Get([]byte{2, byte(number % hotCount)})
		hotReadCount += base.readCount
	}
	require.Equal(t, hotCount, hotReadCount)
}
