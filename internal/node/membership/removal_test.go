package membership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestRemovalWaitsIfReportsAreMissingAfterTheDrain(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := connectAdmin(t, cluster)
		node, err := admin.FindNode("europe-node-0")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		isKilled, isRestarted := false, false
		require.NoError(t, admin.RemoveNode(ctx, node, func(progress *membershippb.DrainProgress) {
			if isDrained := membership.IsDrained(progress); isDrained && !isKilled {
				isKilled = true
				cluster.Kill("europe")
			} else if !isDrained && isKilled && !isRestarted {
				isRestarted = true
				cluster.Start("europe-node-1")
			}
		}))
		require.True(t, isRestarted, "the node was removed without a report of itself or its successor")
	})
}
