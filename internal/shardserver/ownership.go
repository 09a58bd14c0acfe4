package shardserver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/clustermap"
	"github.com/kivane/kivo/internal/ownership"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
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
	id, clusterMap := volume.ShardID(request.Shard), host.ClusterMap.Get()
	if int(id) >= len(clusterMap.Shards) {
		return nil, fmt.Errorf("shard %d does not exist", id)
	}
	if node := clustermap.GetShardNode(clusterMap, id, host.Region); node != host.Node {
		return host.getShardsClient(node).ExchangeTraffic(ctx, request)
	}
	return (&shardsService{host: host}).ExchangeTraffic(ctx, request)
}

func (service *shardsService) ExchangeTraffic(_ context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error) {
	replica, err := service.host.requireReplica(volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.ExchangeTraffic(request)
}

type ownershipService struct {
	metapb.UnimplementedOwnershipServer
	host *Host
}

func (service *ownershipService) Locate(ctx context.Context, request *metapb.LocateRequest) (*metapb.Location, error) {
	replica, err := service.host.requireReplica(volume.InodeID(request.Inode).Shard())
	if err != nil {
		return nil, err
	}
	return replica.Locate(ctx, request)
}

func (host *Host) getShardsClient(node volume.NodeID) metapb.ShardsClient {
	return metapb.NewShardsClient(host.Pool.Get(node, transport.ClassMetadata))
}
