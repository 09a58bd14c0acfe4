package membership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

func runBootstrap(t *testing.T, cluster *testcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return membership.Bootstrap(ctx, cluster.Admin().Endpoint, cluster.Directory)
}

func wipeAndStartAll(t *testing.T, cluster *testcluster.Cluster) {
	cluster.Wipe("all")
	cluster.Start("all")
	requireNoVolume(t, cluster)
}

func requireNoVolume(t *testing.T, cluster *testcluster.Cluster) {
	time.Sleep(10 * time.Second)
	for _, member := range cluster.Directory.Cluster.Nodes {
		require.False(t, cluster.Node(member.Name).GetRaftStatus().IsDiskValidated, "node %s runs replicas", member.Name)
	}
}

func TestWipedInitialMembersCreateNoSecondVolume(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		// The test cluster was created without Bootstrap, so it now equals a new one.
		wipeAndStartAll(t, cluster)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.Connect(ctx, testclient.GetOptions(cluster, cluster.NewClient("east")))
		require.ErrorContains(t, err, "`kivo bootstrap`")
		cluster.Kill("west")
		require.ErrorContains(t, runBootstrap(t, cluster), `every initial node must be running: node "west-node-0"`)
		cluster.Start("west")
		requireNoVolume(t, cluster)

		require.NoError(t, runBootstrap(t, cluster))
		cluster.WaitUntilHealthy()
		writer := testclient.Connect(t, cluster, "east")
		require.NoError(t, writer.WriteFile(t.Context(), "file", []byte("content"), 0o644))
		require.NoError(t, runBootstrap(t, cluster))
		content, err := testclient.Connect(t, cluster, "west").ReadFile(t.Context(), "file")
		require.NoError(t, err)
		require.Equal(t, "content", string(content))

		wipeAndStartAll(t, cluster)
		require.ErrorIs(t, runBootstrap(t, cluster), membership.ErrAlreadyBootstrapped)
		requireNoVolume(t, cluster)
	})
}

func TestInitialMemberThatMissedBootstrapJoins(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		wipeAndStartAll(t, cluster)
		cluster.Node("europe-node-0").AllowBootstrap()
		cluster.WaitUntilHealthy()
	})
}
