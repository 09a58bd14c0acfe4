package chunk

import (
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Placement is the assignment of one group.
type Placement struct {
	// Nodes and SinceVersions are indexed by region. SinceVersions holds the
	// map version that assigned each node.
	Nodes         [volume.RegionCount]volume.NodeID
	SinceVersions [volume.RegionCount]uint64
}

// GetPlacement returns the assignment of group, or ErrInvalid if there is no such group.
func GetPlacement(clusterMap *clusterpb.ClusterMap, group GroupID) (Placement, error) {
	if int(group) >= len(clusterMap.PlacementGroups) {
		return Placement{}, fmt.Errorf("%w: placement group is %d, expected less than %d", ErrInvalid, group, len(clusterMap.PlacementGroups))
	}
	return ParsePlacement(clusterMap.PlacementGroups[group]), nil
}

// ParsePlacement converts a placement of a valid cluster map.
func ParsePlacement(message *clusterpb.Placement) Placement {
	var placement Placement
	for region := range placement.Nodes {
		placement.Nodes[region] = volume.NodeID(message.Nodes[region])
	}
	copy(placement.SinceVersions[:], message.SinceVersions)
	return placement
}

// Version increases whenever Nodes changes.
func (placement Placement) Version() uint64 { return slices.Max(placement.SinceVersions[:]) }

// IsInitial reports whether the group has never moved.
func (placement Placement) IsInitial() bool { return placement.Version() == 1 }

// IsAssigned reports whether node is in Nodes.
func (placement Placement) IsAssigned(node volume.NodeID) bool {
	return slices.Contains(placement.Nodes[:], node)
}
