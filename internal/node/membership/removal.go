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
		if err := service.checkRemoval(clusterMap); err != nil {
			return err
		}
		peer := clusterMap.Nodes[round%len(clusterMap.Nodes)]
		if id := volume.NodeID(peer.Id); id != service.config.Node && !clustermap.IsRemoved(peer) && !service.hasCurrentReplica() {
			// The peer may have a history that `kivo node trust-disk` has discarded, so its map is never adopted. After a failure, the next round asks another.
			if peerMap := service.readPeerMap(ctx, id); peerMap != nil {
				if err := service.checkRemoval(peerMap); err != nil {
					return fmt.Errorf("according to node %q, %w", peer.Name, err)
				}
			}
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

// checkRemoval returns an error if clusterMap removes this node.
func (service *Service) checkRemoval(clusterMap *clusterpb.ClusterMap) error {
	if self := clustermap.GetNode(clusterMap, service.config.Node); self.GetState() == removed {
		return fmt.Errorf("node %q has been removed from the cluster; a new node needs \"kivo node add\"", self.Name)
	}
	return nil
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
