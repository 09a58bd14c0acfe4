package rafthost

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The comparison starts while proposals go to a leader that is cut off, or while there is no leader.
func TestComparisonSurvivesALostProposal(t *testing.T) {
	for _, delay := range []time.Duration{0, 680 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				cluster.isolate(east)
				time.Sleep(delay)
				time.AfterFunc(100*time.Millisecond, cluster.heal)
				requireEqualReplicas(t, cluster)
			})
		})
	}
}

// The link fails in one direction for less than an election timeout, so the entry commits and one checksum is lost.
func TestComparisonSurvivesALostChecksum(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.cutOneWay(europe, west)
		time.AfterFunc(400*time.Millisecond, cluster.heal)
		requireEqualReplicas(t, cluster)
	})
}

func requireEqualReplicas(t *testing.T, cluster *testCluster) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	comparison, err := cluster.getHost(west).CompareReplicas(ctx, 0)
	require.NoError(t, err)
	require.Equal(t, 1, comparison.DistinctCount)
}
