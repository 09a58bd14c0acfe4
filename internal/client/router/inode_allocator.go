package router

import (
	"context"
	"sync"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// inodeAllocator hands out the counters of the ranges delegated to one session.
type inodeAllocator struct {
	mu           sync.Mutex
	currentRange uint32
	nextCounter  uint32
	// prefetched is set once half of currentRange is used, and closed when nextRange is set.
	prefetched chan struct{}
	nextRange  uint32
}

// NewInode returns an unused inode number in shard. It waits only if the
// control log has been unreachable while half of a range was used.
func (session *Session) NewInode(ctx context.Context, shard volume.ShardID) (volume.InodeID, error) {
	for {
		if err := session.Err(); err != nil {
			return 0, err
		}
		inode, prefetched := session.takeInode(shard)
		if prefetched == nil {
			return inode, nil
		}
		select {
		case <-prefetched:
		case <-session.Done():
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// takeInode returns an inode number, or a channel that is closed when more are available.
func (session *Session) takeInode(shard volume.ShardID) (volume.InodeID, <-chan struct{}) {
	allocator := &session.inodes
	allocator.mu.Lock()
	defer allocator.mu.Unlock()
	if allocator.nextCounter >= volume.InodesPerRange/2 && allocator.prefetched == nil {
		allocator.prefetched = make(chan struct{})
		session.startGoroutine(session.prefetchInodeRange)
	}
	if allocator.nextCounter == volume.InodesPerRange {
		if allocator.nextRange == 0 {
			return 0, allocator.prefetched
		}
		allocator.currentRange, allocator.nextCounter = allocator.nextRange, 0
		allocator.nextRange, allocator.prefetched = 0, nil
	}
	allocator.nextCounter++
	return volume.NewInodeID(shard, allocator.currentRange, allocator.nextCounter-1), nil
}

func (session *Session) prefetchInodeRange() {
	request := &controlpb.AllocateInodeRangeRequest{Token: session.Token()}
	response, _, err := callControl(session.ctx, session.router.control, controlpb.ControlClient.AllocateInodeRange, request)
	if err != nil {
		session.endWithError(err)
		return
	}
	session.addRangeGrant(response.GetRangeGrant())
	allocator := &session.inodes
	allocator.mu.Lock()
	defer allocator.mu.Unlock()
	allocator.nextRange = response.GetInodeRange()
	close(allocator.prefetched)
}

// addRangeGrant makes every stream send grant, unless that is nil, before its next request.
func (session *Session) addRangeGrant(grant *metapb.InodeRangeGrant) {
	if grant != nil {
		session.mu.Lock()
		defer session.mu.Unlock()
		session.mu.rangeGrants = append(session.mu.rangeGrants, grant)
	}
}
