package membership

import (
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
