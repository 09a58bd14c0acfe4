package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// DefaultOutTimeout is longer than a reboot, which is far cheaper than copying a node's data.
	DefaultOutTimeout = 5 * time.Minute
	// MinOutTimeout is also the time after which an unreachable node is no longer a target or a live source of moves.
	MinOutTimeout = 10 * time.Second
	// returnDelay is how long a node that is out must be reachable to become active.
	returnDelay = 10 * time.Second
	// maxIncomingGroupCount bounds the Raft groups that one node receives at a time.
	maxIncomingGroupCount = 4
	// maxRefillCount bounds the placement groups that one node receives at a time from live nodes.
	maxRefillCount = 32

	active   = clusterpb.NodeState_NODE_STATE_ACTIVE
	draining = clusterpb.NodeState_NODE_STATE_DRAINING
	out      = clusterpb.NodeState_NODE_STATE_OUT
	removed  = clusterpb.NodeState_NODE_STATE_REMOVED
)

// GetOutTimeout returns how long a node may be unreachable before it is marked out.
func GetOutTimeout(clusterMap *clusterpb.ClusterMap) time.Duration {
	return cmp.Or(time.Duration(clusterMap.OutTimeoutNanoseconds), DefaultOutTimeout)
}

// observation is what the controller knows about one node.
type observation struct {
	// report is nil if the node did not answer.
	report *membershippb.NodeReport
	// duration is how long the node has answered, or has not answered while another node of its region did.
	duration time.Duration
	// earlierDowntime is what duration continues from if a node that has just returned fails again.
	earlierDowntime time.Duration
}

// planner computes the next map. It does no I/O.
type planner struct {
	current, next *clusterpb.ClusterMap
	observations  map[uint32]observation
	// assignedCounts holds each node's number of placement groups in current.
	assignedCounts map[uint32]uint32
	// verifiedGroups lists the placement groups whose nodes that are not lost have every chunk between them.
	verifiedGroups []uint32
}

// planNextMap returns the next step towards a balanced map on active nodes, or
// nil if there is none now. It moves only what is on a node that is not active,
// or what must move for the counts within a region to differ by at most one. Once
// that is done, it swaps placement groups that are not colocated with shards.
func planNextMap(current *clusterpb.ClusterMap, observations map[uint32]observation, verifiedGroups []uint32) *clusterpb.ClusterMap {
	plan := &planner{current: current, next: current.CloneVT(), observations: observations, assignedCounts: make(map[uint32]uint32), verifiedGroups: verifiedGroups}
	for _, placement := range current.PlacementGroups {
		for _, node := range placement.Nodes {
			plan.assignedCounts[node]++
		}
	}
	plan.next.Version++
	isChanged := plan.updateNodeStates()
	isChanged = plan.finishGroupMoves() || isChanged
	for region := range volume.Region(volume.RegionCount) {
		isChanged = plan.startGroupMoves(region) || isChanged
		isChanged = plan.movePlacementGroups(region) || isChanged
	}
	if !isChanged && !plan.swapPlacementGroups() {
		return nil
	}
	return plan.next
}

func (plan *planner) isReachable(node uint32) bool { return plan.observations[node].report != nil }

func (plan *planner) isDownFor(node uint32, duration time.Duration) bool {
	return !plan.isReachable(node) && plan.observations[node].duration >= duration
}

func (plan *planner) getState(node uint32) clusterpb.NodeState {
	return clustermap.GetNode(plan.next, volume.NodeID(node)).State
}

// isLost reports whether node is being emptied and cannot help with that.
func (plan *planner) isLost(node uint32) bool {
	return plan.getState(node) == out && !plan.isReachable(node) || plan.getState(node) == draining && plan.isDownFor(node, MinOutTimeout)
}

// getCurrentReport returns nil unless node's report reflects the current map.
func (plan *planner) getCurrentReport(node uint32) *membershippb.NodeReport {
	if report := plan.observations[node].report; report.GetIsComplete() && report.MapVersion == plan.current.Version {
		return report
	}
	return nil
}

func (plan *planner) getReplicaReport(node uint32, group raftgroup.GroupID) *membershippb.ReplicaReport {
	for _, replica := range plan.getCurrentReport(node).GetReplicas() {
		if replica.Group == uint32(group) {
			return replica
		}
	}
	return nil
}

// getTargets returns the nodes of region that may receive data.
func (plan *planner) getTargets(region volume.Region) (targets []uint32) {
	for _, node := range clustermap.GetRegionNodes(plan.next, region) {
		if node.State == active && plan.isReachable(node.Id) {
			targets = append(targets, node.Id)
		}
	}
	return targets
}

func (plan *planner) updateNodeStates() (isChanged bool) {
	for _, node := range plan.next.Nodes {
		switch {
		case node.State == out && plan.isReachable(node.Id) && plan.observations[node.Id].duration >= returnDelay:
			node.State, isChanged = active, true
		case node.State == active && plan.isDownFor(node.Id, GetOutTimeout(plan.current)) && len(plan.getTargets(volume.Region(node.Region))) > 0:
			node.State, isChanged = out, true
		}
	}
	return isChanged
}

func (plan *planner) assign(placement *clusterpb.Placement, node uint32) {
	region := clustermap.GetNode(plan.next, volume.NodeID(node)).Region
	placement.Nodes[region], placement.SinceVersions[region] = node, plan.next.Version
}

// finishGroupMoves assigns each incoming replica that has caught up, and cancels the moves that cannot finish.
func (plan *planner) finishGroupMoves() (isChanged bool) {
	for _, group := range raftgroup.GetGroupIDs(plan.next) {
		placement := raftgroup.GetPlacement(plan.next, group)
		switch incoming := placement.IncomingNode; {
		case incoming == 0:
		case plan.getState(incoming) != active || plan.isDownFor(incoming, MinOutTimeout):
			placement.IncomingNode, isChanged = 0, true
		case plan.getReplicaReport(incoming, group).GetIsCaughtUp():
			plan.assign(placement, incoming)
			placement.IncomingNode, isChanged = 0, true
		}
	}
	return isChanged
}

// balancer chooses the targets of moves within one region.
type balancer struct {
	plan    *planner
	targets []uint32
	counts  map[uint32]int
}

// chooseTarget returns the node of candidates to which one item of source should move, or 0.
func (balancer *balancer) chooseTarget(source uint32, candidates []uint32) uint32 {
	if len(candidates) == 0 {
		return 0
	}
	compareCounts := func(left, right uint32) int { return cmp.Compare(balancer.counts[left], balancer.counts[right]) }
	target := slices.MinFunc(candidates, compareCounts)
	if balancer.plan.getState(source) != active {
		return target
	}
	// Taking only from the fullest nodes moves no item twice.
	if fullest := slices.MaxFunc(balancer.targets, compareCounts); compareCounts(source, fullest) < 0 || balancer.counts[source] < balancer.counts[target]+2 {
		return 0
	}
	return target
}

func (balancer *balancer) recordMove(source, target uint32) {
	balancer.counts[source]--
	balancer.counts[target]++
}

// getCandidates returns the indexes of the placements on nodes that are not active,
// or all if there are none. Moving the former may balance the region by itself.
func (plan *planner) getCandidates(placements []*clusterpb.Placement, region volume.Region) []int {
	var urgent, other []int
	for index, placement := range placements {
		if plan.getState(placement.Nodes[region]) != active {
			urgent = append(urgent, index)
		} else {
			other = append(other, index)
		}
	}
	if len(urgent) > 0 {
		return urgent
	}
	// The latest moves come first, so that nodes that join different regions receive the same
	// shards and placement groups, and a node that returns receives its own. That keeps them colocated.
	getMoveVersion := func(index int) uint64 {
		if placements[index].IncomingNode != 0 {
			return plan.next.Version
		}
		return slices.Max(placements[index].SinceVersions)
	}
	slices.SortStableFunc(other, func(left, right int) int { return cmp.Compare(getMoveVersion(right), getMoveVersion(left)) })
	return other
}

func (plan *planner) startGroupMoves(region volume.Region) (isChanged bool) {
	balancer := &balancer{plan: plan, targets: plan.getTargets(region), counts: make(map[uint32]int)}
	incomingCounts := make(map[uint32]int)
	groups, placements := raftgroup.GetGroupIDs(plan.next), clustermap.GetRaftPlacements(plan.next)
	for _, placement := range placements {
		balancer.counts[placement.Nodes[region]]++
		if node := clustermap.GetNode(plan.next, volume.NodeID(placement.IncomingNode)); node != nil && node.Region == uint32(region) {
			balancer.recordMove(placement.Nodes[region], node.Id)
			incomingCounts[node.Id]++
		}
	}
	for _, index := range plan.getCandidates(placements, region) {
		placement, source := placements[index], placements[index].Nodes[region]
		target := balancer.chooseTarget(source, balancer.targets)
		switch {
		case target == 0 || incomingCounts[target] >= maxIncomingGroupCount:
		case plan.canMoveGroup(groups[index], source):
			placement.IncomingNode, isChanged = target, true
			balancer.recordMove(source, target)
			incomingCounts[target]++
		case plan.getState(source) == active && plan.isMovingElsewhere(placement, region):
			balancer.recordMove(source, target) // It moves in a later map, so no other group takes its slot.
		}
	}
	return isChanged
}

// isMovingElsewhere reports whether a Raft group that cannot move now may be in a move within another region.
func (plan *planner) isMovingElsewhere(placement *clusterpb.Placement, region volume.Region) bool {
	if node := clustermap.GetNode(plan.next, volume.NodeID(placement.IncomingNode)); node != nil {
		return node.Region != uint32(region)
	}
	return placement.SinceVersions[region] < slices.Max(placement.SinceVersions) &&
		!slices.ContainsFunc(placement.Nodes, func(node uint32) bool { return !plan.isReachable(node) })
}

// canMoveGroup allows one move of a group at a time, and only while all its replicas but a lost source are current voters.
func (plan *planner) canMoveGroup(group raftgroup.GroupID, source uint32) bool {
	placement := raftgroup.GetPlacement(plan.next, group)
	return placement.IncomingNode == 0 && !slices.ContainsFunc(placement.Nodes, func(node uint32) bool {
		replica := plan.getReplicaReport(node, group)
		isCurrent := replica.GetIsCaughtUp() && replica.IsSettledVoter
		return !isCurrent && (node != source || !plan.isLost(source))
	})
}

// measureGroups returns the bytes of the largest copy of each placement group of the next map, and their sum for each node.
func (plan *planner) measureGroups() (groupSizes map[*clusterpb.Placement]uint64, nodeSizes map[uint32]uint64) {
	groupSizes, nodeSizes = make(map[*clusterpb.Placement]uint64), make(map[uint32]uint64)
	for index, placement := range plan.next.PlacementGroups {
		var size uint64
		for _, observed := range plan.observations {
			if sizes := observed.report.GetPlacementGroupBytes(); index < len(sizes) {
				size = max(size, sizes[index])
			}
		}
		groupSizes[placement] = size
		for _, node := range placement.Nodes {
			nodeSizes[node] += size
		}
	}
	return groupSizes, nodeSizes
}

// hasSpace reports whether node can hold size bytes in all. A full node fails the uploads of all its
// groups, so a tenth stays free unless an operator has asked for source to be emptied.
func (plan *planner) hasSpace(node uint32, size uint64, source uint32) bool {
	report := plan.observations[node].report
	capacity := report.GetLiveBytes() + report.GetFreeBytes()
	if plan.getState(source) != draining {
		capacity -= capacity / 10
	}
	return size <= capacity
}

func (plan *planner) isFull(node uint32) bool {
	report := plan.getCurrentReport(node)
	return report.GetLiveBytes() > 0 && report.FreeBytes == 0
}

// hasAcknowledgedChunks reports whether node has every chunk of its groups that its region has acknowledged.
func (plan *planner) hasAcknowledgedChunks(node uint32) bool {
	report := plan.getCurrentReport(node)
	return report != nil && report.AssignedPlacementGroupCount == plan.assignedCounts[node] && report.RefillingPlacementGroupCount == 0
}

// hasAllRegionCopies reports whether no other node of node's region can have a chunk of node's groups.
// An acknowledged chunk that node lacks was then lost with its disk.
func (plan *planner) hasAllRegionCopies(node uint32) bool {
	region := volume.Region(clustermap.GetNode(plan.current, volume.NodeID(node)).Region)
	return !slices.ContainsFunc(clustermap.GetRegionNodes(plan.current, region), func(other *clusterpb.Node) bool {
		report := plan.getCurrentReport(other.Id)
		return report == nil || report.LeftoverPlacementGroupCount > 0
	})
}

func (plan *planner) isRefilled(node uint32) bool {
	return plan.hasAcknowledgedChunks(node) && plan.getCurrentReport(node).LaggingPlacementGroupCount == 0
}

// movePlacementGroups reassigns placement groups at once; their new nodes then refill from the other regions.
func (plan *planner) movePlacementGroups(region volume.Region) (isChanged bool) {
	balancer := &balancer{plan: plan, targets: plan.getTargets(region), counts: make(map[uint32]int)}
	for _, placement := range plan.current.PlacementGroups {
		balancer.counts[placement.Nodes[region]]++
	}
	refillCounts := make(map[uint32]int)
	groupSizes, nodeSizes := plan.measureGroups()
	for _, index := range plan.getCandidates(plan.next.PlacementGroups, region) {
		placement := plan.next.PlacementGroups[index]
		source := placement.Nodes[region]
		target := balancer.chooseTarget(source, slices.DeleteFunc(slices.Clone(balancer.targets), func(node uint32) bool {
			return !plan.hasSpace(node, nodeSizes[node]+groupSizes[placement], source)
		}))
		if target == 0 || slices.Contains(placement.SinceVersions, plan.next.Version) {
			continue
		}
		// A refill needs both other regions. If one is lost or refilling, the source may have the only copy of a chunk, so it stays until the survivors are verified.
		// The operator's drain of the source gives up such a chunk only if the disk with its other copy is lost.
		canMove := slices.Contains(plan.verifiedGroups, uint32(index)) ||
			!slices.ContainsFunc(placement.Nodes, func(node uint32) bool {
				return node != source && !plan.hasAcknowledgedChunks(node) && (plan.getState(source) != draining || !plan.hasAllRegionCopies(node))
			})
		// While the source lives, nothing is urgent, so the move waits until every copy is complete. That of a full node cannot
		// become so, and two full nodes must not wait for each other. The source keeps its copy until all three have applied it.
		if !plan.isLost(source) {
			canMove = refillCounts[target] < maxRefillCount && plan.isRefilled(target) &&
				!slices.ContainsFunc(placement.Nodes, func(node uint32) bool { return !plan.isRefilled(node) && (!plan.isFull(source) || !plan.isFull(node)) })
		}
		if canMove {
			plan.assign(placement, target)
			balancer.recordMove(source, target)
			refillCounts[target]++
			nodeSizes[target] += groupSizes[placement]
			isChanged = true
		}
	}
	return isChanged
}
