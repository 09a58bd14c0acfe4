package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/membershippb"
)

func TestDrainNeedsAReportOfTheNodeOrItsSuccessor(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.clusterMap.Nodes[0].State = draining
	simulation.run(time.Minute)
	simulation.downNodes = []uint32{1}
	require.True(t, IsDrained(getDrainProgress(simulation.clusterMap, 1, simulation.getReports())))
	simulation.downNodes = []uint32{1, 4}
	require.False(t, IsDrained(getDrainProgress(simulation.clusterMap, 1, simulation.getReports())))
}

func TestNoPlacementGroupLeavesALiveNodeWhileARegionLags(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.clusterMap.Nodes[0].State = draining
	simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
		if node%3 == 0 {
			report.LaggingPlacementGroupCount = 1
		}
	}
	simulation.run(time.Minute)
	require.Equal(t, 128, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 1))
}

func TestNoPlacementGroupMovesToANodeWithoutSpace(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.adjustReport = func(_ uint32, report *membershippb.NodeReport) {
		report.LiveBytes = uint64(report.AssignedPlacementGroupCount) << 20
		report.FreeBytes = 200<<20 - report.LiveBytes
		report.PlacementGroupBytes = slices.Repeat([]uint64{1 << 20}, 256)
	}
	simulation.downNodes = []uint32{1}
	simulation.run(2 * DefaultOutTimeout)
	require.Equal(t, 180, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 4))
}

func TestFullNodeThatCannotRefillIsRelieved(t *testing.T) {
	simulation := newSimulation(t, 1)
	simulation.addNode(0)
	simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
		if node == 1 && report.AssignedPlacementGroupCount > 128 {
			report.LiveBytes, report.RefillingPlacementGroupCount = 1<<30, 1
		}
	}
	simulation.run(time.Minute)
	simulation.requireBalanced()
}

func TestSpaceForAMoveCountsEachGroupAtItsSize(t *testing.T) {
	simulation := newSimulation(t, 2)
	// Node 4 has 128 MiB in its odd groups, and room for 13 of the even ones.
	simulation.adjustReport = func(_ uint32, report *membershippb.NodeReport) {
		report.LiveBytes, report.FreeBytes = 128<<20, 72<<20
		report.PlacementGroupBytes = slices.Repeat([]uint64{4 << 20, 1 << 20}, 128)
	}
	simulation.downNodes = []uint32{1}
	simulation.run(2 * DefaultOutTimeout)
	require.Equal(t, 128+13, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 4))
}

func TestTwoLostNodesKeepTheGroupsThatTheyShare(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.downNodes = []uint32{1, 2}
	simulation.run(2 * DefaultOutTimeout)
	require.Equal(t, 128, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 1))
	require.Equal(t, 128, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 2))
}

func TestLostNodesOfTwoRegionsAreBothReplaced(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.downNodes = []uint32{1, 5}
	simulation.run(2 * DefaultOutTimeout)
	require.Zero(t, simulation.countItems(1)+simulation.countItems(5))
}

func TestFullNodesOfTwoRegionsDoNotWaitForEachOther(t *testing.T) {
	simulation := newSimulation(t, 1)
	simulation.addNode(0)
	simulation.addNode(1)
	simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
		if node <= 2 && report.AssignedPlacementGroupCount > 128 {
			report.LiveBytes, report.LaggingPlacementGroupCount = 1<<30, 1
		}
	}
	simulation.run(time.Minute)
	simulation.requireBalanced()
}
