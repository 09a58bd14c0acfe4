package client_test

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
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

func TestChmodToTheCurrentModeClearsTheSetGroupIDBitOfAnotherGroup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, ctx, mode := connectClient(t, cluster, "west"), t.Context(), 0o755|fs.ModeSetgid
		require.NoError(t, west.Mkdir(ctx, "directory", 0o755))
		require.NoError(t, west.Chown(ctx, "directory", 7, 8))
		require.NoError(t, west.Chmod(ctx, "directory", mode))
		west.waitUntilWarm(func() { west.stat("directory") })
		require.NoError(t, west.Chmod(client.WithCaller(ctx, client.Caller{UID: 7}), "directory", mode))
		require.EqualValues(t, 0o755, west.stat("directory").Mode&0o7777)
	})
}

func TestBusyDirectoryHasCurrentTimesAndLeasedPermissions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, ctx := connectClient(t, cluster, "east"), t.Context()
		require.NoError(t, writer.Mkdir(ctx, "directory", 0o755))
		for _, region := range []string{"east", "west", "europe"} {
			reader := connectClient(t, cluster, region)
			previous := reader.stat("directory")
			for index := range 5 {
				writer.save(fmt.Sprint("directory/file-", region, index), nil)
				saved := reader.stat("directory")
				require.True(t, saved.ModifyTime.After(previous.ModifyTime) && saved.ChangeTime.After(previous.ChangeTime), region)
				require.NoError(t, writer.Mkdir(ctx, fmt.Sprint("directory/", region, index), 0o755))
				previous = reader.stat("directory")
				require.Equal(t, saved.LinkCount+1, previous.LinkCount, region)
			}

			writer.save("directory/last-"+region, nil)
			getMode := func() uint32 {
				attributes, err := reader.Inodes().GetPermissions(ctx, previous.Inode)
				require.NoError(t, err)
				return attributes.Mode & 0o777
			}
			require.Zero(t, reader.countRequests(func() { getMode() }), region)
			require.NoError(t, writer.Chmod(ctx, "directory", fs.FileMode(previous.Mode&0o777^0o5)))
			require.Equal(t, previous.Mode&0o777^0o5, getMode(), region)

			waitUntil(t, "stat of the quiet directory needs no request", func() bool {
				return reader.countRequests(func() { reader.stat("directory") }) == 0
			})
		}
	})
}

func TestCreateHidesNoLaterChangeOfItsDirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		file := west.open("buffered", os.O_CREATE|os.O_WRONLY)
		before := west.stat(".")
		east.save("saved", nil)
		require.True(t, west.stat(".").ModifyTime.After(before.ModifyTime))
		require.NoError(t, file.Close())
	})
}
