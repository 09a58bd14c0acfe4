// Package clustermap builds, queries and publishes the assignment of replicas to nodes.
package clustermap

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Size limits of a map.
const (
	DefaultPlacementGroupCount = 256
	MaxPlacementGroupCount     = 4096
	MaxNodeCount               = 1024
)

// NewInitial returns version 1 of the map. The result does not depend on the
// order of nodes. Within a region, the nodes' shard counts differ by at most
// one, and so do their placement group counts. Shards and placement groups use the same sequence of node triples.
func NewInitial(regions []string, nodes []*clusterpb.Node, shardCount, placementGroupCount int) (*clusterpb.ClusterMap, error) {
	return newInitial(regions, nodes, shardCount, placementGroupCount, 1)
}

// NewLegacyInitial is NewInitial for a cluster file of version 1, whose stored chunks depend on this assignment.
func NewLegacyInitial(regions []string, nodes []*clusterpb.Node, shardCount, placementGroupCount int) (*clusterpb.ClusterMap, error) {
	return newInitial(regions, nodes, shardCount, placementGroupCount, 3)
}

func newInitial(regions []string, nodes []*clusterpb.Node, shardCount, placementGroupCount, chunkPartnerCount int) (*clusterpb.ClusterMap, error) {
	clusterMap := (&clusterpb.ClusterMap{Version: 1, Regions: regions, Nodes: nodes}).CloneVT()
	slices.SortFunc(clusterMap.Nodes, func(left, right *clusterpb.Node) int { return cmp.Compare(left.Id, right.Id) })
	if err := cmp.Or(validateNodes(clusterMap), validateCounts(shardCount, placementGroupCount)); err != nil {
		return nil, err
	}
	// A node has up to partnerCount partners in each other region.
	newPlacement := func(position, partnerCount int) *clusterpb.Placement {
		placement := &clusterpb.Placement{}
		for region := range volume.Region(volume.RegionCount) {
			candidates := GetRegionNodes(clusterMap, region)
			shift := position / len(candidates) % partnerCount * int(region)
			placement.Nodes = append(placement.Nodes, candidates[(position+shift)%len(candidates)].Id)
			placement.SinceVersions = append(placement.SinceVersions, 1)
		}
		return placement
	}
	for shard := range shardCount {
		clusterMap.Shards = append(clusterMap.Shards, newPlacement(shard, 1))
	}
	clusterMap.Control = newPlacement(shardCount, 1)
	for placementGroup := range placementGroupCount {
		clusterMap.PlacementGroups = append(clusterMap.PlacementGroups, newPlacement(placementGroup, chunkPartnerCount))
	}
	return clusterMap, nil
}

// GetNode returns the node with the given ID, or nil.
func GetNode(clusterMap *clusterpb.ClusterMap, id volume.NodeID) *clusterpb.Node {
	index, isFound := slices.BinarySearchFunc(clusterMap.Nodes, uint32(id), func(node *clusterpb.Node, id uint32) int {
		return cmp.Compare(node.Id, id)
	})
	if !isFound {
		return nil
	}
	return clusterMap.Nodes[index]
}

// GetNodeByName returns the node with the given name that is not removed, or nil.
func GetNodeByName(clusterMap *clusterpb.ClusterMap, name string) *clusterpb.Node {
	for _, node := range clusterMap.Nodes {
		if node.Name == name && !IsRemoved(node) {
			return node
		}
	}
	return nil
}

// IsRemoved reports whether node has left the cluster. Its ID is never reused.
func IsRemoved(node *clusterpb.Node) bool {
	return node.State == clusterpb.NodeState_NODE_STATE_REMOVED
}

// GetRegionNodes returns the nodes of region that are not removed, in order of ID.
func GetRegionNodes(clusterMap *clusterpb.ClusterMap, region volume.Region) []*clusterpb.Node {
	var nodes []*clusterpb.Node
	for _, node := range clusterMap.Nodes {
		if node.Region == uint32(region) && !IsRemoved(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetShardNode returns the node that serves shard in region.
func GetShardNode(clusterMap *clusterpb.ClusterMap, shard volume.ShardID, region volume.Region) volume.NodeID {
	return volume.NodeID(clusterMap.Shards[shard].Nodes[region])
}

// GetControlNode returns the node that serves the control log in region.
func GetControlNode(clusterMap *clusterpb.ClusterMap, region volume.Region) volume.NodeID {
	return volume.NodeID(clusterMap.Control.Nodes[region])
}

// IsAssigned reports whether node is one of the three serving nodes of placement.
func IsAssigned(placement *clusterpb.Placement, node volume.NodeID) bool {
	return slices.Contains(placement.GetNodes(), uint32(node))
}

// IsMember reports whether node is assigned to placement or is its incoming node.
func IsMember(placement *clusterpb.Placement, node volume.NodeID) bool {
	return IsAssigned(placement, node) || node != 0 && placement.GetIncomingNode() == uint32(node)
}

// CountMemberships returns the number of placements of which node is a member.
func CountMemberships(placements []*clusterpb.Placement, node volume.NodeID) (count int) {
	for _, placement := range placements {
		if IsMember(placement, node) {
			count++
		}
	}
	return count
}

// GetRaftPlacements returns the placements of the shards in order, followed by that of the control log.
func GetRaftPlacements(clusterMap *clusterpb.ClusterMap) []*clusterpb.Placement {
	return append(slices.Clip(clusterMap.Shards), clusterMap.Control)
}

// GetPlacements returns the placements of the Raft groups and of the placement groups.
func GetPlacements(clusterMap *clusterpb.ClusterMap) []*clusterpb.Placement {
	return append(GetRaftPlacements(clusterMap), clusterMap.PlacementGroups...)
}

// Validate returns an error unless every query of this package is defined on clusterMap.
func Validate(clusterMap *clusterpb.ClusterMap) error {
	if err := cmp.Or(validateNodes(clusterMap), validateCounts(len(clusterMap.GetShards()), len(clusterMap.GetPlacementGroups()))); err != nil {
		return err
	}
	for _, placement := range GetPlacements(clusterMap) {
		if len(placement.GetNodes()) != volume.RegionCount || len(placement.SinceVersions) != volume.RegionCount {
			return fmt.Errorf("placement has %d nodes and %d versions, expected %d of each",
				len(placement.GetNodes()), len(placement.GetSinceVersions()), volume.RegionCount)
		}
		for region, id := range placement.Nodes {
			if node := GetNode(clusterMap, volume.NodeID(id)); node == nil || IsRemoved(node) || int(node.Region) != region {
				return fmt.Errorf("placement names node %d, which is not a node of region %q", id, clusterMap.Regions[region])
			}
		}
		if id := volume.NodeID(placement.IncomingNode); id != 0 {
			if node := GetNode(clusterMap, id); node == nil || IsRemoved(node) || IsAssigned(placement, id) {
				return fmt.Errorf("incoming node %d of a placement is unknown, removed or already assigned", id)
			}
		}
	}
	return nil
}

func validateCounts(shardCount, placementGroupCount int) error {
	if shardCount < 1 || shardCount > volume.MaxShardCount {
		return fmt.Errorf("shard count %d is outside [1, %d]", shardCount, volume.MaxShardCount)
	}
	if placementGroupCount < 1 || placementGroupCount > MaxPlacementGroupCount {
		return fmt.Errorf("placement group count %d is outside [1, %d]", placementGroupCount, MaxPlacementGroupCount)
	}
	return nil
}

func validateNodes(clusterMap *clusterpb.ClusterMap) error {
	if len(clusterMap.GetRegions()) != volume.RegionCount {
		return fmt.Errorf("cluster has %d regions, expected %d", len(clusterMap.GetRegions()), volume.RegionCount)
	}
	if len(clusterMap.Nodes) > MaxNodeCount {
		return fmt.Errorf("node count %d exceeds the limit of %d", len(clusterMap.Nodes), MaxNodeCount)
	}
	previousID := uint32(0)
	for _, node := range clusterMap.Nodes {
		if node.GetId() <= previousID {
			return fmt.Errorf("node %q has ID %d, but IDs must be positive, unique and ascending", node.GetName(), node.GetId())
		}
		if node.Region >= volume.RegionCount {
			return fmt.Errorf("node %q has region index %d, expected less than %d", node.Name, node.Region, volume.RegionCount)
		}
		previousID = node.Id
	}
	for region, name := range clusterMap.Regions {
		if len(GetRegionNodes(clusterMap, volume.Region(region))) == 0 {
			return fmt.Errorf("region %q has no node", name)
		}
	}
	return nil
}

// GetNodeNames returns the names of nodes, which clusterMap must list.
func GetNodeNames(clusterMap *clusterpb.ClusterMap, nodes []volume.NodeID) (names []string) {
	for _, node := range nodes {
		names = append(names, GetNode(clusterMap, node).GetName())
	}
	return names
}
