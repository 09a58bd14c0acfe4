package driver

import (
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// A replica keeps between minCacheSize and maxCacheSize bytes of recently used records above the node's block cache.
	// Each miss reads Pebble under the mutex, and the collector scans each record. journal/cache-budget.md has the measurements.
	minCacheSize, maxCacheSize = 2 << 20, 256 << 20
	// A demand loses 1/demandDecayDivisor in each demandInterval, and so covers about 8 s.
	demandInterval, demandDecayDivisor = time.Second, 8
	// idleDemand, in bytes, is added to each demand, so that replicas with few misses get equal shares.
	idleDemand = 256 << 10
	// A cache shrinks by at most 1/shrinkDivisor per tick, which bounds the evictions in one hold of the mutex.
	shrinkDivisor = 256
)

// CacheBudget divides a node's memory for records among its replicas, in proportion to the bytes that each has recently added to its cache.
// One queue of all their records would give the same shares. It changes speed and never a result, and is safe for concurrent use.
type CacheBudget struct {
	totalSize   int
	totalDemand atomic.Int64
}

// NewCacheBudget returns a budget of totalSize bytes. Each replica may exceed its share by minCacheSize.
func NewCacheBudget(totalSize int) *CacheBudget { return &CacheBudget{totalSize: totalSize} }

// cacheShare is one replica's part of a CacheBudget.
type cacheShare struct {
	budget *CacheBudget
	// demand is the replica's part of totalDemand, as of demandTime.
	demand     int64
	demandTime time.Time
	// size is the size target of the replica's cache, in bytes.
	size int
}

func newCacheShare(budget *CacheBudget) cacheShare {
	share := cacheShare{budget: budget, size: minCacheSize}
	share.setDemand(idleDemand)
	return share
}

func (share *cacheShare) setDemand(demand int64) {
	share.budget.totalDemand.Add(demand - share.demand)
	share.demand = demand
}

// resizeCache runs once per tick.
func (share *cacheShare) resizeCache(store *kv.Cache, now time.Time) {
	if now.Sub(share.demandTime) >= demandInterval {
		share.demandTime = now
		share.setDemand(share.demand - (share.demand-idleDemand)/demandDecayDivisor + int64(store.TakeAddedSize()))
	}
	proportionalSize := int(float64(share.budget.totalSize) * float64(share.demand) / float64(share.budget.totalDemand.Load()))
	usedSize := min(share.size, store.GetEvictableSize())
	share.size = min(max(proportionalSize, usedSize-usedSize/shrinkDivisor, minCacheSize), maxCacheSize)
	store.SetSizeTarget(share.size)
}

// getFlushSize returns the bytes of writes that start a flush before flushInterval.
// Most keys live for less than a second, so a busy replica that flushes less often stores fewer.
func (share *cacheShare) getFlushSize() int {
	const flushesPerCache = 8
	return min(max(share.size/flushesPerCache, minFlushSize), maxFlushSize)
}
