package repository

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/pb/backuppb"
)

const (
	// maxLoadingSize bounds the blobs that one Cache reads at a time, in bytes. A read needs twice its blob's size.
	maxLoadingSize = 48 << 20
	// minBlobCost is charged for a smaller blob, in bytes. It also bounds the number of concurrent reads.
	minBlobCost = 384 << 10
	// minEntryCost is the least that a cached blob is charged, in bytes.
	minEntryCost = 1 << 10
)

// BlobID is the comparable form of a reference.
type BlobID struct {
	pack   packID
	offset uint32
}

// GetBlobID accepts nil.
func GetBlobID(reference *backuppb.BlobReference) BlobID {
	return BlobID{getPackID(reference), reference.GetOffset()}
}

// Cache holds the decoded blobs that were used last, and the damage that it has found. Concurrent calls share one read.
type Cache[Value any] struct {
	repository *Repository
	decode     func(*backuppb.BlobReference, []byte) (Value, error)
	maxSize    int
	loading    *semaphore.Weighted

	mu      sync.Mutex
	pending map[BlobID]*cacheEntry[Value]
	entries *simplelru.LRU[BlobID, *cacheEntry[Value]]
	size    int
}

type cacheEntry[Value any] struct {
	size int
	// value and err are set before done is closed.
	done  chan struct{}
	value Value
	err   error
}

// NewCache returns a cache of blobs that have at most maxSize bytes in all before decode.
func NewCache[Value any](repository *Repository, maxSize int, decode func(*backuppb.BlobReference, []byte) (Value, error)) *Cache[Value] {
	cache := &Cache[Value]{
		repository: repository, decode: decode, maxSize: maxSize, loading: semaphore.NewWeighted(maxLoadingSize),
		pending: map[BlobID]*cacheEntry[Value]{},
	}
	// It fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ BlobID, entry *cacheEntry[Value]) { cache.size -= entry.size })
	return cache
}

// Get returns a value that the caller must not modify. All concurrent calls must have contexts that end together.
func (cache *Cache[Value]) Get(ctx context.Context, reference *backuppb.BlobReference) (Value, error) {
	id := GetBlobID(reference)
	cache.mu.Lock()
	entry, isKnown := cache.entries.Get(id)
	if !isKnown {
		entry, isKnown = cache.pending[id]
	}
	if !isKnown {
		entry = &cacheEntry[Value]{size: max(int(reference.GetSize()), minEntryCost), done: make(chan struct{})}
		cache.pending[id] = entry
	}
	cache.mu.Unlock()
	if !isKnown {
		entry.value, entry.err = cache.loadValue(ctx, reference)
		cache.finishEntry(id, entry)
	}
	<-entry.done
	return entry.value, entry.err
}

func (cache *Cache[Value]) loadValue(ctx context.Context, reference *backuppb.BlobReference) (value Value, _ error) {
	cost := int64(min(max(reference.GetSize(), minBlobCost), MaxBlobSize))
	if err := cache.loading.Acquire(ctx, cost); err != nil {
		return value, err
	}
	defer cache.loading.Release(cost)
	data, err := cache.repository.ReadBlob(ctx, reference)
	if err != nil {
		return value, err
	}
	return cache.decode(reference, data)
}

func (cache *Cache[Value]) finishEntry(id BlobID, entry *cacheEntry[Value]) {
	defer close(entry.done)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	delete(cache.pending, id)
	if entry.err != nil && !errors.Is(entry.err, ErrDamaged) {
		return
	}
	cache.entries.Add(id, entry)
	for cache.size += entry.size; cache.size > cache.maxSize; {
		cache.entries.RemoveOldest()
	}
}
