package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestDeprecatedLeaseQueries(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe"), t.Context()
		require.False(t, europe.Inodes().IsNameLeased(client.RootInode, "directory"))
		require.NoError(t, east.Mkdir(ctx, "directory", 0o750))
		directory := europe.stat("directory").Inode
		waitUntil(t, "the name is leased", func() bool {
			europe.stat("directory")
			return europe.Inodes().IsNameLeased(client.RootInode, "directory")
		})

		var attributes client.Attributes
		waitUntil(t, "only the permissions of the directory are leased", func() (isLeased bool) {
			east.save("directory/file", nil)
			require.NoError(t, east.Remove(ctx, "directory/file"))
			europe.stat("directory")
			attributes, isLeased = europe.Inodes().GetLeasedPermissions(directory)
			return isLeased
		})
		require.EqualValues(t, 0o750, attributes.Mode&0o777)
		require.Zero(t, attributes.ValidUntil)

		require.NoError(t, east.Chmod(ctx, "directory", 0o700))
		if attributes, isLeased := europe.Inodes().GetLeasedPermissions(directory); isLeased {
			require.EqualValues(t, 0o700, attributes.Mode&0o777)
		}
	})
}

func TestHoldsLocksReportsTheLocksOfItsHandle(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		east.save("file", nil)
		openHandle := func() *client.Handle {
			handle, _, err := east.Inodes().Open(ctx, east.stat("file").Inode, syscall.O_RDWR)
			require.NoError(t, err)
			return handle
		}
		holder, other := openHandle(), openHandle()
		defer holder.Release()
		defer other.Release()
		for _, kind := range []client.LockKind{client.LockKindFlock, client.LockKindRecord} {
			for _, mode := range []client.LockMode{client.LockModeExclusive, client.LockModeUnlock} {
				require.NoError(t, holder.SetLock(ctx, client.Lock{Kind: kind, Owner: 1, Mode: mode, End: client.LockToEnd}, true))
				require.Equal(t, mode == client.LockModeExclusive, holder.HoldsLocks())
				require.False(t, other.HoldsLocks())
			}
		}
	})
}
