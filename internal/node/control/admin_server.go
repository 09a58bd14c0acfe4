package control

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

type adminServer struct {
	controlpb.UnimplementedSessionAdminServer
	service *Service
}

// NewAdminServer returns the server that only operators may call.
func (service *Service) NewAdminServer() controlpb.SessionAdminServer {
	return &adminServer{service: service}
}

func (server *adminServer) ListSessions(ctx context.Context, _ *controlpb.ListSessionsRequest) (*controlpb.ListSessionsResponse, error) {
	response, err := server.service.ListSessions(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return response, nil
}

// EvictSession does not cut the session's term short: until it ends, the client may take its locks again without asking.
func (server *adminServer) EvictSession(ctx context.Context, request *controlpb.EvictSessionRequest) (*controlpb.EvictSessionResponse, error) {
	command := &controlpb.Command{Kind: &controlpb.Command_EvictSession{EvictSession: request.GetSession()}}
	for {
		result, err := server.service.executeCommand(ctx, command)
		switch {
		case err != nil:
			return nil, convertError(err)
		case result.GetOutcome() == outcomeSessionEnded:
			return nil, newSessionEndedError(request.GetSession())
		case result.GetOutcome() == outcomeDone:
			server.service.config.Logger.Info("session evicted", "session", request.GetSession())
			return &controlpb.EvictSessionResponse{}, nil
		}
	}
}

func (service *Service) listShardLocks(ctx context.Context, request *controlpb.ShardRequest) (*controlpb.ListLocksResponse, error) {
	selector := &replicaSelector{getNode: func(clusterMap *clusterpb.ClusterMap, region volume.Region) volume.NodeID {
		return clustermap.GetShardNode(clusterMap, volume.ShardID(request.GetShard()), region)
	}}
	return callReplica(ctx, service, selector, shardAttemptTimeout, controlpb.ControlPeerClient.ListShardLocks, request)
}

func (server *adminServer) ListLocks(ctx context.Context, _ *controlpb.ListLocksRequest) (*controlpb.ListLocksResponse, error) {
	listings := make([]*controlpb.ListLocksResponse, len(server.service.config.ClusterMap.Get().GetShards()))
	group, ctx := errgroup.WithContext(ctx)
	for shard := range volume.ShardID(len(listings)) {
		group.Go(func() (err error) {
			if listings[shard], err = server.service.listShardLocks(ctx, &controlpb.ShardRequest{Shard: uint32(shard)}); err != nil {
				return fmt.Errorf("list the locks of shard %d: %w", shard, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, convertError(err)
	}
	response := &controlpb.ListLocksResponse{}
	for _, listing := range listings {
		response.Locks = append(response.Locks, listing.GetLocks()...)
		response.IsTruncated = response.IsTruncated || listing.GetIsTruncated()
	}
	return response, nil
}
