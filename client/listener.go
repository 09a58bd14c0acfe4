package client

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/stack"
	"github.com/kivane/kivo/internal/volume"
)

// listener implements router.Listener.
type listener struct{ inodes *InodeClient }

func (listener listener) OnInvalidation(invalidation *metapb.Invalidation, acknowledge func()) {
	keys := make([]volume.Key, len(invalidation.GetKeys()))
	for index, key := range invalidation.GetKeys() {
		keys[index] = key.Decode()
	}
	cache := listener.inodes.cache
	cache.BeginRecall(keys)
	listener.inodes.notifier.invalidateKeys(keys, Invalidation{IsOwn: invalidation.GetOwnSequence() != 0}, func() {
		cache.EndRecall(keys)
		acknowledge()
	})
}

func (listener listener) OnLeaseRenewed(lease *router.Lease) {
	listener.inodes.notifier.watchLease(lease, true)
}

func (listener listener) OnLeaseVoided(lease *router.Lease) {
	listener.inodes.writeLeases.HandleVoid(lease)
	listener.inodes.locks.HandleVoid(lease)
	listener.inodes.notifier.watchLease(lease, false)
}

func (listener listener) OnLockEvent(event *metapb.LockEvent) {
	listener.inodes.locks.HandleEvent(event)
}

func (listener listener) OnSessionEnded(session *router.Session) {
	listener.inodes.writes.FailSession(session)
}

// notifier calls a CacheObserver, which may be nil, on goroutines of its own.
type notifier struct {
	observer   CacheObserver
	goroutines sync.WaitGroup

	mu       sync.Mutex
	isClosed bool
	// timers fire at the end of each lease that has not been reported as expired.
	timers map[*router.Lease]*time.Timer
	// pendingInodes and pendingShards count the calls of the observer that are due or in progress.
	pendingInodes map[volume.InodeID]int
	pendingShards map[volume.ShardID]int
}

func newNotifier(observer CacheObserver) *notifier {
	return &notifier{
		observer: observer, timers: make(map[*router.Lease]*time.Timer),
		pendingInodes: make(map[volume.InodeID]int), pendingShards: make(map[volume.ShardID]int),
	}
}

// IsInvalidating reports whether the [CacheObserver] may still hold attributes of inode whose lease has ended.
// Calls to the client can then return a newer state. It never waits.
func (inodes *InodeClient) IsInvalidating(inode Inode) bool {
	notifier, id := inodes.notifier, volume.InodeID(inode)
	notifier.mu.Lock()
	defer notifier.mu.Unlock()
	return notifier.pendingInodes[id] > 0 || notifier.pendingShards[id.Shard()] > 0
}

func (notifier *notifier) countPendingInodes(keys []volume.Key, delta int) {
	notifier.mu.Lock()
	defer notifier.mu.Unlock()
	for _, key := range keys {
		if key.Kind != volume.KindName {
			addCount(notifier.pendingInodes, key.Inode, delta)
		}
	}
}

func addCount[Key comparable](counts map[Key]int, key Key, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

// close returns after the last call of the observer.
func (notifier *notifier) close() {
	notifier.mu.Lock()
	notifier.isClosed = true
	for _, timer := range notifier.timers {
		timer.Stop()
	}
	notifier.mu.Unlock()
	notifier.goroutines.Wait()
}

func (notifier *notifier) start(call func()) {
	notifier.mu.Lock()
	defer notifier.mu.Unlock()
	if !notifier.isClosed {
		notifier.goroutines.Go(call)
	}
}

// invalidateKeys calls done when the observer has dropped keys, which it adds to invalidation.
func (notifier *notifier) invalidateKeys(keys []volume.Key, invalidation Invalidation, done func()) {
	if notifier.observer == nil {
		done()
		return
	}
	notifier.countPendingInodes(keys, 1)
	notifier.start(func() {
		stack.Reserve()
		for _, key := range keys {
			switch key.Kind {
			case volume.KindName:
				invalidation.Names = append(invalidation.Names, Name{Inode(key.Inode), key.Name})
			case volume.KindListing:
				invalidation.Listings = append(invalidation.Listings, Inode(key.Inode))
			default:
				invalidation.Inodes = append(invalidation.Inodes, Inode(key.Inode))
			}
		}
		notifier.observer.Invalidate(invalidation)
		notifier.countPendingInodes(keys, -1)
		done()
	})
}

func (notifier *notifier) invalidateInode(inode volume.InodeID) {
	notifier.invalidateKeys([]volume.Key{volume.InodeKey(inode)}, Invalidation{IsDiverged: true}, func() {})
}

// watchLease reports the expiry of lease if it has ended, and otherwise checks again when it is due.
// isRenewed means that it has been valid since its last report, even if it has no timer yet.
func (notifier *notifier) watchLease(lease *router.Lease, isRenewed bool) {
	if notifier.observer == nil {
		return
	}
	notifier.mu.Lock()
	defer notifier.mu.Unlock()
	if notifier.isClosed {
		return
	}
	remaining, timer := lease.Remaining(), notifier.timers[lease]
	switch {
	case remaining > 0 && timer == nil:
		notifier.timers[lease] = time.AfterFunc(remaining, func() { notifier.watchLease(lease, false) })
	case remaining > 0:
		timer.Reset(remaining)
	case timer != nil || isRenewed:
		if timer != nil {
			timer.Stop()
		}
		delete(notifier.timers, lease)
		addCount(notifier.pendingShards, lease.Shard(), 1)
		notifier.goroutines.Go(func() {
			notifier.observer.ExpireLeases(func(inode Inode) bool { return volume.InodeID(inode).Shard() == lease.Shard() })
			notifier.mu.Lock()
			defer notifier.mu.Unlock()
			addCount(notifier.pendingShards, lease.Shard(), -1)
		})
	}
}
