package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func (c *testClient) saveAnonymous(directory client.Inode, data []byte) *client.Handle {
	handle, _, err := c.Inodes().CreateAnonymous(c.t.Context(), directory, client.NewInode{Mode: 0o644})
	require.NoError(c.t, err)
	require.NoError(c.t, handle.WriteAt(c.t.Context(), data, 0))
	require.NoError(c.t, handle.Sync(c.t.Context()))
	return handle
}

func TestAnonymousFileIsCollectedUnlessItIsOpenOrLinked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, data := t.Context(), generateData("anonymous", 100_000)
		crashed, writer, reader := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
		require.NoError(t, reader.Mkdir(ctx, "site", 0o755))
		directory := reader.stat("site").Inode
		reader.save("site/local", []byte("old"))
		reader.save("moved", []byte("old"))
		require.NoError(t, reader.Rename(ctx, "moved", "site/moved"))

		abandoned := crashed.saveAnonymous(directory, data).Inode()
		cluster.Partition(crashed.host.Name)
		names := []string{"absent", "local", "moved"}
		var handles []*client.Handle
		for range names {
			handles = append(handles, writer.saveAnonymous(directory, data))
		}
		time.Sleep(time.Minute)
		require.Equal(t, []string{"local", "moved"}, reader.listNames("site"))
		_, err := reader.Inodes().GetAttributes(ctx, abandoned)
		require.ErrorIs(t, err, syscall.ESTALE)

		require.ErrorIs(t, writer.Inodes().LinkAnonymous(ctx, handles[0], client.RootInode, "site"), syscall.EISDIR)
		for index, name := range names {
			require.NoError(t, writer.Inodes().LinkAnonymous(ctx, handles[index], directory, name))
			reader.requireContent("site/"+name, data)
		}
		require.NoError(t, reader.Remove(ctx, "site/absent"))
		require.ErrorIs(t, writer.Inodes().LinkAnonymous(ctx, handles[0], directory, "absent"), syscall.ENOENT)
		for _, handle := range handles {
			handle.Release()
		}
		time.Sleep(30 * time.Second)
		reader.requireContent("site/local", data)
		reader.requireContent("site/moved", data)
		report, err := fsck.CheckCluster(ctx, cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Zero(t, report.OrphanCount)
	})
}
