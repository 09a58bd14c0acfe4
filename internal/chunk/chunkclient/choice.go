package chunkclient

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Penalties of a group, in increasing order of harm to an upload.
const (
	penaltyLeavingNode  = 1
	penaltyRemoteDown   = 4
	penaltyLocalDown    = 8
	penaltyNotColocated = 16
	penaltyNoRollback   = 32
	penaltyUnsafePair   = 64
	penaltyFullNode     = 128
	penaltyNoQuorum     = 512
)

// groupChoices holds the groups of clusterMap with the least penalty.
type groupChoices struct {
	clusterMap *clusterpb.ClusterMap
	groups     []chunk.GroupID
	// weightSums[index] is the total weight of groups[:index+1].
	weightSums []uint64
}

func (choices *groupChoices) drawGroup() chunk.GroupID {
	index, _ := slices.BinarySearch(choices.weightSums, 1+rand.N(choices.weightSums[len(choices.weightSums)-1]))
	return choices.groups[index]
}

// chooseGroup draws two groups by the weights that their nodes report, and takes the one whose local
// node has less of this client's data waiting. The weights are about a second old but cover all writers
// and regions. The backlog is current, and keeps one slow node from absorbing the client's whole buffer.
func (client *Client) chooseGroup(size int) chunk.GroupID {
	clusterMap := client.config.ClusterMap()
	client.mu.Lock()
	defer client.mu.Unlock()
	view := &client.mu.health
	if view.choices.clusterMap != clusterMap {
		view.choices = client.listChoicesLocked(clusterMap)
	}
	getBacklogSize := func(group chunk.GroupID) int {
		if link := client.getLocalLinkLocked(clusterMap, group); link != nil {
			return link.uploads.GetBacklogSize(chunk.GetSizeClass(size))
		}
		return 0
	}
	first, second := view.choices.drawGroup(), view.choices.drawGroup()
	// A node with twice the weight has twice the backlog at the same latency, so small differences mean nothing.
	if getBacklogSize(first) > 2*(getBacklogSize(second)+size) {
		return second
	}
	return first
}

// getLocalLinkLocked returns the link to the node of group in the client's region, or nil if it has never been used.
func (client *Client) getLocalLinkLocked(clusterMap *clusterpb.ClusterMap, group chunk.GroupID) *link {
	return client.mu.links[volume.NodeID(clusterMap.PlacementGroups[group].Nodes[client.config.Region])]
}

func (client *Client) listChoicesLocked(clusterMap *clusterpb.ClusterMap) groupChoices {
	var choices groupChoices
	leastPenalty, weightSum := math.MaxInt, uint64(0)
	isAvoided := newColocationFilter(clusterMap)
	for index, placement := range clusterMap.PlacementGroups {
		group := chunk.GroupID(index)
		penalty, weight := client.rateGroupLocked(clusterMap, group, chunk.ParsePlacement(placement))
		if isAvoided(placement) {
			penalty += penaltyNotColocated
		}
		if penalty < leastPenalty {
			leastPenalty, weightSum, choices = penalty, 0, groupChoices{clusterMap: clusterMap}
		}
		if penalty == leastPenalty {
			weightSum += weight
			choices.groups, choices.weightSums = append(choices.groups, group), append(choices.weightSums, weightSum)
		}
	}
	return choices
}

// newColocationFilter returns a function that reports whether a group is not colocated with shards.
// It exempts the groups of a node without any shard, which would otherwise store nothing.
func newColocationFilter(clusterMap *clusterpb.ClusterMap) func(*clusterpb.Placement) bool {
	pairs, hasShard := clustermap.GetShardPairs(clusterMap), make(map[uint32]bool)
	for _, shard := range clusterMap.Shards {
		hasShard[shard.IncomingNode] = true
		for _, node := range shard.Nodes {
			hasShard[node] = true
		}
	}
	return func(group *clusterpb.Placement) bool {
		return pairs.CountPairs(group.Nodes) < clustermap.ColocatedPairCount &&
			!slices.ContainsFunc(group.Nodes, func(node uint32) bool { return !hasShard[node] })
	}
}

// rateGroupLocked returns the group's penalty, and the product of the weights of its nodes, which is at least 1.
func (client *Client) rateGroupLocked(clusterMap *clusterpb.ClusterMap, group chunk.GroupID, placement chunk.Placement) (penalty int, weight uint64) {
	upNodes, weight := make([]volume.NodeID, 0, volume.RegionCount), uint64(1)
	completeCount := 0
	for region, id := range placement.Nodes {
		node, health := clustermap.GetNode(clusterMap, id), client.mu.health.nodes[id]
		nodeWeight := min(health.GetReport().GetWeight(), chunk.MaxWeight)
		isUp := !client.isImpairedLocked(id) && canAcknowledge(health, group, placement.SinceVersions[region])
		if isUp {
			upNodes = append(upNodes, id)
			if !isIncomplete(health, group) {
				completeCount++
			}
		}
		switch {
		case !isUp:
			nodeWeight = 1
			if client.isLocal(node) {
				penalty += penaltyLocalDown
			} else {
				penalty += penaltyRemoteDown
			}
		case nodeWeight == 0:
			penalty, nodeWeight = penalty+penaltyFullNode, 1
		case node.GetState() != clusterpb.NodeState_NODE_STATE_ACTIVE:
			penalty += penaltyLeavingNode
		}
		weight *= uint64(nodeWeight)
	}
	if !client.hasLinkedPairLocked(upNodes) {
		return penalty + penaltyNoQuorum, weight
	}
	if completeCount <= volume.RegionCount/2 {
		penalty += penaltyNoRollback // The commit has to follow the upload. See mayLackRefusalsLocked.
	}
	// The first node forwards the upload, and only over direct links.
	if index := slices.Index(upNodes, placement.Nodes[client.config.Region]); index > 0 {
		upNodes[0], upNodes[index] = upNodes[index], upNodes[0]
	}
	unlinkedNodes := client.mu.health.nodes[upNodes[0]].GetReport().GetUnlinkedNodes()
	receivers := slices.DeleteFunc(upNodes, func(node volume.NodeID) bool { return slices.Contains(unlinkedNodes, uint32(node)) })
	if len(receivers) == 2 && !clustermap.HasCommonShard(clusterMap, receivers[0], receivers[1]) {
		penalty += penaltyUnsafePair
	}
	return penalty, weight
}

// mayLackRefusalsLocked reports whether a working store of group is known to be refilling, or two stores to have failed.
// Recovery needs the refusals of two complete stores. Without them, an unconfirmed write whose chunk never arrives blocks its file.
func (client *Client) mayLackRefusalsLocked(clusterMap *clusterpb.ClusterMap, group chunk.GroupID) bool {
	placement, failedCount := chunk.ParsePlacement(clusterMap.PlacementGroups[group]), 0
	for region, node := range placement.Nodes {
		switch health := client.mu.health.nodes[node]; {
		case health == nil:
		case !health.IsReachable || health.GetReport().GetIsDiskHung():
			failedCount++
		case !canAcknowledge(health, group, placement.SinceVersions[region]) || isIncomplete(health, group):
			return true
		}
	}
	return failedCount > volume.RegionCount/2
}

func isIncomplete(health *chunkpb.NodeHealth, group chunk.GroupID) bool {
	return slices.Contains(health.GetReport().GetIncompleteGroups(), uint32(group))
}

// hasLinkedPairLocked reports whether one of nodes can forward to another. Chunks are never relayed.
func (client *Client) hasLinkedPairLocked(nodes []volume.NodeID) bool {
	return slices.ContainsFunc(nodes, func(source volume.NodeID) bool {
		unlinkedNodes := client.mu.health.nodes[source].GetReport().GetUnlinkedNodes()
		return slices.ContainsFunc(nodes, func(target volume.NodeID) bool {
			return target != source && !slices.Contains(unlinkedNodes, uint32(target))
		})
	})
}

// canAcknowledge reports whether a node is known to acknowledge uploads to group, which it has had since sinceVersion.
func canAcknowledge(health *chunkpb.NodeHealth, group chunk.GroupID, sinceVersion uint64) bool {
	report := health.GetReport()
	return health.GetIsReachable() && !report.GetIsDiskHung() &&
		sinceVersion <= report.GetMapVersion() && !slices.Contains(report.GetUnreadyGroups(), uint32(group))
}
