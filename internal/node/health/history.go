package health

import (
	"slices"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/volume"
)

// markExcludedNodes marks the nodes that a member of the control log's quorum does not list, or has rejected. A restore has
// left them out, and versions of two histories are not comparable. Such nodes may have a quorum among themselves, so
// a member counts only if no other one excludes it. hasQuorum reports whether any member counts.
func markExcludedNodes(results map[volume.NodeID]*result) (hasQuorum bool) {
	isExcludedBy := func(members []volume.NodeID, node volume.NodeID) bool {
		return slices.ContainsFunc(members, func(member volume.NodeID) bool {
			report := results[member].report
			return clustermap.GetNode(report.ClusterMap, node) == nil || slices.Contains(report.RejectedNodes, uint32(node))
		})
	}
	var members []volume.NodeID
	for node, outcome := range results {
		if outcome.report.GetHasControlQuorum() {
			members = append(members, node)
		}
	}
	undisputed := slices.DeleteFunc(slices.Clone(members), func(member volume.NodeID) bool { return isExcludedBy(members, member) })
	for node, outcome := range results {
		outcome.isExcluded = isExcludedBy(undisputed, node)
	}
	return len(undisputed) > 0
}
