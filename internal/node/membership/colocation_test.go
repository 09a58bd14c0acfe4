package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/volume"
)

// countUnsafePairs counts, over all placement groups, the pairs of nodes that share no shard.
func countUnsafePairs(clusterMap *clusterpb.ClusterMap) (count int) {
	for _, group := range clusterMap.PlacementGroups {
		for region, node := range group.Nodes {
			other := group.Nodes[(region+1)%volume.RegionCount]
			if !slices.ContainsFunc(clusterMap.Shards, func(shard *clusterpb.Placement) bool {
				return slices.Contains(shard.Nodes, node) && slices.Contains(shard.Nodes, other)
			}) {
				count++
			}
		}
	}
	return count
}

// isColocatingSwap reports whether next moves no Raft group, keeps every node's share, and has fewer unsafe pairs.
func isColocatingSwap(current, next *clusterpb.ClusterMap) bool {
	isEqual := func(left, right *clusterpb.Placement) bool { return proto.Equal(left, right) }
	return slices.EqualFunc(clustermap.GetRaftPlacements(current), clustermap.GetRaftPlacements(next), isEqual) &&
		countUnsafePairs(next) < countUnsafePairs(current) && !slices.ContainsFunc(next.Nodes, func(node *clusterpb.Node) bool {
		id := volume.NodeID(node.Id)
		return clustermap.CountMemberships(current.PlacementGroups, id) != clustermap.CountMemberships(next.PlacementGroups, id)
	})
}

func newLegacySimulation(t *testing.T, nodesPerRegion int) *simulation {
	simulation := newSimulation(t, nodesPerRegion)
	legacyMap, err := clustermap.NewLegacyInitial(simulation.clusterMap.Regions, simulation.clusterMap.Nodes, 16, 256)
	require.NoError(t, err)
	require.Greater(t, countUnsafePairs(legacyMap), 128)
	simulation.clusterMap = legacyMap
	return simulation
}

func TestNewClusterIsColocated(t *testing.T) {
	for nodesPerRegion := 1; nodesPerRegion <= 16; nodesPerRegion++ {
		require.Zero(t, countUnsafePairs(newSimulation(t, nodesPerRegion).clusterMap))
	}
}

func TestLegacyClusterBecomesColocated(t *testing.T) {
	for nodesPerRegion, maxSwappedCount := range map[int]int{2: 86, 4: 400, 8: 622, 16: 618} {
		simulation := newLegacySimulation(t, nodesPerRegion)
		simulation.run(4 * time.Minute)
		simulation.requireBalanced()
		require.Zero(t, countUnsafePairs(simulation.clusterMap))
		require.Zero(t, simulation.moveCount)
		simulation.requireSwapsEndAfter(maxSwappedCount)
	}
}

func TestSwapsWaitForCompleteCopiesAndSpace(t *testing.T) {
	for name, adjust := range map[string]func(*membershippb.NodeReport){
		"lagging":  func(report *membershippb.NodeReport) { report.LaggingPlacementGroupCount = 1 },
		"leftover": func(report *membershippb.NodeReport) { report.LeftoverPlacementGroupCount = 1 },
		"full": func(report *membershippb.NodeReport) {
			report.LiveBytes, report.FreeBytes, report.PlacementGroupBytes = 128<<20, 14<<20, slices.Repeat([]uint64{1 << 20}, 256)
		},
	} {
		simulation := newLegacySimulation(t, 2)
		simulation.adjustReport = func(_ uint32, report *membershippb.NodeReport) { adjust(report) }
		simulation.run(time.Minute)
		require.EqualValues(t, 1, simulation.clusterMap.Version, name)
	}
}

func TestAddedNodesReceiveTheSameShards(t *testing.T) {
	simulation := newSimulation(t, 2)
	added := []uint32{simulation.addNode(0), simulation.addNode(1), simulation.addNode(2)}
	simulation.run(time.Minute)
	simulation.requireBalanced()
	for _, shard := range simulation.clusterMap.Shards {
		if shard.Nodes[0] == added[0] {
			require.Equal(t, added, shard.Nodes)
		}
	}
}
