// Package datacache caches blocks of chunks. Chunks are immutable, so the cache needs no leases.
package datacache

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/pb/metapb"
)

const (
	// BlockSize is the unit of caching, in bytes. It is a multiple of the chunk stores' checksum block.
	BlockSize = 256 << 10
	// blockOverhead estimates the bytes of a cached block apart from its data.
	blockOverhead = 256
	// maxPrefetchSize bounds the bytes that are being fetched with no reader waiting.
	maxPrefetchSize = 64 << 20
)

// ReadFunc returns length verified bytes of a chunk at offset.
type ReadFunc func(ctx context.Context, chunk *metapb.ChunkReference, offset, length uint32) ([]byte, error)

type blockKey struct {
	session, counter uint64
	index            uint32
}

// block is immutable once done is closed.
type block struct {
	done chan struct{}
	data []byte
	err  error
}

// Cache holds the most recently used blocks, and fetches each missing block once for all its readers.
type Cache struct {
	capacity     int64
	read         ReadFunc
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	prefetches   *semaphore.Weighted
	fetchedBytes prometheus.Counter

	mu       sync.Mutex
	isClosed bool
	size     int64
	stored   *simplelru.LRU[blockKey, []byte]
	fetching map[blockKey]*block
}

// New returns an empty cache of capacity bytes. registerer may be nil.
func New(capacity int64, read ReadFunc, registerer prometheus.Registerer) *Cache {
	cache := &Cache{
		capacity:   capacity,
		read:       read,
		prefetches: semaphore.NewWeighted(min(maxPrefetchSize, capacity/2)),
		fetching:   make(map[blockKey]*block),
		fetchedBytes: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_fetched_bytes_total", Help: "Bytes read from chunk stores.",
		}),
	}
	cache.ctx, cache.cancel = context.WithCancel(context.Background())
	// NewLRU fails only for a size below 1.
	cache.stored, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, data []byte) { cache.size -= getCharge(data) })
	return cache
}

func getCharge(data []byte) int64 { return int64(cap(data)) + blockOverhead }

// Close ends all fetches.
func (cache *Cache) Close() {
	cache.mu.Lock()
	cache.isClosed = true
	cache.mu.Unlock()
	cache.cancel()
	cache.goroutines.Wait()
}

// Size returns the memory of the stored blocks, in bytes.
func (cache *Cache) Size() int64 {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.size
}

// StoreChunk caches the whole, immutable data of chunk if it fits one block.
func (cache *Cache) StoreChunk(chunk *metapb.ChunkReference, data []byte) {
	if len(data) <= BlockSize {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		cache.storeLocked(getKey(chunk, 0), data)
	}
}

// Gather copies ranges of chunks into buffers, and fetches the missing blocks in parallel.
type Gather struct {
	cache  *Cache
	copies []pendingCopy
}

type pendingCopy struct {
	source      *block
	offset      uint32
	destination []byte
}

// NewGather returns an empty Gather.
func (cache *Cache) NewGather() Gather { return Gather{cache: cache} }

// Add fills destination with the bytes of chunk at offset, at the latest in Wait.
func (gather *Gather) Add(destination []byte, chunk *metapb.ChunkReference, offset uint32) {
	for len(destination) > 0 {
		blockOffset := offset % BlockSize
		length := min(len(destination), int(BlockSize-blockOffset))
		if data, source := gather.cache.getBlock(chunk, offset/BlockSize, false); source == nil {
			copy(destination[:length], data[blockOffset:])
		} else {
			gather.copies = append(gather.copies, pendingCopy{source, blockOffset, destination[:length]})
		}
		destination, offset = destination[length:], offset+uint32(length)
	}
}

// IsComplete reports whether all bytes have been copied.
func (gather *Gather) IsComplete() bool { return len(gather.copies) == 0 }

// Wait completes the copies. The fetches continue if ctx ends first.
func (gather *Gather) Wait(ctx context.Context) error {
	for _, pending := range gather.copies {
		select {
		case <-pending.source.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if pending.source.err != nil {
			return pending.source.err
		}
		copy(pending.destination, pending.source.data[pending.offset:])
	}
	return nil
}

// Prefetch starts to fetch length bytes of chunk at offset, as far as the limit on prefetches allows.
func (cache *Cache) Prefetch(chunk *metapb.ChunkReference, offset, length uint32) {
	for index := offset / BlockSize; index*BlockSize < offset+length; index++ {
		cache.getBlock(chunk, index, true)
	}
}

// getBlock returns either the data of a stored block, or a block that is being fetched.
func (cache *Cache) getBlock(chunk *metapb.ChunkReference, index uint32, isPrefetch bool) ([]byte, *block) {
	key := getKey(chunk, index)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if data, isStored := cache.stored.Get(key); isStored {
		return data, nil
	}
	if fetching := cache.fetching[key]; fetching != nil {
		return nil, fetching
	}
	length := min(BlockSize, chunk.GetSize()-index*BlockSize)
	if isPrefetch && !cache.prefetches.TryAcquire(int64(length)) {
		return nil, nil
	}
	fetching := &block{done: make(chan struct{})}
	if cache.isClosed {
		fetching.err = context.Canceled
		close(fetching.done)
		return nil, fetching
	}
	cache.fetching[key] = fetching
	cache.goroutines.Go(func() {
		fetching.data, fetching.err = cache.read(cache.ctx, chunk, index*BlockSize, length)
		cache.finishFetch(key, fetching)
		if isPrefetch {
			cache.prefetches.Release(int64(length))
		}
	})
	return nil, fetching
}

func (cache *Cache) finishFetch(key blockKey, fetched *block) {
	cache.fetchedBytes.Add(float64(len(fetched.data)))
	cache.mu.Lock()
	defer cache.mu.Unlock()
	delete(cache.fetching, key)
	if fetched.err == nil {
		cache.storeLocked(key, fetched.data)
	}
	close(fetched.done)
}

func (cache *Cache) storeLocked(key blockKey, data []byte) {
	cache.stored.Remove(key)
	cache.stored.Add(key, data)
	cache.size += getCharge(data)
	for cache.size > cache.capacity {
		cache.stored.RemoveOldest()
	}
}

func getKey(chunk *metapb.ChunkReference, index uint32) blockKey {
	return blockKey{session: chunk.GetSession(), counter: chunk.GetCounter(), index: index}
}
