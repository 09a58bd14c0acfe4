package client_test

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestFileSystemPassesStandardChecks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, ctx := connectClient(t, cluster, "west"), t.Context()
		require.NoError(t, west.MkdirAll(ctx, "a/b/empty", 0o755))
		west.save("a/b/chunked", generateData("chunked", 5000))
		west.save("a/inline", []byte("inline"))
		require.NoError(t, west.Symlink(ctx, "a/inline", "symlink"))
		require.NoError(t, fstest.TestFS(connectClient(t, cluster, "east").FS(ctx), "a/b/empty", "a/b/chunked", "a/inline", "symlink"))
	})
}

func TestPathResolution(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		require.NoError(t, east.MkdirAll(ctx, "a/b", 0o755))
		east.save("a/\xff\n", []byte("data"))
		for name, target := range map[string]string{"deep": "a/b", "a/b/absolute": "/a/\xff\n", "loop": "loop", "dangling": "a/created"} {
			require.NoError(t, east.Symlink(ctx, target, name))
		}
		for _, name := range []string{"/a//./\xff\n", "deep/../\xff\n", "../../deep/absolute"} {
			east.requireContent(name, []byte("data"))
		}
		for name, expected := range map[string]syscall.Errno{
			"": syscall.ENOENT, "absent/file": syscall.ENOENT, "dangling": syscall.ENOENT, "loop": syscall.ELOOP, "loop/file": syscall.ELOOP,
			"a/\xff\n/": syscall.ENOTDIR, "a/\xff\n/file": syscall.ENOTDIR, "a": syscall.EISDIR, "nul\x00": syscall.EINVAL,
			strings.Repeat("n", 256): syscall.ENAMETOOLONG, strings.Repeat("a/", 2048): syscall.ENAMETOOLONG,
		} {
			_, err := east.ReadFile(ctx, name)
			var pathError *fs.PathError
			require.ErrorAs(t, err, &pathError, name)
			require.Equal(t, expected, pathError.Err, name)
		}

		_, err := east.OpenFile(ctx, "dangling", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		require.ErrorIs(t, err, fs.ErrExist)
		east.save("dangling", []byte("through the link"))
		east.requireContent("a/created", []byte("through the link"))
		require.ErrorIs(t, east.MkdirAll(ctx, "a/created/child", 0o755), syscall.ENOTDIR)
		require.ErrorIs(t, east.RemoveAll(ctx, "/"), syscall.EINVAL)

		require.NoError(t, east.RemoveAll(ctx, "deep"))
		require.Equal(t, []string{"absolute"}, east.listNames("a/b"))
		require.NoError(t, east.RemoveAll(ctx, "a"))
		require.NoError(t, east.RemoveAll(ctx, "a/absent"))
		require.Equal(t, []string{"dangling", "loop"}, east.listNames("/"))
	})
}

func TestListingOfManyPagesIsStable(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		var expected []string
		var savers errgroup.Group
		for index := range 900 {
			name := fmt.Sprintf("%04d", index)
			expected = append(expected, name)
			savers.Go(func() error { return east.WriteFile(ctx, name, nil, 0o644) })
		}
		require.NoError(t, savers.Wait())

		listing := west.Inodes().OpenDirectory(client.RootInode)
		var actual []string
		for {
			entries, err := listing.Read(ctx, uint64(len(actual)), true)
			require.NoError(t, err)
			if len(entries) == 0 {
				break
			}
			if len(actual) == 0 {
				require.Less(t, len(entries), len(expected))
				require.NoError(t, east.Remove(ctx, "0000"))
			}
			for _, entry := range entries[:min(len(entries), 100)] {
				actual = append(actual, entry.Name)
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, expected[1:], west.listNames("."))
		entries, err := listing.Read(ctx, 5, false)
		require.NoError(t, err)
		require.Equal(t, "0006", entries[0].Name)
	})
}

func TestConnectRejectsBadOptions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		host := cluster.NewClient("east")
		for expected, options := range map[string]client.Options{
			"cache size 5":         {ConfigPath: host.ConfigPath, CacheSize: 5},
			"write buffer size -1": {ConfigPath: host.ConfigPath, WriteBufferSize: -1},
			"mars":                 {ConfigPath: host.ConfigPath, Region: "mars"},
			"absent.yaml":          {ConfigPath: host.ConfigPath + ".absent.yaml"},
		} {
			options.Dial = host.Dial
			_, err := client.Connect(t.Context(), options)
			require.ErrorContains(t, err, expected)
		}
	})
}
