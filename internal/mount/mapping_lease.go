package mount

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
)

const (
	// fillUseTime is how long an eviction leaves the last filled pages to their callers, so that two mounts both make progress.
	fillUseTime = 5 * time.Millisecond
	// writeBackDelay is how long an eviction waits for write-back that began before its drop. Until Linux 6.16
	// that uses a copy of the page, so the drop does not wait for it. A later one is refused.
	writeBackDelay = 10 * time.Millisecond
)

// mappingState covers the pages of a file that a shared mapping can make dirty.
//
// The kernel reports neither mmap nor a store, so that is every page while a descriptor allows such a mapping.
// Those pages are filled only under the file's exclusive write lease. Before the lease returns they are
// evicted: written back and dropped. Dirty pages therefore never lack another mount's change.
type mappingState struct {
	// writes orders each change of the content, with its update of the page validity, against write-back.
	writes sync.Mutex
	// writeBacks is read-locked by each write-back. Neither lock is taken under the cache's mutex.
	writeBacks sync.RWMutex

	// The cache's mutex guards the other fields.

	// fileCount counts the open files that allow a shared writable mapping.
	fileCount int
	// lease is nil unless it is held. isLeasing is set while runMappingLeases runs.
	lease     *mappingLease
	isLeasing bool
	// overwritten holds the pages that a write in progress has added without a lease. Stores to them are ordered before it.
	overwritten byteRange
	// waiters holds the requests that wait for a lease. waiterAdded is nil, or is closed when one is added.
	waiters     []*leaseWaiter
	waiterAdded chan struct{}
}

// mappingLease is one period in which the mount holds the write lease for a file's pages.
type mappingLease struct {
	pin *client.LeasePin
	// end starts the eviction.
	end context.CancelFunc
	// fills counts the READ requests in progress.
	fills sync.WaitGroup

	// The cache's mutex guards the other fields.
	isEvicting bool
	hasStores  bool
	validity   pageValidity
	// checkedSize is a size that the file has had under the lease.
	checkedSize uint64
}

// leaseWaiter is a READ that has locked pages, and cannot fill them yet.
type leaseWaiter struct {
	pages byteRange
	// lease or err is set before done is closed.
	lease *mappingLease
	err   error
	done  chan struct{}
}

// finishFill accepts nil.
func (lease *mappingLease) finishFill() {
	if lease != nil {
		lease.fills.Done()
	}
}

// noteSizeLocked takes the end of a read or write.
func (lease *mappingLease) noteSizeLocked(end uint64) {
	lease.checkedSize = max(lease.checkedSize, end)
}

// limitValidityLocked ends a lease whose validity has too many ranges. The next one starts with none.
func (lease *mappingLease) limitValidityLocked() {
	if !lease.isEvicting && !lease.validity.compact() {
		lease.isEvicting = true
		lease.end()
	}
}

// enterMappingLease returns when a READ of file may fill the pages of bytes. The lease is nil
// if none is needed, and otherwise the caller must call finishFill.
func (fileSystem *fileSystem) enterMappingLease(ctx context.Context, file *openFile, bytes byteRange) (*mappingLease, error) {
	cache, mapping := fileSystem.cache, &file.node.pages.mapping
	cache.mutex.Lock()
	if mapping.fileCount == 0 {
		cache.mutex.Unlock()
		return nil, nil
	}
	if lease := mapping.lease; lease != nil && !lease.isEvicting {
		lease.fills.Add(1)
		cache.mutex.Unlock()
		return lease, nil
	}
	waiter := &leaseWaiter{pages: bytes.roundToPages(), done: make(chan struct{})}
	mapping.waiters = append(mapping.waiters, waiter)
	if mapping.waiterAdded != nil {
		close(mapping.waiterAdded)
		mapping.waiterAdded = nil
	}
	if !mapping.isLeasing {
		mapping.isLeasing = true
		go fileSystem.runMappingLeases(file.inode, file.node)
	}
	cache.mutex.Unlock()

	select {
	case <-waiter.done:
	case <-ctx.Done():
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if index := slices.Index(mapping.waiters, waiter); index >= 0 {
			mapping.waiters = slices.Delete(mapping.waiters, index, index+1)
			return nil, syscall.EINTR
		}
	}
	return waiter.lease, waiter.err
}

// runMappingLeases acquires, holds and returns the lease for as long as requests wait for it.
func (fileSystem *fileSystem) runMappingLeases(inode client.Inode, node *node) {
	cache, mapping := fileSystem.cache, &node.pages.mapping
	for isNeeded := true; isNeeded; {
		held, end := context.WithCancel(context.Background())
		pin, err := fileSystem.inodes.PinWriteLease(context.Background(), fileSystem.aliases.getInode(inode), end)
		if err != nil {
			cache.admitWaiters(inode, node, nil, err)
			end()
		} else {
			lease := &mappingLease{pin: pin, end: end}
			cache.admitWaiters(inode, node, lease, nil)
			<-held.Done()
			fileSystem.evictPages(inode, node, lease)
			pin.Release()
		}
		cache.mutex.Lock()
		isNeeded = len(mapping.waiters) > 0
		mapping.isLeasing = isNeeded
		cache.mutex.Unlock()
	}
}

// admitWaiters takes either a lease or an error.
func (cache *kernelCache) admitWaiters(inode client.Inode, node *node, lease *mappingLease, err error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	mapping := &node.pages.mapping
	if lease != nil {
		lease.fills.Add(len(mapping.waiters))
		cache.mappedNodes[inode] = node
	}
	for _, waiter := range mapping.waiters {
		waiter.lease, waiter.err = lease, err
		close(waiter.done)
	}
	mapping.lease, mapping.waiters = lease, nil
	mapping.endUnusedLeaseLocked()
}

func (mapping *mappingState) endUnusedLeaseLocked() {
	if mapping.lease != nil && mapping.fileCount == 0 {
		mapping.lease.isEvicting = true
		mapping.lease.end()
	}
}

// evictPages returns when the client has buffered every store that was made under lease, and no further one is possible.
func (fileSystem *fileSystem) evictPages(inode client.Inode, node *node, lease *mappingLease) {
	cache, mapping := fileSystem.cache, &node.pages.mapping
	cache.mutex.Lock()
	lease.isEvicting = true
	// A mapping and its write-back each keep their file open.
	mayBeDirty := mapping.fileCount > 0
	cache.mutex.Unlock()
	if mayBeDirty {
		lease.fills.Wait()
		time.Sleep(fillUseTime)
		cache.dropRange(inode, node, wholeFile)
		mapping.waitForWriteBacks()
	}
	mapping.writeBacks.Lock()
	cache.mutex.Lock()
	mapping.lease = nil
	delete(cache.mappedNodes, inode)
	hasStores := lease.hasStores
	cache.mutex.Unlock()
	mapping.writeBacks.Unlock()
	if mayBeDirty && hasStores {
		// A store can publish writes to other files without a lock, as SQLite's WAL index does.
		_ = fileSystem.inodes.CommitBuffered(context.Background()) // It fails only if its context ends.
	}
}

// waitForWriteBacks follows a drop.
func (mapping *mappingState) waitForWriteBacks() {
	time.Sleep(writeBackDelay)
	mapping.writeBacks.Lock()
	defer mapping.writeBacks.Unlock()
}

func (cache *kernelCache) getMappingLease(node *node) *mappingLease {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return node.pages.mapping.lease
}

// dropRange has the kernel write back and drop the pages that bytes touches. It skips those that wait
// for a lease: they are locked, and get their content later.
func (cache *kernelCache) dropRange(inode client.Inode, node *node, bytes byteRange) {
	if bytes.isEmpty() {
		return
	}
	pages := bytes.roundToPages()
	var dropped chan struct{}
	for {
		locked, waiterAdded := cache.findWaiter(&node.pages.mapping, pages)
		if !locked.isEmpty() {
			var parts sync.WaitGroup
			parts.Go(func() { cache.dropRange(inode, node, byteRange{pages.start, locked.start}) })
			cache.dropRange(inode, node, byteRange{locked.end, pages.end})
			parts.Wait()
			return
		}
		if dropped == nil {
			dropped = make(chan struct{})
			go func() {
				defer close(dropped)
				cache.notifyDrop(inode, node, pages, true)
			}()
		}
		select {
		case <-dropped:
			return
		case <-waiterAdded:
		}
	}
}

// findWaiter returns the pages of a waiter that overlaps pages, or else a channel that is closed when a waiter is added.
func (cache *kernelCache) findWaiter(mapping *mappingState, pages byteRange) (byteRange, <-chan struct{}) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, waiter := range mapping.waiters {
		if waiter.pages.overlaps(pages) {
			return waiter.pages, nil
		}
	}
	if mapping.waiterAdded == nil {
		mapping.waiterAdded = make(chan struct{})
	}
	return byteRange{}, mapping.waiterAdded
}

func (cache *kernelCache) notifyDrop(inode client.Inode, node *node, pages byteRange, waitsForLocks bool) {
	cache.metrics.countNotification("pages")
	// This fails only if the inode or the connection is gone.
	_ = cache.kernel.DropRange(cache.getNodeID(inode), pages.start, pages.end-pages.start, waitsForLocks)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node.permissions.noteDiscard(time.Now())
}
