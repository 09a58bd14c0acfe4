package membership

import (
	"context"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/process/wait"
)

// AnnounceAddress enters address in the cluster map once that has another one for this node. Processes whose
// cluster file has the previous address, or lacks the node, then reach it without a restart.
//
// Each process derives version 1 of the map from its own cluster file, so a node that hasMoved replaces that version in any case.
func (service *Service) AnnounceAddress(ctx context.Context, address string, hasMoved bool) {
	for {
		current, changed := service.config.ClusterMap.Watch()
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
			if wait.Sleep(ctx, planInterval) == nil {
				continue
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
