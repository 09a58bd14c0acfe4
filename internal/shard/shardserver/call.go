package shardserver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// attemptTimeout covers an election and the expiry of a region that does not confirm.
	attemptTimeout = 2 * volume.LeaseTerm
	retryInterval  = 100 * time.Millisecond
)

// callShard runs a method of the Shards service on a replica of shard id. It
// tries the regions in turn from firstRegion, until one answers or ctx ends.
func callShard[Request, Response any](
	ctx context.Context, host *Host, id volume.ShardID, firstRegion volume.Region, request Request,
	callLocal func(*shardsService, context.Context, Request) (Response, error),
	callRemote func(metapb.ShardsClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, err error) {
	if shardCount := len(host.ClusterMap.Get().Shards); int(id) >= shardCount {
		return response, fmt.Errorf("shard %d does not exist: the volume has %d shards", id, shardCount)
	}
	for region := firstRegion; ; region = (region + 1) % volume.RegionCount {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		switch node := clustermap.GetShardNode(host.ClusterMap.Get(), id, region); {
		case node == host.Node:
			response, err = callLocal(&shardsService{host: host}, attemptCtx, request)
		case host.Mesh.IsDirect(node):
			response, err = callRemote(metapb.NewShardsClient(host.Pool.Get(node, transport.ClassMetadata)), attemptCtx, request)
		default:
			err = fmt.Errorf("node %d is unreachable", node)
		}
		cancel()
		if err == nil {
			return response, nil
		}
		select {
		case <-ctx.Done():
			return response, fmt.Errorf("call shard %d: %w (last attempt: %w)", id, context.Cause(ctx), err)
		case <-time.After(retryInterval):
		}
	}
}
