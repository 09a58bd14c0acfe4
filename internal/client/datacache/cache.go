// Package datacache caches ranges of chunks. Chunks are immutable, so the cache needs no leases.
package datacache

import (
	"container/list"
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/stack"
)

const (
	// blockSize aligns all fetches, since chunk stores transfer whole checksum blocks.
	blockSize = chunk.BlockSize
	// maxSpanSize bounds one fetch, in bytes. A span does not cross a multiple of it.
	maxSpanSize = 1 << 20
	// spanOverhead estimates the bytes of a span and its share of the index, apart from its data.
	spanOverhead = 512
	// maxPrefetchSize bounds the bytes that are being fetched with no reader waiting.
	maxPrefetchSize = 64 << 20
)

// ReadFunc returns length verified bytes of a chunk at offset.
type ReadFunc func(ctx context.Context, chunk *metapb.ChunkReference, offset, length uint32) ([]byte, error)

// segmentKey identifies maxSpanSize aligned bytes of a chunk.
type segmentKey struct {
	session, counter uint64
	index            uint32
}

// segment maps each of its blocks to the span that holds it, or to nil.
type segment [maxSpanSize / blockSize]*span

// span is the range [start, end) of a chunk that one request fetched. data and err are immutable once done is closed.
type span struct {
	key        segmentKey
	start, end uint32
	done       chan struct{}
	data       []byte
	err        error
	// element is nil until the span is stored.
	element *list.Element
}

// Cache holds the most recently used spans, and fetches each missing block once for all its readers.
type Cache struct {
	capacity     int64
	read         ReadFunc
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	prefetches   *semaphore.Weighted
	fetchedBytes prometheus.Counter

	mu       sync.Mutex
	size     int64
	segments map[segmentKey]*segment
	// stored holds the fetched spans, the most recently used first.
	stored list.List
}

// New returns an empty cache of capacity bytes. registerer may be nil.
func New(capacity int64, read ReadFunc, registerer prometheus.Registerer) *Cache {
	cache := &Cache{
		capacity:   capacity,
		read:       read,
		prefetches: semaphore.NewWeighted(min(maxPrefetchSize, capacity/2)),
		segments:   make(map[segmentKey]*segment),
		fetchedBytes: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_fetched_bytes_total", Help: "Bytes read from chunk stores.",
		}),
	}
	cache.ctx, cache.cancel = context.WithCancel(context.Background())
	return cache
}

// Close ends all fetches.
func (cache *Cache) Close() {
	cache.mu.Lock()
	cache.cancel()
	cache.mu.Unlock()
	cache.goroutines.Wait()
}

// Size returns the memory of the stored spans, in bytes.
func (cache *Cache) Size() int64 {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.size
}

// MaxReadaheadSize returns how many bytes one reader may prefetch without evicting them itself.
func (cache *Cache) MaxReadaheadSize() uint64 {
	return uint64(min(maxPrefetchSize/4, cache.capacity/8))
}

// StoreChunk caches the whole, immutable data of a chunk if it fits one span.
func (cache *Cache) StoreChunk(reference *metapb.ChunkReference, data []byte) {
	if len(data) > maxSpanSize {
		return
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if key := getKey(reference, 0); cache.segments[key] == nil {
		stored := cache.addSpanLocked(key, 0, uint32(len(data)))
		stored.data = data
		cache.finishSpanLocked(stored)
	}
}

// Prefetch starts to fetch length bytes of a chunk at offset, as far as the limit on prefetches
// allows. It rounds the end up, so that a sequence of small prefetches makes few requests.
func (cache *Cache) Prefetch(reference *metapb.ChunkReference, offset, length uint32) {
	end := min(roundUp(offset+length, maxSpanSize), reference.GetSize())
	for offset < end {
		found, _ := cache.getSpan(reference, offset, end, true)
		if found == nil {
			return
		}
		offset = found.end
	}
}

// getSpan returns the span that holds offset. If there is none, it fetches the missing
// blocks from there up to end. It returns nil if that would exceed the limit on prefetches.
func (cache *Cache) getSpan(reference *metapb.ChunkReference, offset, end uint32, isPrefetch bool) (found *span, isStored bool) {
	key := getKey(reference, offset)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	blocks := cache.segments[key]
	if found = blocks.getSpan(offset); found != nil {
		if found.element != nil {
			cache.stored.MoveToFront(found.element)
		}
		return found, found.element != nil
	}
	start, limit := offset-offset%blockSize, min(end, (key.index+1)*maxSpanSize)
	for end = start + blockSize; end < limit && blocks.getSpan(end) == nil; {
		end += blockSize
	}
	end = min(end, reference.GetSize())
	if isPrefetch && !cache.prefetches.TryAcquire(int64(end-start)) {
		return nil, false
	}
	found = cache.addSpanLocked(key, start, end)
	if found.err = cache.ctx.Err(); found.err != nil {
		cache.finishSpanLocked(found)
		return found, false
	}
	cache.goroutines.Go(func() { cache.fetch(reference, found, isPrefetch) })
	return found, false
}

func (cache *Cache) fetch(reference *metapb.ChunkReference, fetched *span, isPrefetch bool) {
	stack.Reserve()
	fetched.data, fetched.err = cache.read(cache.ctx, reference, fetched.start, fetched.end-fetched.start)
	cache.fetchedBytes.Add(float64(len(fetched.data)))
	if isPrefetch {
		cache.prefetches.Release(int64(fetched.end - fetched.start))
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.finishSpanLocked(fetched)
}

func (cache *Cache) addSpanLocked(key segmentKey, start, end uint32) *span {
	added := &span{key: key, start: start, end: end, done: make(chan struct{})}
	if cache.segments[key] == nil {
		cache.segments[key] = new(segment)
	}
	cache.segments[key].setSpan(start, end, added)
	return added
}

// finishSpanLocked stores finished, or removes it if its fetch failed.
func (cache *Cache) finishSpanLocked(finished *span) {
	close(finished.done)
	if finished.err != nil {
		cache.removeSpanLocked(finished)
		return
	}
	finished.element = cache.stored.PushFront(finished)
	cache.size += finished.getSize()
	for cache.size > cache.capacity {
		oldest := cache.stored.Remove(cache.stored.Back()).(*span)
		cache.size -= oldest.getSize()
		cache.removeSpanLocked(oldest)
	}
}

func (cache *Cache) removeSpanLocked(removed *span) {
	blocks := cache.segments[removed.key]
	blocks.setSpan(removed.start, removed.end, nil)
	if *blocks == (segment{}) {
		delete(cache.segments, removed.key)
	}
}

func (stored *span) getSize() int64 { return int64(cap(stored.data)) + spanOverhead }

// getSpan accepts a nil segment. offset counts from the start of the chunk.
func (blocks *segment) getSpan(offset uint32) *span {
	if blocks == nil {
		return nil
	}
	return blocks[offset%maxSpanSize/blockSize]
}

func (blocks *segment) setSpan(start, end uint32, holder *span) {
	for offset := start; offset < end; offset += blockSize {
		blocks[offset%maxSpanSize/blockSize] = holder
	}
}

func getKey(reference *metapb.ChunkReference, offset uint32) segmentKey {
	return segmentKey{session: reference.GetSession(), counter: reference.GetCounter(), index: offset / maxSpanSize}
}

func roundUp(value, unit uint32) uint32 { return (value + unit - 1) / unit * unit }
