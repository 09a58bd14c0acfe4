package membership

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// TrustDisk implements membershippb.MembershipAdminServer. An abandoned replica never runs
// again, so the call is refused unless each of its groups has both other voters.
func (service *Service) TrustDisk(ctx context.Context, _ *membershippb.TrustDiskRequest) (*membershippb.TrustDiskResponse, error) {
	awaitedNodes, clusterMap := service.config.Bootstrapper.GetStatus().AwaitedNodes, service.config.ClusterMap.Get()
	if len(awaitedNodes) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "the node is not waiting for another node to confirm its disk")
	}
	reports := service.fetchReports(ctx, clusterMap)
	for _, group := range raftgroup.GetGroupIDs(clusterMap) {
		isAffected, voterCount := false, 0
		for _, node := range raftgroup.GetPlacement(clusterMap, group).Nodes {
			if slices.Contains(awaitedNodes, volume.NodeID(node)) {
				isAffected = true
			} else if volume.NodeID(node) == service.config.Node || canVote(reports[node], group) {
				voterCount++
			}
		}
		if isAffected && voterCount < volume.RegionCount-1 {
			return nil, status.Errorf(codes.FailedPrecondition, "%s would be left with %d of the 2 voters that it needs", group, voterCount)
		}
	}
	if err := service.config.Bootstrapper.TrustDisk(ctx, awaitedNodes); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &membershippb.TrustDiskResponse{AbandonedNodeNames: clustermap.GetNodeNames(clusterMap, awaitedNodes)}, nil
}

// canVote includes a replica that waits too, because it starts with this call or a further one.
func canVote(report *membershippb.NodeReport, group raftgroup.GroupID) bool {
	return slices.ContainsFunc(report.GetReplicas(), func(replica *membershippb.ReplicaReport) bool {
		return replica.Group == uint32(group) && (replica.IsVoter || replica.IsUnconfirmed)
	})
}

// TrustDisk makes node start without the nodes that it awaits, and returns their names.
func (client *Client) TrustDisk(ctx context.Context, node *clusterpb.Node) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	admin := membershippb.NewMembershipAdminClient(client.collector.Pool.Get(volume.NodeID(node.Id), transport.ClassMetadata))
	response, err := admin.TrustDisk(ctx, &membershippb.TrustDiskRequest{})
	if err != nil {
		return nil, errors.New(status.Convert(err).Message())
	}
	return response.AbandonedNodeNames, nil
}
