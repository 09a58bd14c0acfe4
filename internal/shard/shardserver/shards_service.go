package shardserver

import (
	"context"

	"google.golang.org/grpc/codes"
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
	replica, err := service.host.requireReplica(volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.Execute(ctx, request.Command)
}

func (service *shardsService) ExchangeTraffic(_ context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error) {
	replica, err := service.host.requireReplica(volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.ExchangeTraffic(request)
}

func (service *shardsService) Locate(ctx context.Context, request *metapb.LocateRequest) (*metapb.Location, error) {
	replica, err := service.host.requireReplica(volume.InodeID(request.Inode).Shard())
	if err != nil {
		return nil, err
	}
	return replica.Locate(ctx, request)
}

func (host *Host) requireReplica(id volume.ShardID) (*driver.Driver, error) {
	if replica := host.GetReplica(id); replica != nil {
		return replica, nil
	}
	return nil, status.Errorf(codes.Unavailable, "node %d has no replica of shard %d", host.Node, id)
}
