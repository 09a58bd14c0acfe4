package mount

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// The kernel drops the pages of a direct write before it sends any request, also if a direct read has pinned them as its buffer.
// It does so under the inode's lock. So the daemon holds that lock during a direct read into a mapping of the inode, until the
// caller has made the pages dirty. The daemon gets the lock by delaying its reply to the supervisor's REMOVEXATTR.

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

func (hold *inodeLockHold) markAcquiredLocked() {
	if !hold.isAcquired {
		hold.isAcquired = true
		close(hold.acquired)
	}
}

// holdInodeLock returns when the inode of lease is locked. That ends with release.
func (cache *mappingCache) holdInodeLock(ctx context.Context, lease *mappingLease) (release func(), _ error) {
	mapping := &lease.node.mapping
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
		return release, nil
	case <-ctx.Done():
		release()
		return nil, syscall.EINTR
	}
}

// keepInodeLock precedes the reply to the supervisor's REMOVEXATTR, whose caller has the lock of inode.
func (cache *mappingCache) keepInodeLock(inode client.Inode) {
	cache.mu.Lock()
	hold := cache.nodes.useNode(inode, time.Now()).mapping.lockHold
	if hold == nil || hold.isAcquired {
		cache.mu.Unlock()
		return
	}
	hold.startTime = time.Now()
	hold.markAcquiredLocked()
	cache.mu.Unlock()
	<-hold.released
}

// excludeWrites locks the inodes with a lease whose mappings may hold the buffers of read. Unless read is admitted
// by then, each hold ends after maxReadWaitTime, because the read may wait for a mount that waits for a write here.
func (cache *mappingCache) excludeWrites(ctx context.Context, read *directRead) error {
	for _, lease := range cache.listBufferLeases(read) {
		release, err := cache.holdInodeLock(ctx, lease)
		if err != nil {
			return err
		}
		timer := time.AfterFunc(maxReadWaitTime, func() {
			cache.mu.Lock()
			isAdmitted := read.isAdmitted
			read.disruptionCount++
			cache.mu.Unlock()
			if !isAdmitted {
				release()
			}
		})
		read.lockReleases = append(read.lockReleases, func() {
			timer.Stop()
			release()
		})
	}
	return nil
}
