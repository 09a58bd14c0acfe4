package membership

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/volume"
)

func TestOnlyVerifiedGroupsLeaveTwoLostNodes(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.downNodes, simulation.verifiedGroups = []uint32{1, 2}, []uint32{0, 2}
	simulation.run(2 * DefaultOutTimeout)
	require.Equal(t, []uint32{4, 5, 3}, simulation.clusterMap.PlacementGroups[2].Nodes)
	require.Equal(t, 126, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 1))
	require.Len(t, listLastCopies(simulation.clusterMap, simulation.observations), 126)

	simulation.adjustReport = func(_ uint32, report *membershippb.NodeReport) { report.RefillingPlacementGroupCount = 1 }
	simulation.run(planInterval)
	require.Empty(t, listLastCopies(simulation.clusterMap, simulation.observations))
}

func TestLastCopyIsVerifiedOnlyByAnUninterruptedCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		verifier := &lastCopyVerifier{logger: slog.New(slog.DiscardHandler), findIncompleteGroups: func(context.Context, map[uint32]volume.RegionSet) (map[uint32]bool, error) {
			return map[uint32]bool{0: true}, <-results
		}}
		finishCheck := func(err error) {
			results <- err
			verifier.checks.Wait()
		}
		candidates := map[uint32]survivorSet{0: {1, 1}, 1: {1, 1}, 2: {1, 1}, 3: {1, 1}}
		require.Empty(t, verifier.verifyGroups(t.Context(), candidates))
		finishCheck(errors.New("a shard has no quorum"))
		require.Empty(t, verifier.verifyGroups(t.Context(), candidates))

		time.Sleep(minCheckPause)
		require.Empty(t, verifier.verifyGroups(t.Context(), candidates))
		require.Empty(t, verifier.verifyGroups(t.Context(), map[uint32]survivorSet{0: {1, 1}, 2: {1, 1}, 3: {1, 1}}))
		finishCheck(nil)
		require.Equal(t, []uint32{2, 3}, verifier.verifyGroups(t.Context(), candidates))
		require.Equal(t, []uint32{3}, verifier.verifyGroups(t.Context(), map[uint32]survivorSet{2: {2, 1}, 3: {1, 1}}))
	})
}

func TestGroupLeavesLostNodeBesideRefillingOneOnlyIfVerified(t *testing.T) {
	simulation := newSimulation(t, 2)
	simulation.downNodes, simulation.verifiedGroups = []uint32{2}, []uint32{0}
	simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
		if node == 1 {
			report.RefillingPlacementGroupCount = 1
		}
	}
	simulation.run(2 * DefaultOutTimeout)
	require.Equal(t, 127, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 2))
	candidates := listLastCopies(simulation.clusterMap, simulation.observations)
	require.Len(t, candidates, 127)
	require.Equal(t, volume.AllRegions.Without(1), candidates[2].regions)
}

func TestDrainGivesUpChunksOnlyBesideAnEmptyDisk(t *testing.T) {
	for name, test := range map[string]struct {
		isDraining, isNeighborDown bool
		leftoverCount              uint32
		expectedCount              int
	}{
		"removal":                  {isDraining: true},
		"out timeout":              {expectedCount: 128},
		"predecessor is down":      {isDraining: true, isNeighborDown: true, expectedCount: 128},
		"predecessor has its copy": {isDraining: true, leftoverCount: 1, expectedCount: 128},
	} {
		t.Run(name, func(t *testing.T) {
			simulation := newSimulation(t, 2)
			neighbor := clustermap.GetRegionNodes(simulation.clusterMap, 0)[1].Id
			simulation.downNodes = []uint32{2}
			if test.isNeighborDown {
				simulation.downNodes = append(simulation.downNodes, neighbor)
			}
			if test.isDraining {
				clustermap.GetNode(simulation.clusterMap, 2).State = draining
			}
			simulation.adjustReport = func(node uint32, report *membershippb.NodeReport) {
				switch node {
				case 1:
					report.RefillingPlacementGroupCount = 1
				case neighbor:
					report.LeftoverPlacementGroupCount = test.leftoverCount
				}
			}
			simulation.run(2 * DefaultOutTimeout)
			require.Equal(t, test.expectedCount, clustermap.CountMemberships(simulation.clusterMap.PlacementGroups, 2))
		})
	}
}
