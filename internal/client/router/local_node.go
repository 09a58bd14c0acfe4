package router

import (
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/volume"
)

// GetLocalNode returns the node that the cluster map gives shard in the client's region.
func (router *Router) GetLocalNode(shard volume.ShardID) (node volume.NodeID, isFound bool) {
	clusterMap := router.ClusterMap()
	if int(shard) >= len(clusterMap.GetShards()) {
		return 0, false
	}
	return clustermap.GetShardNode(clusterMap, shard, router.config.Region), true
}
