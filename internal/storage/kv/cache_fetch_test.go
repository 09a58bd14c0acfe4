package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFetchesChangeNoResult(t *testing.T) {
	for seed := range uint64(200) {
		random, base, model := rand.New(rand.NewPCG(seed, 0)), NewMemory(), NewMemory()
		cache := NewCache(base, random.IntN(8*recordOverhead))
		flush := cache.StartFlush()
		var started, read []*Fetch
		for range 1000 {
			switch key := newRandomKey(random); random.IntN(20) {
			case 0:
				flush.WriteTo(base)
				flush = cache.StartFlush()
			case 1:
				flush.WriteTo(base)
			case 2:
				cache.Retain(append([]byte{byte(random.IntN(2))}, key...))
			case 3:
				cache.ReleaseUnusedRanges()
			case 4, 5, 6:
				if fetch := cache.StartFetch(func() { cache.Get(key); cache.Get(newRandomKey(random)) }); fetch != nil {
					started = append(started, fetch)
				}
			case 7:
				for _, fetch := range started {
					fetch.ReadBase()
				}
				started, read = nil, append(read, started...)
			case 8:
				for _, fetch := range read {
					fetch.Finish()
					for _, fetched := range fetch.reads {
						expected, _ := model.Get(fetched.key)
						actual, _ := cache.Get(fetched.key)
						require.Equal(t, expected, actual, "seed %d", seed)
					}
				}
				read = nil
			case 9:
				requireSameReads(t, random, model, cache)
			default:
				writeRandomly(random, cache, model)
			}
		}
	}
}

func TestFetchedKeysNeedNoSecondRead(t *testing.T) {
	base := &countingStore{Memory: NewMemory()}
	base.Memory.Set([]byte("present"), nil)
	cache := NewCache(base, 1<<20)
	for key, isPresent := range map[string]bool{"present": true, "absent": false} {
		base.readCount = 0
		probe := func() { cache.Get([]byte(key)) }
		fetch := cache.StartFetch(probe)
		require.Zero(t, base.readCount)
		fetch.ReadBase()
		fetch.Finish()
		require.Nil(t, cache.StartFetch(probe))
		_, isFound := cache.Get([]byte(key))
		require.Equal(t, isPresent, isFound)
		require.Equal(t, 1, base.readCount)
	}
}

func TestFlushDiscardsOnlyTheFetchedKeysThatHaveChanged(t *testing.T) {
	const keyCount = 100
	base := NewMemory()
	cache := NewCache(base, 0)
	probe := func() {
		for number := range byte(keyCount) {
			cache.Get([]byte{number})
		}
	}
	fetch := cache.StartFetch(probe)
	fetch.ReadBase()
	cache.Set([]byte{0}, []byte("new"))
	flushCache(cache, base)
	cache.SetSizeTarget(1 << 20)
	fetch.Finish()

	require.Less(t, len(cache.StartFetch(probe).reads), keyCount/10)
	value, _ := cache.Get([]byte{0})
	require.Equal(t, "new", string(value))
}

type damagedStore struct{ Reader }

func (damagedStore) Get([]byte) ([]byte, bool) { panic(ErrStorage) }

func TestFailedFetchLeavesTheFailureToTheRead(t *testing.T) {
	cache := NewCache(damagedStore{}, 1<<20)
	read := func() { cache.Get([]byte("key")) }
	fetch := cache.StartFetch(read)
	fetch.ReadBase()
	fetch.Finish()
	require.PanicsWithValue(t, ErrStorage, read)
}
