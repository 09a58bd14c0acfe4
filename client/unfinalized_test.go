package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

func runBeforeFinalization(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{SupportedVersion: volume.ClusterVersion3}, test)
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

func TestFenceOfAPinBarsAReplacementOnlyForADeadClientAndUntilFinalization(t *testing.T) {
	runBeforeFinalization(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		east.save("file", nil)
		// pinFile leaves the file open, with a lease that has had a pin.
		pinFile := func(name string) *testClient {
			east.save(name, []byte(name))
			holder := connectClient(t, cluster, "west")
			pin, err := holder.Inodes().PinWriteLease(ctx, holder.open(name, os.O_RDWR).Handle().Inode(), func() {})
			require.NoError(t, err)
			pin.Release()
			return holder
		}
		pinFile("live")
		require.NoError(t, east.Rename(ctx, "live", "file"))
		require.NoError(t, pinFile("closed").Close(ctx))
		require.NoError(t, east.Rename(ctx, "closed", "file"))

		returning := pinFile("returned")
		pinFile("dead").host.Disconnect()
		cluster.Partition(returning.host.Name)
		time.Sleep(2 * volume.SessionTerm)
		cluster.Heal(returning.host.Name)
		waitUntil(t, "the next session has removed the fence", func() bool { return east.Rename(ctx, "returned", "file") == nil })
		require.NoError(t, east.Rename(ctx, "dead", "absent"))
		require.ErrorIs(t, east.Rename(ctx, "absent", "file"), syscall.EIO)

		cluster.SetSupportedVersion("all", volume.LatestClusterVersion)
		waitUntil(t, "the upgrade is finalized", func() bool {
			_, err := upgrade.Finalize(ctx, cluster.Admin().Endpoint)
			return err == nil
		})
		require.NoError(t, east.Rename(ctx, "absent", "file"))
		east.requireContent("file", []byte("dead"))
	})
}
