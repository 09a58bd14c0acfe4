package shardserver

import (
	"context"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/volume"
)

// RunOwnershipPolicy moves the subtrees of the shards that this node leads, until ctx ends.
func (host *Host) RunOwnershipPolicy(ctx context.Context) {
	ticker := time.NewTicker(ownership.BucketDuration)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		roundCtx, cancel := context.WithTimeout(ctx, ownership.BucketDuration/2)
		var group sync.WaitGroup
		for _, replica := range host.GetReplicas() {
			group.Go(func() { replica.MigrateOwnership(roundCtx, host.Mesh.Hub(), host.exchangeTraffic) })
		}
		group.Wait()
		cancel()
	}
}

// exchangeTraffic reaches the shard's replica in this region, which is normally its leader too.
func (host *Host) exchangeTraffic(ctx context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error) {
	return callShard(ctx, host, volume.ShardID(request.Shard), host.getLocalRoute(), request, (*shardsService).ExchangeTraffic, metapb.ShardsClient.ExchangeTraffic)
}
