package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testcluster"
)

func TestAttributeChangeByPathIsDurableDespiteBufferedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		west.save("log", nil)
		file := west.open("log", os.O_WRONLY)
		writeAll(t, file, []byte("buffered"))
		require.NoError(t, west.Chmod(ctx, "log", 0o600))
		require.EqualValues(t, 0o600, east.stat("log").Mode&0o777)

		writeAll(t, file, []byte("buffered"))
		require.NoError(t, west.Truncate(ctx, "log", 3))
		east.requireContent("log", []byte("buf"))

		modifyTime := time.Unix(1_000_000_000, 0)
		writeAll(t, file, []byte("buffered"))
		require.NoError(t, west.Chtimes(ctx, "log", modifyTime, modifyTime))
		require.NoError(t, west.Chown(ctx, "log", 7, 8))
		require.NoError(t, file.Close())
		attributes := east.stat("log")
		require.Equal(t, modifyTime, attributes.ModifyTime)
		require.Equal(t, []uint32{0o600, 7, 8}, []uint32{attributes.Mode & 0o777, attributes.UID, attributes.GID})
	})
}

func TestPermissionsOfBusyDirectoryStayLeasedUntilTheyChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, reader, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "east"), t.Context()
		require.NoError(t, writer.Mkdir(ctx, "directory", 0o755))
		writer.save("directory/first", nil)
		writer.save("directory/second", nil)
		directory := reader.stat("directory").Inode
		time.Sleep(time.Second)
		writer.save("directory/third", nil)

		attributes, isLeased := reader.Inodes().GetLeasedPermissions(directory)
		require.True(t, isLeased)
		require.EqualValues(t, 0o755, attributes.Mode&0o777)
		require.Zero(t, attributes.ValidUntil)
		require.NoError(t, writer.Chmod(ctx, "directory", 0o700))
		_, isLeased = reader.Inodes().GetLeasedPermissions(directory)
		require.False(t, isLeased)
	})
}
