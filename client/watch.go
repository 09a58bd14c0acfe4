package client

import (
	"context"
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
	if err := inodes.writes.WaitForCreates(ctx, volume.InodeKey(volume.InodeID(inode))); err != nil {
		return WatchedContent{}, convertError(err)
	}
	for {
		wasTruncating := inodes.writes.HasTruncation(volume.InodeID(inode))
		content, err := inodes.requestWatch(ctx, inode)
		if inodes.writes.HasTruncation(volume.InodeID(inode)) {
			// No other client changes the file before that commit.
			content.Size = 0
		} else if wasTruncating && err == nil {
			continue
		}
		return content, err
	}
}

func (inodes *InodeClient) requestWatch(ctx context.Context, inode Inode) (WatchedContent, error) {
	request := &metapb.Request{
		Shard: uint32(volume.InodeID(inode).Shard()),
		Kind:  &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(inode), IsWatch: true}},
	}
	leases := make(chan *router.Lease, 1)
	response, err := inodes.router.Session().Call(ctx, request, func(reply router.Reply) { leases <- reply.Lease })
	if err != nil {
		return WatchedContent{}, convertError(err)
	}
	if len(response.GetInodes()) == 0 {
		return WatchedContent{}, syscall.ESTALE
	}
	fact := response.GetInodes()[0]
	attributes := fact.GetAttributes()
	return WatchedContent{attributes.GetSize(), attributes.GetContentVersion(), attributes.GetUid(), attributes.GetGid(), fact.GetIsLeased() && (<-leases).IsValid()}, nil
}
