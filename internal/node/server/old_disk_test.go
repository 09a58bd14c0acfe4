package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

var olderContent, savedContent = chunktest.GenerateData(1, 100_000), chunktest.GenerateData(2, 100_000)

// restartEastWithoutWitness saves a file that only east and west have, kills both, and starts east and europe.
func restartEastWithoutWitness(t *testing.T, cluster *testcluster.Cluster, isRolledBack bool) {
	writer := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, cluster.NewClient("west")))
	require.NoError(t, writer.WriteFile(t.Context(), "file", olderContent, 0o644))
	cluster.WaitUntilHealthy()
	cluster.Kill("europe")
	time.Sleep(5 * time.Second)
	oldDisk := cluster.CopyDisk("east-node-0")
	require.NoError(t, writer.WriteFile(t.Context(), "file", savedContent, 0o644))
	time.Sleep(2 * time.Second)
	cluster.Kill("west")
	if cluster.Kill("east"); isRolledBack {
		cluster.RestoreDisk("east-node-0", oldDisk)
	}
	cluster.Start("east")
	cluster.Start("europe")
	time.Sleep(20 * time.Second)
	require.Contains(t, strings.Join(cluster.GetStatus().Problems, "\n"), "east-node-0: waiting for west-node-0: ")
}

func requireSavedContent(t *testing.T, cluster *testcluster.Cluster, region string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	content, err := testclient.Connect(t, cluster, region).ReadFile(ctx, "file")
	require.NoError(t, err)
	require.Equal(t, savedContent, content)
}

func TestOldDiskLosesNothingWhileItsWitnessIsAway(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		restartEastWithoutWitness(t, cluster, true)
		cluster.Start("west")
		cluster.WaitUntilHealthy()
		cluster.Kill("west")
		requireSavedContent(t, cluster, "europe")
	})
}

func TestOperatorStartsANodeWithoutItsWitness(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		restartEastWithoutWitness(t, cluster, false)
		admin, err := membership.Connect(t.Context(), cluster.Admin().Endpoint)
		require.NoError(t, err)
		defer admin.Close()
		trustDisk := func(name string) ([]string, error) {
			node, err := admin.FindNode(name)
			require.NoError(t, err)
			return admin.TrustDisk(t.Context(), node)
		}
		_, err = trustDisk("europe-node-0")
		require.ErrorContains(t, err, "is not waiting")
		cluster.Kill("europe")
		_, err = trustDisk("east-node-0")
		require.ErrorContains(t, err, "left with 1 of the 2 voters")
		cluster.Start("europe")
		time.Sleep(10 * time.Second)

		names, err := trustDisk("east-node-0")
		require.NoError(t, err)
		require.Equal(t, []string{"west-node-0"}, names)
		requireSavedContent(t, cluster, "europe")
		require.NoError(t, testclient.Connect(t, cluster, "east").WriteFile(t.Context(), "new", olderContent, 0o644))
		cluster.Start("west")
		cluster.WaitUntilHealthy()
		requireSavedContent(t, cluster, "west")
	})
}

// A copy from the moment at which the witness stopped is the disk of a plain restart, so east resumes on it.
func TestReplicasConvergeAfterAnUndetectableRollback(t *testing.T) {
	t.Parallel()
	// The lost history is shorter than the new one, or longer.
	for _, lostDuration := range []time.Duration{3 * time.Second, 30 * time.Second} {
		t.Run(lostDuration.String(), func(t *testing.T) { requireConvergence(t, lostDuration) })
	}
}

func requireConvergence(t *testing.T, lostDuration time.Duration) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		writer := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, cluster.NewClient("west")))
		cluster.Kill("europe")
		oldDisk := cluster.CopyDisk("east-node-0")
		require.NoError(t, writer.WriteFile(t.Context(), "file", []byte("content"), 0o644))
		time.Sleep(lostDuration)
		cluster.Partition("west") // After a restart, it would no longer know that its entries are committed.
		cluster.RestoreDisk("east-node-0", oldDisk)
		cluster.Start("east")
		cluster.Start("europe")
		time.Sleep(15 * time.Second)
		cluster.Heal("all")
		time.Sleep(20 * time.Second)
		cluster.WaitUntilHealthy()

		admin, err := membership.Connect(t.Context(), cluster.Admin().Endpoint)
		require.NoError(t, err)
		defer admin.Close()
		for _, group := range raftgroup.GetGroupIDs(admin.GetMap()) {
			comparison, err := admin.CompareReplicas(t.Context(), group)
			require.NoError(t, err)
			require.EqualValues(t, 1, comparison.DistinctCount, "the replicas of %s differ", group)
		}
	})
}
