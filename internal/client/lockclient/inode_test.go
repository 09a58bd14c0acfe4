package lockclient_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

func TestMappingLockIsSharedByTheHandlesOfOneClient(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connect(t, cluster, "west"), connect(t, cluster, "europe")
		first, second := west.open(t, "file").Handle(), west.open(t, "file").Handle()
		for _, handle := range []*client.Handle{first, second, first} {
			require.NoError(t, handle.LockMapping(t.Context()))
		}
		remote := europe.openLocked(t, "file").Handle()
		for _, handle := range []*client.Handle{first, second} {
			err := remote.LockMapping(t.Context())
			require.ErrorIs(t, err, client.ErrMappedElsewhere)
			require.Equal(t, syscall.EBUSY, client.GetErrno(err))
			require.NoError(t, handle.ReleaseLocks(t.Context()))
		}
		require.NoError(t, remote.LockMapping(t.Context()))

		cluster.Partition(europe.host.Name)
		poll.Cluster.WaitUntil(t, "the mapping lock is granted", func() bool { return first.LockMapping(t.Context()) == nil })
		cluster.Heal("all")
		europe.waitForSecondSession(t)
		require.NoError(t, first.ReleaseLocks(t.Context()))
		require.Equal(t, syscall.EIO, client.GetErrno(remote.LockMapping(t.Context())))
		require.Equal(t, syscall.EIO, client.GetErrno(europe.open(t, "file").Handle().LockMapping(t.Context())))
		require.NoError(t, europe.WriteFile(t.Context(), "other", nil, 0o644))
	})
}

func TestCreatorThatWasCutOffMeetsTheLockOnItsFile(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		creator, holder := connect(t, cluster, "west"), connect(t, cluster, "europe")
		require.NoError(t, creator.WriteFile(t.Context(), "other", nil, 0o644))
		created := creator.open(t, "lock").Handle()
		cluster.Partition(creator.host.Name)
		require.Equal(t, created.Inode(), holder.openLocked(t, "lock").Handle().Inode())
		time.Sleep(2 * volume.SessionTerm)
		cluster.Heal("all")
		creator.waitForSecondSession(t)
		require.Equal(t, syscall.EAGAIN, client.GetErrno(created.SetLock(t.Context(), exclusiveLock, false)))
	})
}
