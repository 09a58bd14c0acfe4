package clustermap

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Two copies of a chunk survive the loss of one node per shard only if their nodes share a shard.
// A placement group is colocated if each pair of its nodes does, so that no upload needs the third copy.

// HasCommonShard reports whether some shard of clusterMap is assigned to both first and second.
func HasCommonShard(clusterMap *clusterpb.ClusterMap, first, second volume.NodeID) bool {
	return slices.ContainsFunc(clusterMap.Shards, func(shard *clusterpb.Placement) bool { return IsAssigned(shard, first) && IsAssigned(shard, second) })
}

// ColocatedPairCount is the result of ShardPairs.CountPairs for a colocated group.
const ColocatedPairCount = 3

// ShardPairs is the set of the pairs of nodes that share a shard. Each pair is in order of region.
type ShardPairs map[[2]uint32]bool

// GetShardPairs returns the pairs of the assigned nodes of each shard of clusterMap.
func GetShardPairs(clusterMap *clusterpb.ClusterMap) ShardPairs {
	pairs := make(ShardPairs)
	for _, shard := range clusterMap.Shards {
		for _, pair := range listPairs(shard.Nodes) {
			pairs[pair] = true
		}
	}
	return pairs
}

// CountPairs returns how many pairs of nodes, which is indexed by region, share a shard.
func (pairs ShardPairs) CountPairs(nodes []uint32) (count int) {
	for _, pair := range listPairs(nodes) {
		if pairs[pair] {
			count++
		}
	}
	return count
}

func listPairs(nodes []uint32) [ColocatedPairCount][2]uint32 {
	return [...][2]uint32{{nodes[0], nodes[1]}, {nodes[0], nodes[2]}, {nodes[1], nodes[2]}}
}
