package client_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestCreateCommitsBeforeItReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		east.save("saved", nil)
		handle := createAfterLookup(t, west, "file", 0)
		require.Equal(t, handle.Inode(), east.stat("file").Inode)
		require.ErrorIs(t, east.Link(t.Context(), "saved", "file"), syscall.EEXIST)
	})
}

func TestLosingCreateChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		remote := makeDirectoryInOtherShard(t, east) + "/source"
		east.save("file", []byte("unchanged"))
		east.save(remote, []byte("unchanged"))
		require.NoError(t, east.Link(ctx, remote, "hard-link"))
		require.NoError(t, east.Symlink(ctx, "file", "symlink"))
		for _, name := range []string{"file", "hard-link", "symlink"} {
			_, _, err := west.Inodes().Create(ctx, client.RootInode, name, os.O_RDWR|os.O_TRUNC, client.NewInode{})
			require.ErrorIs(t, err, syscall.EEXIST, name)
			west.requireContent(name, []byte("unchanged"))
		}
	})
}
