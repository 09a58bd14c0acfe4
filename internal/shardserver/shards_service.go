package shardserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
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
	replica, err := service.host.requireReplica(volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.Execute(ctx, request.Command)
}

func (host *Host) requireReplica(id volume.ShardID) (*shard.Replica, error) {
	if replica := host.GetReplica(id); replica != nil {
		return replica, nil
	}
	return nil, status.Errorf(codes.Unavailable, "node %d has no replica of shard %d", host.Node, id)
}
