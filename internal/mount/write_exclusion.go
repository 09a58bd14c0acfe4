package mount

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// The kernel drops the pages of a direct write before it sends any request, also if a direct read has pinned them as its buffer.
// It does so under the inode's lock. So the daemon holds that lock during a direct read into a mapping of the inode, until the
// caller has made the pages dirty. Under the lock it checks that no earlier write has dropped them: they would be absent from
// the caller's page table, or have been filled again. The daemon gets the lock by delaying its reply to the supervisor's REMOVEXATTR.

// maxRefillCount bounds the refills that a lease remembers.
const maxRefillCount = 256

// inodeLockHold is one period for which the supervisor has an inode's lock. The cache's mutex guards it.
type inodeLockHold struct {
	startTime time.Time
	userCount int
	// isAcquired is set before acquired is closed, which also happens if the supervisor cannot reach the inode.
	isAcquired bool
	acquired   chan struct{}
	// released is closed when userCount has reached 0.
	released chan struct{}
}

// refill is a fill of pages that had been cached under the same lease, and so were dropped.
type refill struct {
	pages byteRange
	time  time.Time
	// laterThreads have pinned their buffers after the fill. The first is its caller.
	laterThreads []uint32
}

func (hold *inodeLockHold) markAcquiredLocked() {
	if !hold.isAcquired {
		hold.isAcquired = true
		close(hold.acquired)
	}
}

// holdInodeLock returns when the inode of lease is locked. That ends with release, or after maxReadWaitTime,
// because the read may wait for a mount that waits for a write here.
func (cache *mappingCache) holdInodeLock(ctx context.Context, lease *mappingLease) (release func(), _ error) {
	mapping := &lease.node.pages.mapping
	cache.mu.Lock()
	hold := mapping.lockHold
	// Overlapping reads must not starve the writers, which get the lock between two holds.
	if hold == nil || hold.isAcquired && time.Since(hold.startTime) > maxReadWaitTime {
		hold = &inodeLockHold{startTime: time.Now(), acquired: make(chan struct{}), released: make(chan struct{})}
		mapping.lockHold = hold
		go func() {
			_ = cache.kernel.WaitForInodeLock(supervisor.Target{NodeID: cache.getNodeID(lease.identity)})
			cache.mu.Lock()
			defer cache.mu.Unlock()
			hold.markAcquiredLocked()
		}()
	}
	hold.userCount++
	cache.mu.Unlock()
	release = sync.OnceFunc(func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if hold.userCount--; hold.userCount == 0 {
			close(hold.released)
			if mapping.lockHold == hold {
				mapping.lockHold = nil
			}
		}
	})
	select {
	case <-hold.acquired:
		time.AfterFunc(maxReadWaitTime, release)
		return release, nil
	case <-ctx.Done():
		release()
		return nil, syscall.EINTR
	}
}

// keepInodeLock precedes the reply to the supervisor's REMOVEXATTR, whose caller has the lock of inode.
func (cache *mappingCache) keepInodeLock(inode client.Inode) {
	cache.mu.Lock()
	hold := cache.nodes.useNode(inode, time.Now()).pages.mapping.lockHold
	if hold == nil || hold.isAcquired {
		cache.mu.Unlock()
		return
	}
	hold.startTime = time.Now()
	hold.markAcquiredLocked()
	cache.mu.Unlock()
	<-hold.released
}

// excludeWrites runs before the data of read is fetched, so that writes wait for it, and again before its reply.
// It fails if the buffers have been dropped. It does nothing unless they are in a mapping that has a lease.
func (cache *mappingCache) excludeWrites(ctx context.Context, read *directRead) error {
	cache.mu.Lock()
	hasLeases := len(cache.leases) > 0
	cache.mu.Unlock()
	if !hasLeases || read.threadID == 0 {
		return nil
	}
	for inode, buffers := range read.listMappedBuffers() {
		cache.mu.Lock()
		lease := cache.leases[client.Inode(inode)]
		cache.mu.Unlock()
		if lease == nil {
			continue
		}
		release, err := cache.holdInodeLock(ctx, lease)
		if err != nil {
			return err
		}
		read.lockReleases = append(read.lockReleases, release)
		if read.pinned.IsRingRead {
			if cache.checkLockedDrop(lease.node, read.threadID) {
				return errDetachedRingBuffer
			}
		} else if cache.wasRefilled(lease, read, buffers) || threadinfo.HasAbsentPage(read.threadID, buffers) {
			return errDetachedBuffer
		}
	}
	return nil
}

// lockedDrop is the last call that has dropped pages under the inode's lock: a write, a truncation or an allocation.
type lockedDrop struct {
	time time.Time
	// checkedThreads have had a read of io_uring refused since that call ended.
	checkedThreads []uint32
}

func (cache *mappingCache) noteLockedDrop(node *node) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.pages.mapping.lockedDrop = lockedDrop{time: time.Now()}
}

// checkLockedDrop reports whether the thread has yet to be checked against the node's lockedDrop. The daemon must hold the inode's lock.
func (cache *mappingCache) checkLockedDrop(node *node, threadID uint32) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	drop := &node.pages.mapping.lockedDrop
	if time.Since(drop.time) > dropRetentionTime || slices.Contains(drop.checkedThreads, threadID) {
		return false
	}
	drop.checkedThreads = append(drop.checkedThreads, threadID)
	return true
}

// releaseInodeLocks follows the reply to read. Its caller makes the pages dirty when it next runs.
func (cache *mappingCache) releaseInodeLocks(read *directRead) {
	deadline := time.Now().Add(maxReadWaitTime)
	cache.waitWhileRunnable(read.threadID, cache.readScheduling(read.threadID), func() bool { return time.Now().Before(deadline) })
	for _, release := range read.lockReleases {
		release()
	}
}

// wasRefilled reports whether another thread has filled one of buffers again, perhaps after read had pinned it.
func (cache *mappingCache) wasRefilled(lease *mappingLease, read *directRead, buffers []threadinfo.AddressRange) (wasRefilled bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, buffer := range buffers {
		start, end := buffer.GetFileRange()
		wasRefilled = lease.checkRefillsLocked(read.threadID, read.startTime.Add(-replySlack), byteRange{start, end}) || wasRefilled
	}
	return wasRefilled
}

// checkRefillsLocked reports whether pinned may have been filled again since a thread pinned it, which was after pinTime.
// A repetition of the thread's call does not fail for the same refills.
func (lease *mappingLease) checkRefillsLocked(threadID uint32, pinTime time.Time, pinned byteRange) (wasRefilled bool) {
	for index := range lease.refills {
		refill := &lease.refills[index]
		if refill.pages.overlaps(pinned) && refill.time.After(pinTime) && !slices.Contains(refill.laterThreads, threadID) {
			refill.laterThreads, wasRefilled = append(refill.laterThreads, threadID), true
		}
	}
	return wasRefilled
}

// noteRefillLocked precedes the update of the validity for a thread's fill. It accepts nil.
func (lease *mappingLease) noteRefillLocked(threadID uint32, filled byteRange) {
	if lease != nil && lease.validity.hasLeasedBytes(filled) {
		lease.refills = append(lease.refills[max(0, len(lease.refills)+1-maxRefillCount):], refill{filled, time.Now(), []uint32{threadID}})
	}
}
