package client_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testcluster"
)

func TestAliasLastsWhileAnyHandleWasOpenedWithIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("file", []byte("existing"))
		creator := createAfterLookup(t, west, "file", 0)
		alias := creator.Inode()
		require.NoError(t, creator.Sync(ctx))
		opener, _, err := west.Inodes().Open(ctx, alias, os.O_RDWR)
		require.NoError(t, err)
		creator.Release()

		attributes, err := west.Inodes().SetAttributes(ctx, alias, client.AttributeChange{Size: new(uint64(5))})
		require.NoError(t, err)
		require.Equal(t, east.stat("file").Inode, attributes.Inode)
		east.requireContent("file", []byte("exist"))

		opener.Release()
		_, err = west.Inodes().GetAttributes(ctx, alias)
		require.ErrorIs(t, err, syscall.ESTALE)
	})
}

func TestCreateThatLosesToOtherFileTypeFailsAndChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("target", []byte("unchanged"))
		require.NoError(t, east.Symlink(ctx, "target", "link"))
		require.NoError(t, east.Mkdir(ctx, "directory", 0o755))
		_, err := east.Inodes().MakeNode(ctx, client.RootInode, "fifo", client.NewInode{Mode: syscall.S_IFIFO | 0o666})
		require.NoError(t, err)

		for name, expected := range map[string]syscall.Errno{"link": syscall.EEXIST, "fifo": syscall.EEXIST, "directory": syscall.EISDIR} {
			winner, err := east.Inodes().Lookup(ctx, client.RootInode, name)
			require.NoError(t, err)
			handle := createAfterLookup(t, west, name, 0)
			require.NoError(t, handle.WriteAt(ctx, []byte("lost"), 0))
			require.ErrorIs(t, handle.Sync(ctx), expected, name)
			require.ErrorIs(t, handle.WriteAt(ctx, []byte("lost"), 0), expected, name)
			require.ErrorIs(t, handle.Flush(ctx), expected, name)
			found, err := west.Inodes().Lookup(ctx, client.RootInode, name)
			require.NoError(t, err)
			require.Equal(t, winner.Inode, found.Inode, name)
		}
		east.requireContent("target", []byte("unchanged"))
	})
}
