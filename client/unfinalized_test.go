package client_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

func runBeforeFinalization(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{SupportedVersion: volume.PreviousClusterVersion}, test)
}

func TestLossIsMarkedBeforeFinalization(t *testing.T) {
	runBeforeFinalization(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		east.save("file", []byte("old"))
		file := west.open("temporary", os.O_WRONLY|os.O_CREATE)
		west.loseWrite(cluster, file)
		require.ErrorIs(t, file.Close(), syscall.EIO)
		west.requireNoNewName()
		east.requireNoNewName()
		require.ErrorIs(t, west.Inodes().CheckFirstSave(t.Context(), file.Handle().Inode()), syscall.EIO)
		east.save("temporary", []byte("rewritten"))
		require.NoError(t, west.Inodes().CheckFirstSave(t.Context(), file.Handle().Inode()))
		require.NoError(t, west.Rename(t.Context(), "temporary", "file"))
	})
}

func TestClusterOfVersion3IsRefused(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{SupportedVersion: volume.ClusterVersion3}, func(t *testing.T, cluster *testcluster.Cluster) {
		_, err := client.Connect(t.Context(), testclient.GetOptions(cluster, cluster.NewClient("east")))
		require.ErrorContains(t, err, "run `kivo upgrade finalize`")
	})
}
