package server

import (
	"context"

	"google.golang.org/grpc"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func (node *Node) startMembership() {
	pending := &pendingBootstrap{node: node}
	node.Go(pending.clearOnceInitialized)
	service := membership.NewService(membership.Config{
		Node: node.ID, ClusterMap: node.ClusterMap, ControlLog: node.control,
		Connect:    func(id volume.NodeID) grpc.ClientConnInterface { return node.Pool.Get(id, transport.ClassMetadata) },
		GetNextHop: node.Mesh.GetNextHop, GetReport: node.getMembershipReport, CompareReplicas: node.raftHost.CompareReplicas,
		FindIncompleteGroups: node.findIncompleteGroups, Bootstrapper: node.raftHost, PendingBootstrap: pending, Logger: node.Logger, Registerer: node.Metrics,
	})
	membershippb.RegisterMembershipPeerServer(node.Services.Allow(pki.RoleNode), service)
	membershippb.RegisterMembershipAdminServer(node.Services.Allow(pki.RoleAdmin), service)
	node.Go(func(ctx context.Context) error {
		service.Run(ctx)
		return nil
	})
	node.Go(service.WatchForRemoval)
	node.Go(func(ctx context.Context) error {
		service.AnnounceAddress(ctx, node.Config.Address, node.hasMoved)
		return nil
	})
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_disk_failed", Help: "1 while this node counts as down because its disk has hung or failed for 30 s.",
	}, func() float64 {
		if node.hasDiskFailed() {
			return 1
		}
		return 0
	})
}

func (node *Node) hasDiskFailed() bool {
	return node.diskProbe.HasFailed() || node.metadataWatchdog.HasFailed() || node.chunks.HasDiskFailed()
}

func (node *Node) getMembershipReport() *membershippb.NodeReport {
	if node.hasDiskFailed() {
		return &membershippb.NodeReport{HasDiskFailed: true} // The stores may not answer.
	}
	raftStatus := node.raftHost.GetStatus()
	chunkStatus, err := node.chunks.GetRecentStatus()
	report := &membershippb.NodeReport{
		MapVersion: raftStatus.MapVersion, IsComplete: raftStatus.IsDiskValidated && err == nil,
		AssignedPlacementGroupCount:  uint32(chunkStatus.AssignedGroupCount),
		RefillingPlacementGroupCount: uint32(chunkStatus.RefillingGroupCount),
		LaggingPlacementGroupCount:   uint32(chunkStatus.LaggingGroupCount),
		LeftoverPlacementGroupCount:  uint32(chunkStatus.LeftoverGroupCount),
		LiveBytes:                    uint64(chunkStatus.LiveBytes),
		PlacementGroupBytes:          chunkStatus.GroupBytes,
		FreeBytes:                    uint64(chunkStatus.FreeBytes),
	}
	for _, group := range raftStatus.Groups {
		report.Replicas = append(report.Replicas, &membershippb.ReplicaReport{
			Group: uint32(group.ID), IsCaughtUp: group.IsCaughtUp, IsSettledVoter: group.IsSettledVoter(), IsUnconfirmed: group.IsUnconfirmed,
			IsVoter: group.IsVoter && !group.IsJoint,
		})
	}
	return report
}
