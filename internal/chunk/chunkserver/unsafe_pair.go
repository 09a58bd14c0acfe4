package chunkserver

import (
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// While a group has only two working nodes and they share no shard, they refuse its uploads, unless no safe group is usable.
// They also report the group as unready. A writer whose view was older then leaves it, as it does any group without a quorum.
// See journal/bug-shardless-pair-acknowledges.md.

// newUnsafeGroupFilterLocked returns a function that reports whether this node refuses the uploads of a group.
// The function is valid while view.mu is held.
func (reporter *reporter) newUnsafeGroupFilterLocked() func(*clusterpb.Placement) bool {
	clusterMap := reporter.config.ClusterMap.Get()
	hasSafeGroup := sync.OnceValue(func() bool { return reporter.hasSafeGroupLocked(clusterMap) })
	return func(group *clusterpb.Placement) bool {
		// Readiness is no criterion here, or two nodes would keep each other's refusals alive.
		nodes := reporter.listWorkingNodesLocked(group)
		return len(nodes) == acknowledgementCount && !reporter.isSafelyStored(nodes) && hasSafeGroup()
	}
}

func (reporter *reporter) listWorkingNodesLocked(group *clusterpb.Placement) []volume.NodeID {
	nodes := make([]volume.NodeID, 0, volume.RegionCount)
	for _, id := range group.Nodes {
		node := volume.NodeID(id)
		peer := reporter.view.peers.byID[node]
		if node == reporter.config.Node && !reporter.isHung(anyAccess) || peer != nil && peer.isServing() && !peer.report.GetIsDiskHung() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// hasSafeGroupLocked reports whether a writer can use a group in which isSafelyStored will hold: no working node is full,
// and those that are ready and linked with each other suffice.
func (reporter *reporter) hasSafeGroupLocked(clusterMap *clusterpb.ClusterMap) bool {
	ownReport := reporter.getStoreReportLocked()
	getReport := func(node volume.NodeID) *chunkpb.NodeReport {
		if node == reporter.config.Node {
			return ownReport
		}
		return reporter.view.peers.byID[node].report
	}
	for index, group := range clusterMap.PlacementGroups {
		nodes := reporter.listWorkingNodesLocked(group)
		if slices.ContainsFunc(nodes, func(node volume.NodeID) bool { return getReport(node).GetWeight() == 0 }) {
			continue
		}
		version := chunk.ParsePlacement(group).Version()
		usableNodes := slices.DeleteFunc(slices.Clone(nodes), func(node volume.NodeID) bool {
			report := getReport(node)
			return report.MapVersion < version || slices.Contains(report.UnreadyGroups, uint32(index)) ||
				slices.ContainsFunc(nodes, func(other volume.NodeID) bool { return slices.Contains(report.UnlinkedNodes, uint32(other)) })
		})
		if reporter.isSafelyStored(usableNodes) {
			return true
		}
	}
	return false
}

// getReportLocked describes this node for the writers' choice of groups.
func (reporter *reporter) getReportLocked() *chunkpb.NodeReport {
	report, isUnsafe := reporter.getStoreReportLocked(), reporter.newUnsafeGroupFilterLocked()
	for index, group := range reporter.config.ClusterMap.Get().PlacementGroups {
		if clustermap.IsAssigned(group, reporter.config.Node) && isUnsafe(group) {
			report.UnreadyGroups = append(report.UnreadyGroups, uint32(index))
		}
	}
	slices.Sort(report.UnreadyGroups)
	report.UnreadyGroups = slices.Compact(report.UnreadyGroups)
	return report
}
