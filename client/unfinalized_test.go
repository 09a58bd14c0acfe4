package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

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

// A shard of version 4 stores no reservation, so other files can take the quota of an emptied one. A refusal would then destroy saved bytes.
func TestOverwriteBeforeFinalizationExceedsQuotaOnlyByPreviousSize(t *testing.T) {
	runBeforeFinalization(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 4 * mebibyte
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})))
		require.NoError(t, blog.WriteFile(ctx, "dump", make([]byte, limit), 0o666))
		file, err := blog.OpenFile(ctx, "dump", os.O_WRONLY|os.O_TRUNC, 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		time.Sleep(settlingDuration)
		require.NoError(t, admin.WriteFile(ctx, "blog/rival", make([]byte, limit), 0o666))
		time.Sleep(time.Minute)
		require.EqualValues(t, limit, fillFile(t, file))
		require.NoError(t, file.Close())
		requireUsedSize(t, admin, 2*limit)
	})
}
