package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/volume"
)

// GetClusterMap implements membershippb.MembershipPeerServer.
func (service *Service) GetClusterMap(context.Context, *membershippb.ClusterMapRequest) (*clusterpb.ClusterMap, error) {
	return service.config.ClusterMap.Get(), nil
}

// WatchForRemoval returns an error once this node has been removed, and nil when
// ctx ends. Nodes send nothing to a removed node, not even the map that removed
// it, so a node that leads or follows no group asks its peers in turn.
func (service *Service) WatchForRemoval(ctx context.Context) error {
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()
	for round := 0; ; round++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		clusterMap := service.config.ClusterMap.Get()
		if self := clustermap.GetNode(clusterMap, service.config.Node); self.GetState() == removed {
			return fmt.Errorf("node %q has been removed from the cluster; a new node needs \"kivo node add\"", self.Name)
		}
		peer := clusterMap.Nodes[round%len(clusterMap.Nodes)]
		if id := volume.NodeID(peer.Id); id != service.config.Node && !clustermap.IsRemoved(peer) && !service.hasCurrentReplica() {
			service.fetchClusterMap(ctx, id)
		}
	}
}

func (service *Service) hasCurrentReplica() bool {
	for _, replica := range service.config.GetReport().Replicas {
		if replica.IsCaughtUp {
			return true
		}
	}
	return false
}

// fetchClusterMap ignores a failure, because the next round asks another peer. It adopts only a map that
// removes this node: any other must pass disk validation, since the peer may have another history.
func (service *Service) fetchClusterMap(ctx context.Context, node volume.NodeID) {
	if clusterMap := service.readPeerMap(ctx, node); clusterMap != nil && clustermap.GetNode(clusterMap, service.config.Node).GetState() == removed {
		service.config.ClusterMap.Update(clusterMap)
	}
}

// readPeerMap returns the cluster map of node, or nil if the call fails or the map is invalid.
func (service *Service) readPeerMap(ctx context.Context, node volume.NodeID) *clusterpb.ClusterMap {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	clusterMap, err := membershippb.NewMembershipPeerClient(service.config.Connect(node)).GetClusterMap(ctx, &membershippb.ClusterMapRequest{})
	if err != nil || clustermap.Validate(clusterMap) != nil {
		return nil
	}
	return clusterMap
}
