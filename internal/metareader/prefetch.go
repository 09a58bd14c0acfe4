package metareader

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
)

// maxPrefetchCount bounds the unanswered requests of PrefetchInode.
const maxPrefetchCount = 1024

// PrefetchInode requests inode without waiting, unless it is cached with a grant or is being
// fetched. A later GetInode joins the request. Nothing is sent while maxPrefetchCount are unanswered.
func (reader *Reader) PrefetchInode(inode volume.InodeID) {
	if view, _ := reader.cache.GetInode(inode); view.IsGranted || !reader.prefetches.TryAcquire(1) {
		return
	}
	_, endFlight := reader.startFlight(volume.InodeKey(inode))
	if endFlight == nil {
		reader.prefetches.Release(1)
		return
	}
	stamp := reader.cache.NewStamp()
	handleReply := func(reply router.Reply) {
		reader.install(reply, stamp)
		endFlight()
		reader.prefetches.Release(1)
	}
	request := &metapb.Request{Shard: uint32(inode.Shard()), Kind: &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(inode)}}}
	if err := reader.getSession().Send(request, handleReply); err != nil {
		handleReply(router.Reply{Err: err})
	}
}
