package health

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// markExcludedNodes marks the nodes that a member of the control log's quorum has rejected, as after `kivo node trust-disk`.
// The versions of their maps are not comparable with the others. hasQuorum reports whether there is any such member.
func markExcludedNodes(results map[volume.NodeID]*result) (hasQuorum bool) {
	var rejectedNodes []uint32
	for _, outcome := range results {
		if outcome.report.GetHasControlQuorum() {
			hasQuorum, rejectedNodes = true, append(rejectedNodes, outcome.report.RejectedNodes...)
		}
	}
	for node, outcome := range results {
		outcome.isExcluded = slices.Contains(rejectedNodes, uint32(node))
	}
	return hasQuorum
}
