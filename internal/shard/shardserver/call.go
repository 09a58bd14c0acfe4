package shardserver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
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
	hedgeDelay = time.Second
	// urgentHedgeDelay is about one commit, and far below the length of a snapshot's freeze.
	urgentHedgeDelay = 100 * time.Millisecond
	retryInterval    = 100 * time.Millisecond
)

// requiresLeaseHeader makes a replica without a region lease refuse the call. A node of version 4 ignores it.
const requiresLeaseHeader = "kivo-requires-lease"

// callRoute is the order and the pace at which callShard tries the regions.
type callRoute struct {
	firstRegion volume.Region
	hedgeDelay  time.Duration
}

func (host *Host) getLocalRoute() callRoute { return callRoute{host.Region, hedgeDelay} }

// callShard runs a method of the Shards service on a replica of shard id. It tries the regions in turn,
// until one answers or ctx ends. A slow attempt continues while the next one runs.
//
// A replica without a region lease answers only after no replica with one has. The lease is renewed through the log, so it proves
// that the replica has applied an entry of the last volume.LeaseTerm. Any other replica may stay at an old state for any time.
func callShard[Request proto.Message, Response any](
	ctx context.Context, host *Host, id volume.ShardID, route callRoute, request Request,
	callLocal func(*shardsService, context.Context, Request) (Response, error),
	callRemote func(metapb.ShardsClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, err error) {
	if shardCount := len(host.ClusterMap.Get().Shards); int(id) >= shardCount {
		return response, fmt.Errorf("shard %d does not exist: the volume has %d shards", id, shardCount)
	}
	regions := make([]volume.Region, volume.RegionCount)
	for index := range regions {
		regions[index] = (route.firstRegion + volume.Region(index)) % volume.RegionCount
	}
	ctx, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	callRegion := func(region volume.Region, requiresLease bool) (response Response, _ error) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		header := metadata.MD{}
		if requiresLease {
			header.Set(requiresLeaseHeader, "true")
		}
		switch node := clustermap.GetShardNode(host.ClusterMap.Get(), id, region); {
		case node == host.Node:
			// The replica keeps the request, while other attempts encode it.
			return callLocal(&shardsService{host: host}, metadata.NewIncomingContext(attemptCtx, header), proto.CloneOf(request))
		case !host.Mesh.IsDirect(node):
			return response, fmt.Errorf("node %d is unreachable", node)
		case !host.IsTrusted(node):
			return response, fmt.Errorf("node %d may run the shard in a history that a restore has discarded", node)
		default:
			return callRemote(metapb.NewShardsClient(host.Pool.Get(node, transport.ClassMetadata)), metadata.NewOutgoingContext(attemptCtx, header), request)
		}
	}
	for {
		var failures []transport.NodeFailure[volume.Region]
		// The second round serves a shard without a quorum, whose state cannot change.
		for _, requiresLease := range []bool{true, false} {
			response, failures = transport.CallAnyNode(regions, route.hedgeDelay, func(codes.Code) bool { return ctx.Err() != nil },
				func(region volume.Region) (Response, error) { return callRegion(region, requiresLease) })
			if failures == nil {
				return response, nil
			}
			if ctx.Err() != nil {
				break
			}
		}
		select {
		case <-ctx.Done():
			return response, fmt.Errorf("call shard %d: %w (last attempt: %w)", id, context.Cause(ctx), failures[len(failures)-1].Err())
		case <-time.After(retryInterval):
		}
	}
}
