package shardserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/driver"
	"github.com/kivane/kivo/internal/volume"
)

type shardsService struct {
	metapb.UnimplementedShardsServer
	host *Host
}

func (service *shardsService) Execute(ctx context.Context, request *metapb.ExecuteRequest) (*metapb.CommandResult, error) {
	if request.Command.GetKind() == nil {
		return nil, status.Error(codes.InvalidArgument, "the command has no known kind")
	}
	if err := volume.ClusterVersion(request.Command.GetRaiseVersion()).CheckSupported(); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	replica, err := service.host.requireReplica(ctx, volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	if len(request.Administrator) > 0 {
		return service.host.executeForAdministrator(ctx, replica, request)
	}
	return replica.Execute(ctx, request.Command)
}

func (service *shardsService) ExchangeTraffic(ctx context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error) {
	replica, err := service.host.requireReplica(ctx, volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.ExchangeTraffic(request)
}

func (service *shardsService) Locate(ctx context.Context, request *metapb.LocateRequest) (*metapb.Location, error) {
	replica, err := service.host.requireReplica(ctx, volume.InodeID(request.Inode).Shard())
	if err != nil {
		return nil, err
	}
	return replica.Locate(ctx, request)
}

// requireReplica returns the replica that may answer the call of ctx. It never waits for that replica, whose disk may hang.
func (host *Host) requireReplica(ctx context.Context, id volume.ShardID) (*driver.Driver, error) {
	replica := host.GetReplica(id)
	switch {
	case replica == nil:
		return nil, status.Errorf(codes.Unavailable, "node %d has no replica of shard %d", host.Node, id)
	case !replica.HasLease() && len(metadata.ValueFromIncomingContext(ctx, requiresLeaseHeader)) > 0:
		return nil, status.Errorf(codes.Unavailable, "node %d has no region lease of shard %d", host.Node, id)
	}
	return replica, nil
}
