package driver

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/kv"
)

const budgetValueSize = 64 << 10

// uniformStore has the same value under every key.
type uniformStore struct {
	kv.Reader
	value     []byte
	readCount int
}

func (store *uniformStore) Get([]byte) ([]byte, bool) {
	store.readCount++
	return store.value, true
}

func TestBusyReplicaGetsTheCacheBudgetOfIdleOnes(t *testing.T) {
	const replicaCount, totalSize, keyCount = 16, 128 << 20, (64 << 20) / budgetValueSize
	budget, base := NewCacheBudget(totalSize), &uniformStore{value: make([]byte, budgetValueSize)}
	var shares [replicaCount]cacheShare
	var caches [replicaCount]*kv.Cache
	for index := range shares {
		shares[index], caches[index] = newCacheShare(budget), kv.NewCache(base, minCacheSize)
	}
	now, nextKey := time.Unix(1e9, 0), uint32(0)
	// runLoad lets one replica read keyCount keys in turn, and returns the share of the reads that have missed.
	runLoad := func(busyIndex int, duration time.Duration) (missShare float64) {
		base.readCount, nextKey = 0, 0
		for end := now.Add(duration); now.Before(end); now = now.Add(shard.TickInterval) {
			for range 16 {
				caches[busyIndex].Get(binary.BigEndian.AppendUint32(nil, nextKey%keyCount))
				nextKey++
			}
			for index := range shares {
				previousSize := caches[index].GetEvictableSize()
				shares[index].resizeCache(caches[index], now)
				require.LessOrEqual(t, previousSize-caches[index].GetEvictableSize(), 1<<20, "bytes that one tick has evicted")
			}
		}
		return float64(base.readCount) / float64(nextKey)
	}
	// An equal share is an eighth of the keys, with which every read misses.
	for busyIndex := range 3 {
		require.Less(t, runLoad(busyIndex, time.Minute), 0.25, "replica %d", busyIndex)
		require.Greater(t, shares[busyIndex].getFlushSize(), minFlushSize)
		usedSize := 0
		for _, cache := range caches {
			usedSize += cache.GetEvictableSize()
		}
		require.LessOrEqual(t, usedSize, totalSize)
	}
}
