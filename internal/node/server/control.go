package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/control"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// maxControlCallRate, per second and connection, keeps one client from filling the control log that all renewals share.
const maxControlCallRate = 2000

type controlArea struct {
	control *control.Service
}

func (node *Node) startControl() error {
	node.control = control.NewService(control.Config{
		Region: node.Region, ClusterMap: node.ClusterMap, Shards: controlShards{node},
		Connect: func(id volume.NodeID) grpc.ClientConnInterface { return node.Pool.Get(id, transport.ClassMetadata) },
		Logger:  node.Logger, Registerer: node.Metrics, SupportedVersion: node.SupportedVersion, RaiseDataFormat: node.raiseDataFormat,
		ExecuteSnapshotCommand: node.executeSnapshotCommand, Tenants: tenantShards{node}, IsDiskHung: node.isMetadataHung,
	})
	node.raftHost.RegisterControlFactory(node.control.NewStateMachine)
	controlpb.RegisterControlServer(node.Services.Allow(pki.RoleClient, pki.RoleAdmin), bootstrapGuard{node.control.NewClientServer(), node})
	node.Services.LimitCallRate(controlpb.Control_ServiceDesc.ServiceName, maxControlCallRate)
	controlpb.RegisterControlPeerServer(node.Services.Allow(pki.RoleNode), node.control.NewPeerServer())
	controlpb.RegisterSessionAdminServer(node.Services.Allow(pki.RoleAdmin), node.control.NewAdminServer())
	controlpb.RegisterAccessAdminServer(node.Services.Allow(pki.RoleAdmin), node.control.NewAccessServer())
	guard := node.control.GetGuard()
	node.Services.SetGuard(guard.Authorize)
	node.Go(func(ctx context.Context) error {
		node.control.FollowRegistry(ctx, func() { node.Endpoint.Credentials.ClosePeers(guard.IsRefused) })
		return nil
	})
	node.AddStatus("sessions", func(context.Context) *statuspb.Section { return node.control.GetStatus() })
	node.AddReadinessCheck(node.control.CheckReady)
	node.Go(func(ctx context.Context) error {
		node.control.Run(ctx)
		return nil
	})
	return nil
}

// bootstrapGuard tells a client why a new cluster opens no session, instead of letting its calls time out.
type bootstrapGuard struct {
	controlpb.ControlServer
	node *Node
}

func (guard bootstrapGuard) OpenSession(ctx context.Context, request *controlpb.OpenSessionRequest) (*controlpb.OpenSessionResponse, error) {
	if raftStatus := guard.node.raftHost.GetStatus(); !raftStatus.IsDiskValidated {
		return nil, status.Error(codes.Unavailable, "the node is "+getDiskValidationProblem(raftStatus, guard.node.ClusterMap.Get()))
	}
	return guard.ControlServer.OpenSession(ctx, request)
}

// GetControl returns the node's access to the control log.
func (node *Node) GetControl() *control.Service { return node.control }

// GetClusterVersion is control.Service.GetClusterVersion.
func (node *Node) GetClusterVersion() volume.ClusterVersion { return node.control.GetClusterVersion() }

// controlShards implements control.Shards. It resolves the shard host at each call, because that starts later.
type controlShards struct{ node *Node }

func (shards controlShards) FenceSessions(ctx context.Context, id volume.ShardID, sessions []volume.SessionID) error {
	return shards.node.shards.FenceSessions(ctx, id, sessions)
}

func (shards controlShards) PurgeSessions(ctx context.Context, id volume.ShardID, sessions []volume.SessionID) error {
	return shards.node.shards.PurgeSessions(ctx, id, sessions)
}

func (shards controlShards) RaiseVersion(ctx context.Context, id volume.ShardID, version volume.ClusterVersion) error {
	return shards.node.shards.RaiseVersion(ctx, id, version)
}

func (shards controlShards) ViewLocalReplica(ctx context.Context, id volume.ShardID, view func(kv.Reader)) error {
	replica := shards.node.shards.GetReplica(id)
	if replica == nil {
		return shard.ErrUnavailable
	}
	if err := replica.Barrier(ctx); err != nil {
		return err
	}
	snapshot, err := replica.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	view(snapshot)
	return nil
}
