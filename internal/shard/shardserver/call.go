package shardserver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// attemptTimeout covers an election and the expiry of a region that does not confirm.
	attemptTimeout = 2 * volume.LeaseTerm
	// hedgeDelay is far below every caller's timeout. A node whose disk hangs keeps its link, and never answers.
	hedgeDelay    = time.Second
	retryInterval = 100 * time.Millisecond
)

// callShard runs a method of the Shards service on a replica of shard id. It tries the regions in turn
// from firstRegion, until one answers or ctx ends. A slow attempt continues while the next one runs.
func callShard[Request proto.Message, Response any](
	ctx context.Context, host *Host, id volume.ShardID, firstRegion volume.Region, request Request,
	callLocal func(*shardsService, context.Context, Request) (Response, error),
	callRemote func(metapb.ShardsClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, err error) {
	if shardCount := len(host.ClusterMap.Get().Shards); int(id) >= shardCount {
		return response, fmt.Errorf("shard %d does not exist: the volume has %d shards", id, shardCount)
	}
	regions := make([]volume.Region, volume.RegionCount)
	for index := range regions {
		regions[index] = (firstRegion + volume.Region(index)) % volume.RegionCount
	}
	ctx, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	callRegion := func(region volume.Region) (response Response, _ error) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		switch node := clustermap.GetShardNode(host.ClusterMap.Get(), id, region); {
		case node == host.Node:
			// The replica keeps the request, while other attempts encode it.
			return callLocal(&shardsService{host: host}, attemptCtx, proto.CloneOf(request))
		case !host.Mesh.IsDirect(node):
			return response, fmt.Errorf("node %d is unreachable", node)
		case !host.IsTrusted(node):
			return response, fmt.Errorf("node %d may run the shard in a history that a restore has discarded", node)
		default:
			return callRemote(metapb.NewShardsClient(host.Pool.Get(node, transport.ClassMetadata)), attemptCtx, request)
		}
	}
	for {
		response, failures := transport.CallAnyNode(regions, hedgeDelay, func(codes.Code) bool { return ctx.Err() != nil }, callRegion)
		if failures == nil {
			return response, nil
		}
		select {
		case <-ctx.Done():
			return response, fmt.Errorf("call shard %d: %w (last attempt: %w)", id, context.Cause(ctx), failures[len(failures)-1].Err())
		case <-time.After(retryInterval):
		}
	}
}
