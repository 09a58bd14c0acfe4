package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// counterOwner stores its count under "count", and has no row while that is 0.
type counterOwner struct{ count byte }

func (owner *counterOwner) WriteRows(rows *Rows) {
	if owner.count == 0 {
		rows.Delete([]byte("count"))
	} else {
		rows.Set([]byte("count"), []byte{owner.count})
	}
}

func TestDeferredRowsReachTheBaseAsOfTheStartOfAFlush(t *testing.T) {
	base, owner := NewMemory(), &counterOwner{count: 1}
	cache := NewCache(base, 0)
	Defer(cache, owner)
	owner.count = 2
	flush := cache.StartFlush()
	owner.count = 0
	flush.WriteTo(base)
	cache.StartFlush().WriteTo(base)
	require.Equal(t, [][2]string{{"count", "\x02"}}, collectPairs(base.Scan, nil, nil, 10))

	Defer(base, owner)
	require.Empty(t, collectPairs(base.Scan, nil, nil, 10), "a store that is no cache gets the rows at once")
}

func TestCacheAgreesWithMemoryWhileAFlushFinishesInSteps(t *testing.T) {
	for seed := range uint64(30) {
		random, base, model := rand.New(rand.NewPCG(seed, 0)), NewMemory(), NewMemory()
		cache := NewCache(base, random.IntN(10*recordOverhead))
		var fetch *Fetch
		for range 1000 {
			switch random.IntN(20) {
			case 0:
				cache.StartFlush().WriteTo(base)
			case 1, 2, 3, 4:
				cache.FinishFlushStep(random.IntN(4))
			case 5:
				if fetch = cache.StartFetch(func() { cache.Get(newRandomKey(random)) }); fetch != nil {
					fetch.ReadBase()
				}
			case 6:
				if fetch != nil {
					fetch.Finish()
				}
			case 7:
				requireSameReads(t, random, model, cache)
			default:
				writeRandomly(random, cache, model)
			}
		}
	}
}

// rangeOwner deletes rowCount keys in each flush.
type rangeOwner struct{ rowCount int }

func (owner *rangeOwner) WriteRows(rows *Rows) {
	for number := range owner.rowCount {
		rows.Delete([]byte{byte(number >> 8), byte(number)})
	}
}

func TestDeferredRowsShareAllocations(t *testing.T) {
	base, owner := &countingStore{Memory: NewMemory()}, &rangeOwner{rowCount: 4096}
	cache := NewCache(base, 0)
	var flush Flush
	require.Less(t, testing.AllocsPerRun(3, func() {
		Defer(cache, owner)
		flush = cache.StartFlush()
	}), 10.0)
	for number, row := range flush.rows.pairs {
		require.Equal(t, []byte{byte(number >> 8), byte(number)}, row.key)
	}
	require.Len(t, flush.rows.pairs, owner.rowCount)
}
