package upgrade_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

const base, latest = volume.PreviousClusterVersion, volume.LatestClusterVersion

func finalizeUpgrade(t *testing.T, cluster *testcluster.Cluster) (upgrade.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return upgrade.Finalize(ctx, cluster.Admin().Endpoint)
}

func readDataFormat(t *testing.T, cluster *testcluster.Cluster, nodeName string) volume.ClusterVersion {
	file, err := cluster.Disk(nodeName).Open(testcluster.DataDirectory + "/identity.json")
	require.NoError(t, err)
	defer file.Close()
	var identity struct {
		FormatVersion volume.ClusterVersion `json:"format_version"`
	}
	require.NoError(t, json.NewDecoder(file).Decode(&identity))
	return identity.FormatVersion
}

// requireVersion checks the logs, and what every node has adopted and stored.
func requireVersion(t *testing.T, cluster *testcluster.Cluster, expected volume.ClusterVersion) {
	t.Helper()
	cluster.WaitUntilHealthy()
	status := cluster.GetStatus()
	require.Equal(t, expected, status.ClusterVersion)
	for _, node := range status.Nodes {
		require.Equal(t, expected, cluster.Node(node.Name).GetClusterVersion(), node.Name)
		require.Equal(t, expected, readDataFormat(t, cluster, node.Name), node.Name)
	}
}

func TestNewClusterStartsAtTheLatestVersion(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		requireVersion(t, cluster, latest)
		warnings := cluster.GetStatus().Warnings
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], "no schedule takes snapshots")
		result, err := finalizeUpgrade(t, cluster)
		require.NoError(t, err)
		require.Equal(t, upgrade.Result{ClusterVersion: latest, WasFinal: true}, result)
	})
}

func TestVersionRisesOnlyByFinalizationOnEveryNode(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2, SupportedVersion: base}, func(t *testing.T, cluster *testcluster.Cluster) {
		requireRefusal := func(expected string) {
			t.Helper()
			_, err := finalizeUpgrade(t, cluster)
			require.ErrorIs(t, err, upgrade.ErrRefused)
			require.ErrorContains(t, err, expected)
		}
		getWarnings := func() string { return strings.Join(cluster.GetStatus().Warnings, "\n") }
		_, err := finalizeUpgrade(t, cluster)
		require.ErrorContains(t, err, "no node of the new build answers")
		require.ErrorContains(t, err, "west-node-1 runs build")

		cluster.SetSupportedVersion("all", latest)
		cluster.SetSupportedVersion("west-node-1", base)
		requireVersion(t, cluster, base)
		requireRefusal("is not supported by the build of west-node-1")
		require.Contains(t, getWarnings(), "5 of 6 nodes")
		require.False(t, cluster.GetStatus().IsFinalizationPending)

		cluster.SetSupportedVersion("west-node-1", latest)
		cluster.WaitUntilHealthy()
		require.Contains(t, getWarnings(), "finalization is pending")
		require.True(t, cluster.GetStatus().IsFinalizationPending)
		cluster.Kill("europe-node-1")
		requireRefusal("the version of europe-node-1 is unknown")
		cluster.Start("all")
		cluster.Wipe("east")
		cluster.Start("all")
		requireVersion(t, cluster, base)

		result, err := finalizeUpgrade(t, cluster)
		require.NoError(t, err)
		require.Equal(t, upgrade.Result{ClusterVersion: latest}, result)
		cluster.LosePower("all")
		require.Equal(t, latest, readDataFormat(t, cluster, "west-node-1"))
		cluster.Wipe("west")
		cluster.Start("all")
		requireVersion(t, cluster, latest)
		require.NotContains(t, getWarnings(), "version")
	})
}

func TestNodeThatIsLeftBehindIsReported(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.SetSupportedVersion("west", base)
		_, err := finalizeUpgrade(t, cluster)
		require.ErrorContains(t, err, "is final, but not active on every node:\n  west-node-0 runs build")
		require.Len(t, cluster.GetStatus().Problems, 1)
		require.Contains(t, cluster.GetStatus().Problems[0], "west-node-0: its build does not support")
	})
}

func TestUnreachableClusterIsNotReportedAsUnfinalized(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Kill("all")
		_, err := finalizeUpgrade(t, cluster)
		require.ErrorContains(t, err, "it is unknown whether the upgrade is finalized")
		require.NotErrorIs(t, err, upgrade.ErrRefused)
	})
}
