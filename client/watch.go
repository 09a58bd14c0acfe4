package client

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// WatchedContent describes the committed content of a file. Reads may not return it yet, and a rollback may undo it.
type WatchedContent struct {
	// Size is 0 while this client has buffered a truncation, which the committed size lacks.
	Size, Version uint64
	UID, GID      uint32
	// IsLeased is set if every later change waits for [CacheObserver.Invalidate].
	IsLeased bool
}

// WatchContent asks for a lease on inode, even if it keeps changing. It waits for no other client, so [CacheObserver.Invalidate]
// can call it, and then misses no change.
func (inodes *InodeClient) WatchContent(ctx context.Context, inode Inode) (WatchedContent, error) {
	content, _, err := inodes.watchContent(ctx, inode, false)
	return content, err
}

// PinContent is WatchContent, but the lease is not evicted for other leases until it is recalled or the pin is released.
// To miss no change, every recall of inode must call it again before it returns. The pin is nil after an error, or from a node of cluster version 4.
func (inodes *InodeClient) PinContent(ctx context.Context, inode Inode) (WatchedContent, *ContentPin, error) {
	return inodes.watchContent(ctx, inode, true)
}

// ContentPin keeps the lease of [InodeClient.PinContent] from being evicted. A later pin of the same inode replaces it.
type ContentPin struct {
	stream router.Stream
	id     uint64
}

// Release ends the pin, but not its lease. It accepts nil, does not block and sends no request.
func (pin *ContentPin) Release() {
	if pin != nil {
		pin.stream.AcknowledgeLater(pin.id)
	}
}

func newContentPin(reply router.Reply) *ContentPin {
	if reply.Response.GetPinId() == 0 {
		return nil
	}
	return &ContentPin{reply.Stream, reply.Response.GetPinId()}
}

func (inodes *InodeClient) watchContent(ctx context.Context, inode Inode, isPinned bool) (WatchedContent, *ContentPin, error) {
	if err := inodes.writes.WaitForCreates(ctx, volume.InodeKey(volume.InodeID(inode))); err != nil {
		return WatchedContent{}, nil, convertError(err)
	}
	for {
		wasTruncating := inodes.writes.HasTruncation(volume.InodeID(inode))
		content, pin, err := inodes.requestWatch(ctx, inode, isPinned)
		if inodes.writes.HasTruncation(volume.InodeID(inode)) {
			// No other client changes the file before that commit.
			content.Size = 0
		} else if wasTruncating && err == nil {
			pin.Release()
			continue
		}
		return content, pin, err
	}
}

func (inodes *InodeClient) requestWatch(ctx context.Context, inode Inode, isPinned bool) (WatchedContent, *ContentPin, error) {
	request := &metapb.Request{
		Shard: uint32(volume.InodeID(inode).Shard()),
		Kind:  &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(inode), IsWatch: true, IsPinned: isPinned}},
	}
	// The callback can overlap or follow a call that ctx has ended. The later of the two then releases the pin.
	var exchanged atomic.Pointer[router.Reply]
	response, err := inodes.router.Session().Call(ctx, request, func(reply router.Reply) {
		if exchanged.Swap(&reply) != nil {
			newContentPin(reply).Release()
		}
	})
	reply := exchanged.Swap(&router.Reply{})
	if err != nil {
		if reply != nil {
			newContentPin(*reply).Release()
		}
		return WatchedContent{}, nil, convertError(err)
	}
	if len(response.GetInodes()) == 0 {
		return WatchedContent{}, nil, syscall.ESTALE
	}
	fact := response.GetInodes()[0]
	attributes := fact.GetAttributes()
	isLeased := fact.GetIsLeased() && reply.Lease.IsValid()
	return WatchedContent{attributes.GetSize(), attributes.GetContentVersion(), attributes.GetUid(), attributes.GetGid(), isLeased}, newContentPin(*reply), nil
}
