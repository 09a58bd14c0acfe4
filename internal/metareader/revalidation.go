package metareader

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
)

// maxRevalidationCount bounds the facts of one Revalidate request. It is the number of keys that a replica leases at once.
const maxRevalidationCount = 8192

// revalidateShard renews the facts of shard whose lease is void in one request, or waits for such a request.
// It runs at the first miss and not when the lease ends, so idle clients add nothing to a failover.
func (reader *Reader) revalidateShard(ctx context.Context, shard volume.ShardID) error {
	session := reader.getSession()
	if err := session.Err(); err != nil {
		return err
	}
	endFlight, err := reader.joinFlight(ctx, volume.SubtreeKey(volume.NewInodeID(shard, 0, 0)))
	if endFlight == nil {
		return err
	}
	defer endFlight()
	revalidation := reader.cache.BuildRevalidation(shard, maxRevalidationCount)
	if len(revalidation.GetNames())+len(revalidation.GetInodes()) == 0 {
		return nil
	}
	reader.revalidations.Inc()
	stamp := reader.cache.NewStamp()
	request := &metapb.Request{Shard: uint32(shard), Kind: &metapb.Request_Revalidate{Revalidate: revalidation}}
	_, err = session.Call(ctx, request, func(reply router.Reply) {
		if reply.Err == nil {
			reader.cache.InstallRevalidation(revalidation, reply.Response, stamp, getLease(reply))
		}
	})
	return err
}
