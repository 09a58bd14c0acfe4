package mount

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

const (
	// maxFillRoundCount is the number of pages that one instruction can need at once: two for its source, and two for its destination.
	maxFillRoundCount = 4
	// exitEvictionTimeout bounds releaseLeases, so that the daemon has time left to commit buffered writes.
	exitEvictionTimeout = time.Second
)

// mappingCache holds the write leases under which pages may become dirty.
type mappingCache struct {
	*cacheCore
	// leases is keyed by the inode that the cluster knows.
	leases map[client.Inode]*mappingLease
}

// mappingState covers the pages of a file that a shared mapping can make dirty; see [content.Lease].
type mappingState struct {
	// writes orders each change of the content, with its update of the page validity, against write-back.
	writes sync.Mutex
	// writeBacks is read-locked by each write-back. Neither lock is taken under the cache's mutex.
	writeBacks sync.RWMutex

	// The cache's mutex guards the other fields.

	// fileCount counts the open files that allow a shared writable mapping.
	fileCount int
	// lockHold is nil unless direct reads into a mapping hold the inode's lock or wait for it.
	lockHold *inodeLockHold
	pins     pinnedBufferState
	// mapperThreads holds threads that have opened or filled the file while fileCount was positive.
	mapperThreads map[uint32]bool
	// liveMapperCount is the size of mapperThreads after the last removal of exited threads.
	liveMapperCount int
	// lease is nil unless it is held. isLeasing is set while runMappingLeases runs.
	lease     *mappingLease
	isLeasing bool
	// leaseEndTime is when the client had every store of the last lease.
	leaseEndTime time.Time
	// waiters holds the requests that wait for a lease.
	waiters []*leaseWaiter
}

// mappingLease holds the client's write lease for a [content.Lease], which installLease sets.
type mappingLease struct {
	*content.Lease
	pin *client.LeasePin
	// identity and node are the kernel's inode whose pages the lease covers.
	identity client.Inode
	node     *node
	// evicted is closed when the kernel has no such pages any more.
	evicted chan struct{}
	// released is closed after that, when pin has been released.
	released chan struct{}
	// signalEviction makes runMappingLeases start the eviction.
	signalEviction context.CancelFunc
	// fills counts the READ requests in progress.
	fills sync.WaitGroup
	// startedFillCount and finishedFillCount count them all.
	startedFillCount, finishedFillCount atomic.Int64
	// sizeCheck serializes the writers of isSizeRaised. It is never taken under the cache's mutex.
	sizeCheck    sync.Mutex
	isSizeRaised atomic.Bool
	// isOpenInSupervisor is set once a write-back may have left the file open.
	isOpenInSupervisor atomic.Bool
}

// leaseWaiter is a READ that has locked pages, and cannot fill them yet.
type leaseWaiter struct {
	pages content.Range
	// lease or err is set before done is closed.
	lease *mappingLease
	err   error
	done  chan struct{}
}

func (lease *mappingLease) startFills(count int) {
	lease.fills.Add(count)
	lease.startedFillCount.Add(int64(count))
}

// waitForPageUse delays the eviction for a recall while fills follow each other. A recall can precede the
// lease's first fill, and an access to two pages would never complete if each lease served only one.
func (lease *mappingLease) waitForPageUse() {
	for range maxFillRoundCount {
		startedCount := lease.startedFillCount.Load()
		for lease.finishedFillCount.Load() < startedCount && lease.pin.IsValid() {
			time.Sleep(time.Millisecond)
		}
		if !lease.pin.IsValid() {
			return
		}
		if time.Sleep(fillUseTime); lease.startedFillCount.Load() == startedCount {
			return
		}
	}
}

// finishFill accepts nil.
func (lease *mappingLease) finishFill() {
	if lease != nil {
		lease.finishedFillCount.Add(1)
		lease.fills.Done()
	}
}

func (lease *mappingLease) startEvictionLocked() {
	lease.BeginEviction()
	lease.signalEviction()
}

// enterMappingLease returns when a READ of file may fill the pages of bytes. The lease is nil
// if none is needed, and otherwise the caller must call finishFill.
func (fileSystem *fileSystem) enterMappingLease(ctx context.Context, file *openFile, bytes content.Range) (*mappingLease, error) {
	cache, mapping := fileSystem.cache, &file.node.mapping
	cache.mu.Lock()
	if mapping.fileCount == 0 {
		cache.mu.Unlock()
		return nil, nil
	}
	if lease := mapping.lease; lease != nil && !lease.IsEvicting() {
		lease.startFills(1)
		cache.mu.Unlock()
		return lease, nil
	}
	waiter := &leaseWaiter{pages: bytes.RoundToPages(), done: make(chan struct{})}
	mapping.waiters = append(mapping.waiters, waiter)
	file.node.content.BlockFill(waiter.pages)
	if !mapping.isLeasing {
		mapping.isLeasing = true
		go fileSystem.runMappingLeases(file.inode, file.node)
	}
	cache.mu.Unlock()

	select {
	case <-waiter.done:
	case <-ctx.Done():
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if index := slices.Index(mapping.waiters, waiter); index >= 0 {
			mapping.waiters = slices.Delete(mapping.waiters, index, index+1)
			file.node.content.UnblockFill(waiter.pages)
			return nil, syscall.EINTR
		}
	}
	return waiter.lease, waiter.err
}

// raiseSizeForLease precedes each fill under lease, which may be nil. Write-back ends at the kernel's size and zeroes the rest of
// that page, so no page may become dirty while that size is too small. Only this mount changes the size until the lease ends.
func (handler *handler) raiseSizeForLease(file *openFile, lease *mappingLease, filled content.Range) error {
	if lease == nil {
		return nil
	}
	cache := handler.cache
	if cache.pages.isMappable(file) {
		lease.NoteMappableFill()
	}
	if lease.isSizeRaised.Load() {
		return nil
	}
	file.node.content.BlockFill(filled.RoundToPages())
	defer file.node.content.UnblockFill(filled.RoundToPages())
	lease.sizeCheck.Lock()
	defer lease.sizeCheck.Unlock()
	if lease.isSizeRaised.Load() {
		return nil
	}
	fetchTime := time.Now()
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err != nil {
		return err
	}
	cache.sizes.waitForErasure(file.inode, file.node, attributes.Size)
	// A reload pins the lease too, and so leaves the kernel with the file's size.
	isRaised, err := cache.sizes.raiseSizeInBlockedFill(file.inode, file.node, attributes.Size, fetchTime)
	lease.isSizeRaised.Store(isRaised)
	return err
}

// runMappingLeases acquires, holds and returns the lease for as long as requests wait for it.
func (fileSystem *fileSystem) runMappingLeases(inode client.Inode, node *node) {
	cache, mapping := fileSystem.cache, &node.mapping
	// The kernel's st_blocks may count holes that stores are about to fill.
	cache.attributes.expireAttributes(inode)
	for isNeeded := true; isNeeded; {
		held, end := context.WithCancel(context.Background())
		pin, err := fileSystem.inodes.PinWriteLease(context.Background(), fileSystem.aliases.GetInode(inode), end)
		if err != nil {
			cache.mappings.failWaiters(node, err)
			end()
		} else {
			lease := &mappingLease{pin: pin, identity: inode, node: node, evicted: make(chan struct{}), released: make(chan struct{}), signalEviction: end}
			for !cache.mappings.installLease(pin.Inode(), lease) {
				cache.mappings.evictOtherIdentity(pin.Inode(), inode)
			}
			<-held.Done()
			if isRecalled := !lease.IsEvicting(); isRecalled {
				lease.waitForPageUse()
				cache.mappings.waitForForeignReads(lease)
			}
			fileSystem.evictPages(lease)
			pin.Release()
			close(lease.released)
		}
		cache.mu.Lock()
		isNeeded = len(mapping.waiters) > 0
		mapping.isLeasing, mapping.leaseEndTime = isNeeded, time.Now()
		cache.mu.Unlock()
	}
}

func (cache *mappingCache) failWaiters(node *node, err error) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.wakeLeaseWaitersLocked(nil, err)
}

// installLease admits the waiters. It reports false if another identity of inode has the lease.
func (cache *mappingCache) installLease(inode client.Inode, lease *mappingLease) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.leases[inode] != nil {
		return false
	}
	mapping := &lease.node.mapping
	lease.Lease = lease.node.content.BeginLease(lease.pin.IsValid)
	cache.leases[inode], mapping.lease = lease, lease
	cache.pins.addNode(inode, lease.node)
	lease.startFills(len(mapping.waiters))
	lease.node.wakeLeaseWaitersLocked(lease, nil)
	mapping.endUnusedLeaseLocked()
	return true
}

func (node *node) wakeLeaseWaitersLocked(lease *mappingLease, err error) {
	for _, waiter := range node.mapping.waiters {
		node.content.UnblockFill(waiter.pages)
		waiter.lease, waiter.err = lease, err
		close(waiter.done)
	}
	node.mapping.waiters = nil
}

// evictOtherIdentity precedes an access to the content of inode through identity.
// An alias has a page cache of its own, which is treated like another mount's.
func (cache *mappingCache) evictOtherIdentity(inode, identity client.Inode) {
	cache.mu.Lock()
	lease := cache.leases[inode]
	isOther := lease != nil && lease.identity != identity
	if isOther {
		lease.startEvictionLocked()
	}
	cache.mu.Unlock()
	if isOther {
		<-lease.evicted
	}
}

// releaseLeases precedes the close of the client, which cannot remove the fence of a pinned lease.
func (cache *mappingCache) releaseLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exitEvictionTimeout)
	defer cancel()
	leases := cache.listMappingLeases()
	cache.mu.Lock()
	for _, lease := range leases {
		lease.startEvictionLocked()
	}
	cache.mu.Unlock()
	for _, lease := range leases {
		select {
		case <-lease.released:
		case <-ctx.Done():
		}
	}
}

func (mapping *mappingState) endUnusedLeaseLocked() {
	if mapping.fileCount > 0 {
		return
	}
	mapping.pins.writeBacks, mapping.pins.dropTime, mapping.pins.isReadBuffer = nil, time.Time{}, false
	if mapping.mapperThreads = nil; mapping.lease != nil {
		mapping.lease.startEvictionLocked()
	}
}

// evictPages returns when the client has buffered every store that was made under lease, and no further one is possible.
func (fileSystem *fileSystem) evictPages(lease *mappingLease) {
	cache, mapping := fileSystem.cache, &lease.node.mapping
	cache.mu.Lock()
	lease.BeginEviction()
	// A mapping and its write-back each keep their file open.
	mayBeDirty := mapping.fileCount > 0
	cache.mu.Unlock()
	go cache.mappings.closeSupervisorFile(lease)
	if mayBeDirty {
		lease.fills.Wait()
		time.Sleep(fillUseTime)
		finishWatch := fileSystem.watchForeignReads(lease)
		cache.mappings.dropPages(lease)
		finishWatch()
		cache.mappings.waitForCopiedPages(lease)
	}
	mapping.writeBacks.Lock()
	cache.mu.Lock()
	lease.End()
	mapping.lease = nil
	delete(cache.mappings.leases, lease.pin.Inode())
	cache.mu.Unlock()
	mapping.writeBacks.Unlock()
	close(lease.evicted)
	if mayBeDirty && lease.HasStores() {
		// A store can publish writes to other files without a lock, as SQLite's WAL index does.
		_ = fileSystem.inodes.CommitBuffered(context.Background()) // It fails only if its context ends.
	}
}

// mayHaveStoresSince reports whether attributes of inode that were fetched for identity after startTime may lack stores.
func (cache *mappingCache) mayHaveStoresSince(inode, identity client.Inode, startTime time.Time) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[identity]
	return cache.leases[inode] != nil || node != nil && (node.mapping.isLeasing || node.mapping.leaseEndTime.After(startTime))
}

func (cache *mappingCache) getMappingLease(node *node) *mappingLease {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return node.mapping.lease
}
