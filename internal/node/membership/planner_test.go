package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// simulation runs the planner against nodes that finish every copy in one round.
type simulation struct {
	t              *testing.T
	clusterMap     *clusterpb.ClusterMap
	observations   map[uint32]observation
	downNodes      []uint32
	verifiedGroups []uint32
	// adjustReport, if set, changes each node's report.
	adjustReport func(node uint32, report *membershippb.NodeReport)
	// moveCount counts the reassignments of Raft groups and placement groups, apart from those of isColocatingSwap.
	moveCount int
	// swappedCount counts the reassignments of isColocatingSwap.
	swappedCount int
}

// newSimulation puts node n in region (n-1) % 3.
func newSimulation(t *testing.T, nodesPerRegion int) *simulation {
	var nodes []*clusterpb.Node
	for index := range uint32(3 * nodesPerRegion) {
		nodes = append(nodes, &clusterpb.Node{Id: index + 1, Name: fmt.Sprint("node-", index+1), Region: index % 3})
	}
	clusterMap, err := clustermap.NewInitial([]string{"east", "west", "europe"}, nodes, 16, 256)
	require.NoError(t, err)
	return &simulation{t: t, clusterMap: clusterMap}
}

func (simulation *simulation) getReports() map[uint32]*membershippb.NodeReport {
	clusterMap, reports := simulation.clusterMap, make(map[uint32]*membershippb.NodeReport)
	for _, node := range clusterMap.Nodes {
		if slices.Contains(simulation.downNodes, node.Id) {
			continue
		}
		id := volume.NodeID(node.Id)
		report := &membershippb.NodeReport{
			MapVersion: clusterMap.Version, IsComplete: true,
			AssignedPlacementGroupCount: uint32(clustermap.CountMemberships(clusterMap.PlacementGroups, id)),
		}
		for _, group := range raftgroup.GetGroupIDs(clusterMap) {
			if placement := raftgroup.GetPlacement(clusterMap, group); clustermap.IsMember(placement, id) {
				report.Replicas = append(report.Replicas,
					&membershippb.ReplicaReport{Group: uint32(group), IsCaughtUp: true, IsSettledVoter: clustermap.IsAssigned(placement, id)})
			}
		}
		if simulation.adjustReport != nil {
			simulation.adjustReport(node.Id, report)
		}
		reports[node.Id] = report
	}
	return reports
}

func (simulation *simulation) run(duration time.Duration) {
	for range duration / planInterval {
		simulation.observations = updateObservations(simulation.observations, simulation.clusterMap, simulation.getReports())
		next := planNextMap(simulation.clusterMap, simulation.observations, simulation.verifiedGroups)
		if next == nil {
			continue
		}
		require.NoError(simulation.t, clustermap.Validate(next))
		previousPlacements, isSwap := clustermap.GetPlacements(simulation.clusterMap), isColocatingSwap(simulation.clusterMap, next)
		mapChangeCount := 0
		for index, placement := range clustermap.GetPlacements(next) {
			changeCount := 0
			for region, node := range placement.Nodes {
				if node != previousPlacements[index].Nodes[region] {
					changeCount++
					require.Equal(simulation.t, next.Version, placement.SinceVersions[region])
				}
			}
			require.LessOrEqual(simulation.t, changeCount, 1, "one map changed two regions of a placement")
			mapChangeCount += changeCount
		}
		if isSwap {
			removedPairCount := countUnsafePairs(simulation.clusterMap) - countUnsafePairs(next)
			require.LessOrEqual(simulation.t, mapChangeCount, 2*removedPairCount, "a swap removed no unsafe pair")
			simulation.swappedCount += mapChangeCount
		} else {
			simulation.moveCount += mapChangeCount
		}
		simulation.clusterMap = next
	}
}

func (simulation *simulation) getNode(id uint32) *clusterpb.Node {
	return clustermap.GetNode(simulation.clusterMap, volume.NodeID(id))
}

func (simulation *simulation) countItems(node uint32) int {
	return clustermap.CountMemberships(clustermap.GetPlacements(simulation.clusterMap), volume.NodeID(node))
}

func (simulation *simulation) addNode(region uint32) uint32 {
	id := uint32(len(simulation.clusterMap.Nodes) + 1)
	simulation.clusterMap.Nodes = append(simulation.clusterMap.Nodes, &clusterpb.Node{Id: id, Region: region})
	return id
}

func (simulation *simulation) requireBalanced() {
	clusterMap := simulation.clusterMap
	for region := range volume.Region(volume.RegionCount) {
		for _, placements := range [][]*clusterpb.Placement{clustermap.GetRaftPlacements(clusterMap), clusterMap.PlacementGroups} {
			var counts []int
			for _, node := range clustermap.GetRegionNodes(clusterMap, region) {
				if count := clustermap.CountMemberships(placements, volume.NodeID(node.Id)); node.State == active {
					counts = append(counts, count)
				} else {
					require.Zero(simulation.t, count)
				}
			}
			require.LessOrEqual(simulation.t, slices.Max(counts)-slices.Min(counts), 1)
		}
	}
}

// requireSwapsEndAfter requires a stable map once at most maxCount groups have been swapped.
func (simulation *simulation) requireSwapsEndAfter(maxCount int) {
	for version := uint64(0); version != simulation.clusterMap.Version; {
		version = simulation.clusterMap.Version
		moveCount := simulation.moveCount
		simulation.run(planInterval)
		require.Equal(simulation.t, moveCount, simulation.moveCount)
		require.LessOrEqual(simulation.t, simulation.swappedCount, maxCount)
	}
}

func TestAddedNodesReceiveTheirShareAndNothingElseMoves(t *testing.T) {
	// The planner is deterministic, so these are its exact counts. The regions end up unequal, which needs swaps.
	maxSwappedCounts := []int{84, 86, 224, 174, 214, 200, 198, 216, 170, 150, 156, 132, 130, 116, 146, 106, 68, 60, 48, 48}
	for nodesPerRegion := 1; nodesPerRegion <= 20; nodesPerRegion++ {
		simulation := newSimulation(t, nodesPerRegion)
		added := []uint32{simulation.addNode(0), simulation.addNode(0), simulation.addNode(1), simulation.addNode(2)}
		simulation.run(time.Minute)
		simulation.requireBalanced()
		receivedCount := 0
		for _, node := range added {
			receivedCount += simulation.countItems(node)
		}
		require.Equal(t, receivedCount, simulation.moveCount)
		simulation.requireSwapsEndAfter(maxSwappedCounts[nodesPerRegion-1])
	}
}

func TestDrainMovesOnlyWhatTheNodeHolds(t *testing.T) {
	for nodesPerRegion := 2; nodesPerRegion <= 20; nodesPerRegion++ {
		simulation := newSimulation(t, nodesPerRegion)
		heldCount := simulation.countItems(1)
		simulation.getNode(1).State = draining
		require.False(t, IsDrained(getDrainProgress(simulation.clusterMap, 1, simulation.getReports())))
		simulation.run(time.Minute)
		simulation.requireBalanced()
		require.Equal(t, heldCount, simulation.moveCount)
		// Nothing is swapped while every remaining node of the region has a shard.
		simulation.requireSwapsEndAfter(map[int]int{18: 28, 19: 26, 20: 24}[nodesPerRegion])
		require.True(t, IsDrained(getDrainProgress(simulation.clusterMap, 1, simulation.getReports())))

		simulation.adjustReport = func(_ uint32, report *membershippb.NodeReport) { report.LeftoverPlacementGroupCount = 1 }
		require.False(t, IsDrained(getDrainProgress(simulation.clusterMap, 1, simulation.getReports())))
	}
}

func TestNodeGoesOutAfterTheTimeoutAndComesBack(t *testing.T) {
	simulation := newSimulation(t, 3)
	simulation.downNodes = []uint32{1}
	simulation.run(DefaultOutTimeout)
	require.EqualValues(t, 1, simulation.clusterMap.Version)
	simulation.run(time.Minute)
	require.Equal(t, out, simulation.getNode(1).State)
	simulation.requireBalanced()

	simulation.downNodes = nil
	simulation.run(time.Minute)
	require.Equal(t, active, simulation.getNode(1).State)
	simulation.requireBalanced()
}

func TestNodesOfALostRegionStayIn(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.downNodes = []uint32{1, 4}
	simulation.run(2 * DefaultOutTimeout)
	simulation.downNodes = []uint32{4}
	simulation.run(DefaultOutTimeout / 2)
	require.EqualValues(t, 1, simulation.clusterMap.Version)
}

func TestNothingLeavesALiveNodeWhileACopyIsMissing(t *testing.T) {
	simulation := newSimulation(t, 1)
	added := simulation.addNode(0)
	simulation.downNodes = []uint32{2}
	simulation.run(time.Minute)
	require.Zero(t, simulation.countItems(added))

	simulation.downNodes = nil
	simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
		if node == 2 {
			report.RefillingPlacementGroupCount, report.Replicas = 1, nil
		}
	}
	simulation.run(time.Minute)
	require.Zero(t, simulation.countItems(added))
}

func TestMoveIsCancelledWhenItsTargetDies(t *testing.T) {
	simulation := newSimulation(t, 1)
	added := simulation.addNode(0)
	simulation.run(planInterval)
	countGroups := func() int {
		return clustermap.CountMemberships(clustermap.GetRaftPlacements(simulation.clusterMap), volume.NodeID(added))
	}
	require.Equal(t, maxIncomingGroupCount, countGroups())
	simulation.downNodes = []uint32{added}
	simulation.run(2 * MinOutTimeout)
	require.Zero(t, countGroups())
}
