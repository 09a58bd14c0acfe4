package chunkserver

import (
	"errors"
	"fmt"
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
		return reporter.isUnsafePair(reporter.listWorkingNodesLocked(group)) && hasSafeGroup()
	}
}

func (server *Server) isUnsafePair(nodes []volume.NodeID) bool {
	return len(nodes) == acknowledgementCount && !server.isSafelyStored(nodes)
}

// qualifyNoSpace also makes a writer wait while an unsafe pair has space. When the safe groups have just
// become full, its view still shows that pair as unready, and it would conclude that the volume is full.
func (transfers *transferHandler) qualifyNoSpace(err error, header *chunkpb.TransferHeader) error {
	if !errors.Is(err, chunk.ErrNoSpace) || header.GetIsDeferrable() {
		return err
	}
	if transfers.reporter.hasUnsafePairWithSpace() {
		return fmt.Errorf("%w, or another group has accepted the data: %w", chunk.ErrAwaitingCollection, err)
	}
	return transfers.garbage.qualifyNoSpace(err, header)
}

func (reporter *reporter) hasUnsafePairWithSpace() bool {
	reporter.view.mu.Lock()
	defer reporter.view.mu.Unlock()
	getReport := reporter.newReportLookupLocked()
	return slices.ContainsFunc(reporter.config.ClusterMap.Get().PlacementGroups, func(group *clusterpb.Placement) bool {
		nodes := reporter.listWorkingNodesLocked(group)
		return reporter.isUnsafePair(nodes) && getReport.haveSpace(nodes)
	})
}

// reportLookup returns the last report of a working node, or nil. It is valid while view.mu is held.
type reportLookup func(volume.NodeID) *chunkpb.NodeReport

func (reporter *reporter) newReportLookupLocked() reportLookup {
	ownReport := reporter.getStoreReportLocked()
	return func(node volume.NodeID) *chunkpb.NodeReport {
		if node == reporter.config.Node {
			return ownReport
		}
		return reporter.view.peers.byID[node].report
	}
}

func (getReport reportLookup) haveSpace(nodes []volume.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node volume.NodeID) bool { return getReport(node).GetWeight() == 0 })
}

func (reporter *reporter) isWorkingLocked(node volume.NodeID) bool {
	peer := reporter.view.peers.byID[node]
	return node == reporter.config.Node && !reporter.isHung(anyAccess) || peer != nil && peer.isServing() && !peer.report.GetIsDiskHung()
}

// areAllNodesWorkingLocked reports whether every node that a group can have is working.
func (reporter *reporter) areAllNodesWorkingLocked(clusterMap *clusterpb.ClusterMap) bool {
	return !slices.ContainsFunc(clusterMap.Nodes, func(node *clusterpb.Node) bool {
		return !clustermap.IsRemoved(node) && !reporter.isWorkingLocked(volume.NodeID(node.Id))
	})
}

func (reporter *reporter) listWorkingNodesLocked(group *clusterpb.Placement) []volume.NodeID {
	nodes := make([]volume.NodeID, 0, volume.RegionCount)
	for _, id := range group.Nodes {
		if node := volume.NodeID(id); reporter.isWorkingLocked(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// hasSafeGroupLocked reports whether a writer can use a group in which isSafelyStored will hold: no working node is full,
// and those that are ready and linked with each other suffice.
func (reporter *reporter) hasSafeGroupLocked(clusterMap *clusterpb.ClusterMap) bool {
	getReport := reporter.newReportLookupLocked()
	for index, group := range clusterMap.PlacementGroups {
		nodes := reporter.listWorkingNodesLocked(group)
		if !getReport.haveSpace(nodes) {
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
	report, clusterMap := reporter.getStoreReportLocked(), reporter.config.ClusterMap.Get()
	if reporter.areAllNodesWorkingLocked(clusterMap) {
		return report // Every writer asks for it, and the scan of the groups would hold up all transfers.
	}
	isUnsafe := reporter.newUnsafeGroupFilterLocked()
	for index, group := range clusterMap.PlacementGroups {
		if clustermap.IsAssigned(group, reporter.config.Node) && isUnsafe(group) {
			report.UnreadyGroups = append(report.UnreadyGroups, uint32(index))
		}
	}
	slices.Sort(report.UnreadyGroups)
	report.UnreadyGroups = slices.Compact(report.UnreadyGroups)
	return report
}
