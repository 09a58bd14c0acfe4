package client_test

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestAliasLastsWhileAnyHandleWasOpenedWithIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		creator := createAfterLookup(t, west, "file", 0)
		alias := creator.Inode()
		east.save("file", []byte("existing"))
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

// requireLostCreate checks that err is EIO, which close and fsync may return, with the errno that open would have returned.
func requireLostCreate(t *testing.T, err error, cause syscall.Errno) {
	t.Helper()
	require.Equal(t, syscall.EIO, client.GetErrno(err), err)
	require.ErrorIs(t, err, cause)
}

func TestCreateThatLosesToSymlinkWritesItsTarget(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("existing", nil)
		require.NoError(t, east.Symlink(ctx, "chained-target", "intermediate"))
		for link, target := range map[string]string{"existing": "existing", "dangling": "dangling", "intermediate": "chained-target"} {
			name, data := "link-to-"+link, generateData(link, 100_000)
			require.NoError(t, east.Symlink(ctx, link, name))
			handle := createAfterLookup(t, west, name, 0)
			require.NoError(t, handle.WriteAt(ctx, data, 0))
			require.NoError(t, handle.Sync(ctx))
			require.NoError(t, handle.Append(ctx, []byte("end")))
			require.NoError(t, handle.Flush(ctx))
			east.requireContent(target, append(data, "end"...))
			actual, err := west.Readlink(ctx, name)
			require.NoError(t, err)
			require.Equal(t, link, actual)
		}
	})
}

func TestCreateThatCannotBeBoundFailsAndChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const owner, otherUser = 1000, 1001
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("target", []byte("unchanged"))
		east.save("private", nil)
		require.NoError(t, east.Chmod(ctx, "target", 0o666))
		require.NoError(t, east.Chown(ctx, "private", owner, owner))

		for _, test := range []struct {
			name, linkTarget string
			flags            int
			directoryMode    os.FileMode
			expected         syscall.Errno
		}{
			{name: "fifo", directoryMode: 0o777, expected: syscall.ENXIO},
			{name: "directory", directoryMode: 0o777, expected: syscall.EISDIR},
			{name: "absolute", linkTarget: "/target", directoryMode: 0o777, expected: syscall.EXDEV},
			{name: "loop", linkTarget: "loop", directoryMode: 0o777, expected: syscall.ELOOP},
			{name: "no-follow", linkTarget: "target", flags: syscall.O_NOFOLLOW, directoryMode: 0o777, expected: syscall.ELOOP},
			{name: "unwritable", linkTarget: "private", directoryMode: 0o777, expected: syscall.EACCES},
			{name: "sticky", linkTarget: "target", directoryMode: os.ModeSticky | 0o777, expected: syscall.EACCES},
		} {
			require.NoError(t, east.Chmod(ctx, "/", test.directoryMode))
			creator := connectClient(t, cluster, "west")
			create := func() (*client.Handle, error) {
				handle, _, err := creator.Inodes().CreateOrBind(ctx, client.RootInode, test.name, os.O_RDWR|test.flags, client.NewInode{UID: otherUser, GID: otherUser})
				return handle, err
			}
			handle, err := create()
			require.NoError(t, err)
			require.NoError(t, handle.WriteAt(ctx, []byte("lost"), 0))
			var winner client.Entry
			switch test.name {
			case "fifo":
				winner, err = east.Inodes().MakeNode(ctx, client.RootInode, test.name, client.NewInode{Mode: syscall.S_IFIFO | 0o666})
			case "directory":
				winner, err = east.Inodes().MakeDirectory(ctx, client.RootInode, test.name, client.NewInode{Mode: 0o755})
			default:
				winner, err = east.Inodes().Symlink(ctx, client.RootInode, test.name, test.linkTarget, client.NewInode{UID: owner})
			}
			require.NoError(t, err)
			requireLostCreate(t, handle.Sync(ctx), test.expected)
			requireLostCreate(t, handle.WriteAt(ctx, []byte("lost"), 0), test.expected)
			requireLostCreate(t, handle.Flush(ctx), test.expected)
			handle.Release()
			// A create that is known to meet the name fails by itself.
			_, err = create()
			require.ErrorIs(t, err, test.expected)
			found, err := creator.Inodes().Lookup(ctx, client.RootInode, test.name)
			require.NoError(t, err)
			require.Equal(t, winner.Inode, found.Inode, test.name)
		}
		west.requireContent("target", []byte("unchanged"))
		west.requireContent("private", nil)
	})
}

// The failure of a chained commit is answered at once, whereas that of its create waits until the winner is released.
func TestCreateIsRelocatedIfChainedCommitIsAnsweredFirst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		slow := connectClient(t, cluster, "east", funcObserver{invalidate: func(client.Invalidation) { time.Sleep(time.Second) }}.install)
		west.stat("/")
		slow.waitUntilWarm(func() { slow.requireAbsent("link") })
		var calls sync.WaitGroup
		handle := createAfterLookup(t, west, "link", 0)
		calls.Go(func() { assert.NoError(t, east.Symlink(ctx, "target", "link")) })
		for offset, data := range []byte("abc") {
			require.NoError(t, handle.WriteAt(ctx, []byte{data}, int64(offset)))
			calls.Go(func() { assert.NoError(t, handle.Sync(ctx)) })
			time.Sleep(2 * westRoundTrip)
		}
		calls.Wait()
		east.requireContent("target", []byte("abc"))
	})
}

func TestLookupOfABufferedCreateSeesAnotherClientsSave(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("log", []byte("saved"))
		handle := createAfterLookup(t, west, "log", 0)
		entry, err := west.Inodes().Lookup(ctx, client.RootInode, "log")
		require.NoError(t, err)
		require.EqualValues(t, len("saved"), entry.Size)
		west.requireContent("log", []byte("saved"))
		require.NoError(t, handle.Flush(ctx))
	})
}
