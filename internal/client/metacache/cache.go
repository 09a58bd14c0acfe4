// Package metacache holds the facts that a client has learned from shard
// replicas, with the leases that keep them true. It does no I/O.
//
// Responses and invalidations must be applied in stream order. A fact without a
// valid lease is kept too: it was true at some instant after its Stamp, which is
// enough for any call that began before that.
package metacache

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// entryOverhead estimates the bytes of an entry apart from its variable-length parts.
const entryOverhead = 448

// Lease covers the grants of one shard, stream and epoch.
type Lease interface {
	// Remaining is 0 while the grants are unusable.
	Remaining() time.Duration
	// IsVoid reports whether the lease is never renewed again.
	IsVoid() bool
}

// Tick is a logical time of one Cache. It orders events that a clock cannot tell apart.
type Tick uint64

// Stamp is the instant before a request was sent. The zero Stamp precedes all others.
type Stamp struct {
	Tick Tick
	Time time.Time
}

// Origin describes the response that carried a fact.
type Origin struct {
	Stamp Stamp
	// Index is the log index that the fact reflects.
	Index uint64
	// Lease covers the leased facts, and is nil if there is none.
	Lease Lease
}

// entry holds the fact of one key. Only the fields of the key's kind are set.
type entry struct {
	size   int64
	origin Origin

	// name has inode 0 if the name is absent.
	name *metapb.DirectoryEntry
	// listedAbsenceTime is when a listing last proved the name absent.
	listedAbsenceTime time.Time
	// nameTime is when the name was first requested with its current inode.
	nameTime time.Time

	inode *Inode
	// listingLease covers a directory's listing key.
	listingLease Lease
	// recalledLease is the grant that an invalidation has cancelled, until the next acknowledgement of the key.
	recalledLease Lease

	listing *listing
	history *directoryHistory
}

// Cache is a set of facts that is bounded in bytes and evicts the least recently used.
type Cache struct {
	capacity int64
	lastTick atomic.Uint64

	mu      sync.Mutex
	entries *simplelru.LRU[volume.Key, *entry]
	size    int64
}

// New returns an empty cache of capacity bytes.
func New(capacity int64) *Cache {
	cache := &Cache{capacity: capacity}
	// NewLRU fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ volume.Key, evicted *entry) { cache.size -= evicted.size })
	return cache
}

// NextTick returns a Tick above all earlier ones.
func (cache *Cache) NextTick() Tick { return Tick(cache.lastTick.Add(1)) }

// NewStamp returns the Stamp for a request that is sent next.
func (cache *Cache) NewStamp() Stamp { return Stamp{Tick: cache.NextTick(), Time: time.Now()} }

// Size returns the estimated memory of all entries, in bytes.
func (cache *Cache) Size() int64 {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.size
}

// Install records the facts of response. lease may be nil.
func (cache *Cache) Install(response *metapb.Response, stamp Stamp, lease Lease) {
	origin := Origin{Stamp: stamp, Index: response.GetIndex(), Lease: lease}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, fact := range response.GetNames() {
		cache.installNameLocked(fact, origin)
	}
	for _, fact := range response.GetInodes() {
		cache.installInodeLocked(fact, origin)
	}
}

// BeginRecall cancels the grants of keys. Until EndRecall, inodes that were leased are marked as recalled.
func (cache *Cache) BeginRecall(keys []volume.Key) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, key := range keys {
		switch key.Kind {
		case volume.KindInode:
			if cached, isCached := cache.entries.Peek(key); isCached {
				if cached.origin.Lease != nil {
					cached.recalledLease = cached.origin.Lease
				}
				cached.origin.Lease, cached.origin.Stamp = nil, Stamp{}
			}
		case volume.KindListing:
			if cached, isCached := cache.entries.Peek(volume.InodeKey(key.Inode)); isCached {
				cached.listingLease = nil
			}
		default:
			cache.entries.Remove(key)
		}
	}
}

// EndRecall precedes the acknowledgement of the invalidation that BeginRecall applied. Its writer can return from then on,
// so the snapshot stops being marked as recalled even if a later invalidation of the same key is still unacknowledged.
func (cache *Cache) EndRecall(keys []volume.Key) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, key := range keys {
		if cached, isCached := cache.entries.Peek(key); isCached {
			cached.recalledLease = nil
		}
	}
}

// Remove removes the fact of key.
func (cache *Cache) Remove(key volume.Key) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.entries.Remove(key)
}

// RemoveOlder removes the fact of key unless it reflects index. A client calls it for the keys
// of its own operation, whose response carries no facts if it is a replay.
func (cache *Cache) RemoveOlder(key volume.Key, index uint64) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cached, isCached := cache.entries.Peek(key); isCached && cached.origin.Index < index {
		cache.entries.Remove(key)
	}
}

// storeLocked inserts or resizes stored, and evicts down to the capacity.
func (cache *Cache) storeLocked(key volume.Key, stored *entry, payloadSize int64) {
	size := entryOverhead + int64(len(key.Name)) + payloadSize
	if previous, isCached := cache.entries.Peek(key); isCached {
		cache.size -= previous.size
	}
	stored.size = size
	cache.size += size
	cache.entries.Add(key, stored)
	for cache.size > cache.capacity && cache.entries.Len() > 0 {
		cache.entries.RemoveOldest()
	}
}

// merge returns the origin of a fact that two responses agree on.
func (origin Origin) merge(other Origin) Origin {
	origin.Index = max(origin.Index, other.Index)
	if other.Stamp.Tick > origin.Stamp.Tick {
		origin.Stamp = other.Stamp
	}
	if other.Lease != nil {
		origin.Lease = other.Lease
	}
	return origin
}

// withGrant returns origin without its lease unless isLeased.
func (origin Origin) withGrant(isLeased bool) Origin {
	if !isLeased {
		origin.Lease = nil
	}
	return origin
}

// getExpiry returns the zero time unless lease is valid.
func getExpiry(lease Lease) time.Time {
	if lease == nil {
		return time.Time{}
	}
	// The clock is read first, so that a pause between the two readings shortens the result.
	now := time.Now()
	if remaining := lease.Remaining(); remaining > 0 {
		return now.Add(remaining)
	}
	return time.Time{}
}

func isVoid(lease Lease) bool { return lease != nil && lease.IsVoid() }

// Validity tells how recent a cached fact is.
type Validity struct {
	// ValidUntil is the end of the lease, and zero without a valid one.
	ValidUntil time.Time
	// Stamp precedes an instant at which the fact was true.
	Stamp Stamp
	// IsGranted is set if the fact came with a grant, valid now or not.
	IsGranted bool
	// NeedsRevalidation is set if the lease of the grant is void.
	NeedsRevalidation bool
}

// IsLeased reports whether the fact is true now.
func (validity Validity) IsLeased() bool { return !validity.ValidUntil.IsZero() }

// IsTrueAfter reports whether the fact was true at some instant after tick.
func (validity Validity) IsTrueAfter(tick Tick) bool {
	return validity.IsLeased() || validity.Stamp.Tick > tick
}

// GetTrueTime returns a time at or after which the fact was true.
func (validity Validity) GetTrueTime() time.Time {
	if now := time.Now(); now.Before(validity.ValidUntil) {
		return now
	}
	return validity.Stamp.Time
}

func (origin Origin) getValidity() Validity {
	return Validity{
		ValidUntil:        getExpiry(origin.Lease),
		Stamp:             origin.Stamp,
		IsGranted:         origin.Lease != nil,
		NeedsRevalidation: isVoid(origin.Lease),
	}
}
