package membership

import (
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// swapPlacementGroups lets two placement groups exchange their nodes in one region, if more of their pairs
// of nodes then share a shard. Every node keeps its share, and the number of such pairs only rises, so
// swapping ends. A node is in one swap at a time, because it stores both groups until that has finished.
func (plan *planner) swapPlacementGroups() (isChanged bool) {
	pairs, groups := clustermap.GetShardPairs(plan.next), listDistinctPlacements(plan.next.PlacementGroups)
	isColocated := func(group *clusterpb.Placement) bool {
		return pairs.CountPairs(group.Nodes) == clustermap.ColocatedPairCount
	}
	candidates := slices.DeleteFunc(slices.Clone(groups), isColocated)
	if len(candidates) == 0 || !plan.isSettled() {
		return false
	}
	groupSizes, nodeSizes := plan.measureGroups()
	largestSize, isAvailable := slices.Max(slices.Collect(maps.Values(groupSizes))), make(map[uint32]bool)
	for node, size := range nodeSizes {
		isAvailable[node] = plan.hasSpace(node, size+largestSize, node)
	}
	for region := range volume.RegionCount {
		canMove := func(group *clusterpb.Placement) bool {
			return isAvailable[group.Nodes[region]] && !slices.Contains(group.SinceVersions, plan.next.Version)
		}
		for _, group := range candidates {
			if !canMove(group) {
				continue
			}
			var partner *clusterpb.Placement
			bestGain := 0
			for _, other := range groups {
				if gain := computeGain(pairs, group, other, region) + computeGain(pairs, other, group, region); gain > bestGain && canMove(other) {
					partner, bestGain = other, gain
				}
			}
			if partner != nil {
				source, target := group.Nodes[region], partner.Nodes[region]
				plan.assign(group, target)
				plan.assign(partner, source)
				isAvailable[source], isAvailable[target], isChanged = false, false, true
			}
		}
	}
	return isChanged
}

// listDistinctPlacements returns the first placement of each triple of nodes.
func listDistinctPlacements(placements []*clusterpb.Placement) (distinct []*clusterpb.Placement) {
	isListed := make(map[[volume.RegionCount]uint32]bool)
	for _, placement := range placements {
		if nodes := [volume.RegionCount]uint32(placement.Nodes); !isListed[nodes] {
			isListed[nodes], distinct = true, append(distinct, placement)
		}
	}
	return distinct
}

// computeGain returns the change in the number of pairs of group that share a shard, if it gets the node of other in region.
func computeGain(pairs clustermap.ShardPairs, group, other *clusterpb.Placement, region int) int {
	nodes := [volume.RegionCount]uint32(group.Nodes)
	nodes[region] = other.Nodes[region]
	return pairs.CountPairs(nodes[:]) - pairs.CountPairs(group.Nodes)
}

// isSettled reports whether no move is pending, and every placement group has exactly three complete copies on active nodes.
func (plan *planner) isSettled() bool {
	for node := range plan.assignedCounts {
		if plan.getState(node) != active || !plan.isRefilled(node) || plan.getCurrentReport(node).LeftoverPlacementGroupCount > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(raftgroup.GetGroupIDs(plan.next), func(group raftgroup.GroupID) bool { return !plan.canMoveGroup(group, 0) })
}
