package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/clustermap"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// MaxResponseSize bounds a listing or the result of a collection round, in bytes.
const MaxResponseSize = 64 << 20

// replicaSelector counts failed calls. The count modulo RegionCount is the
// offset of the next replica's region from this node's.
type replicaSelector struct{ failureCount atomic.Uint32 }

type peerMethod[Request, Response any] func(controlpb.ControlPeerClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// callReplica retries method on one control replica after another, until it succeeds or ctx ends.
func callReplica[Request, Response any](
	ctx context.Context, service *Service, selector *replicaSelector, attemptTimeout time.Duration, method peerMethod[Request, Response], request Request,
) (response Response, err error) {
	for attempt := 1; ; attempt++ {
		failureCount := selector.failureCount.Load()
		clusterMap := service.config.ClusterMap.Get()
		region := volume.Region((uint32(service.config.Region) + failureCount) % volume.RegionCount)
		var connection grpc.ClientConnInterface
		if connection, err = service.config.Connect(clustermap.GetNode(clusterMap, clustermap.GetControlNode(clusterMap, region))); err == nil {
			attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
			response, err = method(controlpb.NewControlPeerClient(connection), attemptContext, request, grpc.MaxCallRecvMsgSize(MaxResponseSize))
			cancel()
		}
		if err == nil {
			return response, nil
		}
		if ctx.Err() == nil {
			selector.failureCount.CompareAndSwap(failureCount, failureCount+1)
			if attempt%volume.RegionCount == 0 {
				sleep(ctx, retryInterval)
			}
		}
		if ctx.Err() != nil {
			return response, fmt.Errorf("the control log is unavailable: %w; last attempt: %s", ctx.Err(), status.Convert(err).Message())
		}
	}
}

func callLeader[Request, Response any](
	ctx context.Context, service *Service, attemptTimeout time.Duration, method peerMethod[Request, Response], request Request,
) (Response, error) {
	return callReplica(ctx, service, &service.leaderReplica, attemptTimeout, method, request)
}

// executeCommand prefers the replica of this region, where a commit takes one trip.
func (service *Service) executeCommand(ctx context.Context, command *controlpb.Command) (*controlpb.CommandResult, error) {
	if replica := service.replica.Load(); replica != nil && replica.group.GetRole().Leader != 0 {
		return replica.executeCommand(ctx, command)
	}
	return callReplica(ctx, service, &service.anyReplica, peerAttemptTimeout, controlpb.ControlPeerClient.Execute, command)
}

type peerServer struct {
	controlpb.UnimplementedControlPeerServer
	service *Service
}

// NewPeerServer returns the server that only nodes may call.
func (service *Service) NewPeerServer() controlpb.ControlPeerServer {
	return &peerServer{service: service}
}

func (server *peerServer) Execute(ctx context.Context, command *controlpb.Command) (*controlpb.CommandResult, error) {
	replica := server.service.replica.Load()
	if replica == nil || replica.group.GetRole().Leader == 0 {
		return nil, status.Error(codes.Unavailable, "this node has no control replica that knows a leader")
	}
	return replica.executeCommand(ctx, command)
}

func (server *peerServer) RenewSessions(ctx context.Context, batch *controlpb.RenewalBatch) (*controlpb.RenewalBatchResult, error) {
	leader, err := server.service.getLeader()
	if err != nil {
		return nil, err
	}
	return leader.renewSessions(ctx, batch)
}

func (server *peerServer) CollectOpenInodes(ctx context.Context, request *controlpb.CollectRequest) (*controlpb.CollectResponse, error) {
	leader, err := server.service.getLeader()
	if err != nil {
		return nil, err
	}
	return leader.collectOpenInodes(ctx, volume.ShardID(request.GetShard()))
}

func (server *peerServer) ListSessions(ctx context.Context, _ *controlpb.ListSessionsRequest) (*controlpb.ListSessionsResponse, error) {
	leader, err := server.service.getLeader()
	if err != nil {
		return nil, err
	}
	return leader.listSessions(ctx)
}
