package membership

import (
	"context"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/process/wait"
)

// AnnounceAddress enters address in the cluster map once that has another one for this node. Processes whose
// cluster file has another address, or lacks the node, then reach it without a restart.
func (service *Service) AnnounceAddress(ctx context.Context, address string) {
	for {
		current, changed := service.config.ClusterMap.Watch()
		if node := clustermap.GetNode(current, service.config.Node); node != nil && node.Address != address && !clustermap.IsRemoved(node) {
			_, err := service.changeMap(ctx, func(next *clusterpb.ClusterMap) error {
				clustermap.GetNode(next, service.config.Node).Address = address
				return nil
			})
			if err == nil {
				service.config.Logger.Info("Announced the node's new address", "address", address, "previous", node.Address)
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
