package membership

import (
	"context"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// AnnounceAddress enters address in the cluster map once that has another one for this node. Processes whose
// cluster file has the previous address, or lacks the node, then reach it without a restart.
//
// Each process derives version 1 of the map from its own cluster file, so a node that hasMoved replaces that version in any case.
// No later map reaches a node at an unknown address, so one without a current replica reads the maps of its peers in turn.
func (service *Service) AnnounceAddress(ctx context.Context, address string, hasMoved bool) {
	for round := 0; round == 0 || wait.Sleep(ctx, planInterval) == nil; round++ {
		current := service.config.ClusterMap.Get()
		if peer := current.Nodes[round%len(current.Nodes)]; round > 0 && !clustermap.IsRemoved(peer) && !service.hasCurrentReplica() {
			if peerMap := service.readPeerMap(ctx, volume.NodeID(peer.Id)); peerMap.GetVersion() >= current.Version {
				current = peerMap
			}
		}
		node := clustermap.GetNode(current, service.config.Node)
		if node != nil && !clustermap.IsRemoved(node) && (node.Address != address || hasMoved && current.Version == 1) {
			next := current.CloneVT()
			next.Version, clustermap.GetNode(next, service.config.Node).Address = current.Version+1, address
			updateCtx, cancel := context.WithTimeout(ctx, updateTimeout)
			err := service.config.ControlLog.UpdateClusterMap(updateCtx, next)
			cancel()
			if err == nil {
				service.config.Logger.Info("announced the node's address", "address", address)
				return // A second process with this identity must not cause endless updates.
			}
		}
	}
}
