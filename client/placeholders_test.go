package client_test

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

// requirePlaceholder requires that name is listed, and that each other use fails with EIO, also when it is repeated.
func (c *testClient) requirePlaceholder(name string) {
	c.t.Helper()
	ctx, parent := c.t.Context(), path.Dir(name)
	c.save("whole", []byte("whole"))
	for range 2 {
		require.Contains(c.t, c.listNames(parent), path.Base(name))
		entry, err := c.Inodes().LookupName(ctx, c.stat(parent).Inode, path.Base(name))
		require.NoError(c.t, err)
		for call, err := range map[string]error{
			"getattr":      getError(c.Inodes().GetAttributes(ctx, entry.Inode)),
			"readlink":     getError(c.Inodes().ReadLink(ctx, entry.Inode)),
			"lstat":        getError(c.Lstat(ctx, name)),
			"walk":         getError(c.Lstat(ctx, name+"/child")),
			"describe":     getError(c.Inodes().DescribeEntries(ctx, c.stat(parent).Inode, []string{path.Base(name)})),
			"save":         c.WriteFile(ctx, name, nil, 0o644),
			"mkdir":        c.Mkdir(ctx, name, 0o755),
			"link":         c.Link(ctx, "whole", name),
			"rename":       c.Rename(ctx, name, "published"),
			"noreplace":    c.RenameWithFlags(ctx, "whole", name, client.RenameNoReplace),
			"exchange":     c.RenameWithFlags(ctx, "whole", name, client.RenameExchange),
			"move parent":  c.Rename(ctx, parent, "published"),
			"move the top": c.Rename(ctx, strings.Split(name, "/")[0], "published"),
		} {
			require.Equal(c.t, syscall.EIO, client.GetErrno(err), "%s of %s", call, name)
		}
		_, _, err = c.Inodes().Create(ctx, c.stat(parent).Inode, path.Base(name), os.O_WRONLY|os.O_EXCL, client.NewInode{})
		require.Equal(c.t, syscall.EIO, client.GetErrno(err))
		require.ErrorIs(c.t, c.Remove(ctx, parent), syscall.ENOTEMPTY)
		require.NoError(c.t, c.MkdirAll(ctx, "empty", 0o755))
		require.ErrorIs(c.t, c.Rename(ctx, "empty", parent), syscall.ENOTEMPTY)
	}
}

func getError[T any](_ T, err error) error { return err }

// inheritLate returns a client that takes over the lost creates of names when the tombstones have ended. It calls meanwhile before that.
func inheritLate(cluster *testcluster.Cluster, europe *testClient, directory client.Inode, meanwhile func(), names ...string) *testClient {
	t, states := europe.t, map[client.Inode]client.InheritedState{}
	cluster.Partition("europe")
	for _, file := range europe.createWithData(directory, names...) {
		states[file.Inode()] = file.GetInheritedState()
	}
	time.Sleep(2 * volume.SessionTerm)
	require.Error(t, europe.Close(t.Context()))
	cluster.Heal("europe")
	time.Sleep(time.Minute)
	meanwhile()
	successor := connectClient(t, cluster, "europe")
	for inode, state := range states {
		successor.Inodes().InheritFile(inode, state)
	}
	return successor
}

func TestCreateThatMayHaveBeenUnlinkedLeavesAPlaceholder(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east, names := t.Context(), connectClient(t, cluster, "east"), []string{"replaced", "saved-elsewhere", "unlinked"}
		successor := inheritLate(cluster, europe, directory, func() {
			east.save("directory/unlinked", nil)
			require.NoError(t, east.Remove(ctx, "directory/unlinked"))
			// The tombstones of this expiry lack that removal.
			cluster.Partition("west")
			time.Sleep(2 * volume.LeaseTerm)
			cluster.Heal("west")
		}, names...)
		for _, name := range names {
			successor.requirePlaceholder("directory/" + name)
		}
		require.Equal(t, []string{"earlier"}, east.listNames("directory"))

		require.NoError(t, successor.Rename(ctx, "whole", "directory/replaced"))
		east.save("directory/saved-elsewhere", []byte("east"))
		successor.requireContent("directory/saved-elsewhere", []byte("east"))
		successor.requireUnpublishable("directory/saved-elsewhere")
		successor.save("directory/saved-elsewhere", []byte("whole"))
		require.NoError(t, successor.Remove(ctx, "directory/unlinked"))
		successor.requireAbsent("directory/unlinked")
		successor.appendSecondPart("directory/unlinked")
		for _, name := range names {
			require.NoError(t, successor.Rename(ctx, "directory/"+name, "published"), name)
		}
		require.NoError(t, successor.Rename(ctx, "directory", "moved"))
	})
}

func TestPlaceholdersAreListedOnceAcrossPages(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east, hidden := t.Context(), connectClient(t, cluster, "east"), []string{"0000", "1024", "1026", "1500"}
		var expected []string
		var files []client.NewFile
		for index := range 1501 {
			if expected = append(expected, fmt.Sprintf("%04d", index)); !slices.Contains(hidden, expected[index]) {
				files = append(files, client.NewFile{Name: expected[index]})
			}
		}
		successor := inheritLate(cluster, europe, directory, func() {
			require.NoError(t, east.Remove(ctx, "directory/earlier"))
			east.Inodes().CreateFiles(ctx, directory, files)
		}, hidden...)
		require.Equal(t, expected, successor.listNames("directory"))
		require.NoError(t, successor.RemoveAll(ctx, "directory"))
		require.Empty(t, successor.listNames("/"))
	})
}

func TestPlaceholderFollowsThePathOfARemovedDirectory(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, _ client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		require.NoError(t, europe.Mkdir(ctx, "directory/old", 0o755))
		directory := europe.makeOwnedDirectory("directory/old/b")
		require.NoError(t, europe.Rename(ctx, "directory/old", "directory/a"))
		endSessionDuringCreates(cluster, europe, directory, func() { require.NoError(t, east.RemoveAll(ctx, "directory/a")) }, "file", "second")
		europe.requirePlaceholder("directory/a")
		east.requireAbsent("directory/a")
		for _, err := range []error{
			getError(europe.Inodes().LookupName(ctx, directory, "file")), getError(europe.Inodes().OpenDirectory(directory).Read(ctx, 0, false)),
		} {
			require.Contains(t, []syscall.Errno{syscall.EIO, syscall.ESTALE}, client.GetErrno(err), "in the removed directory")
		}

		require.NoError(t, europe.Mkdir(ctx, "unrelated", 0o755))
		europe.appendSecondPart("unrelated/file")
		require.NoError(t, europe.Rename(ctx, "unrelated/file", "unrelated/a"))
		require.NoError(t, europe.Rename(ctx, "unrelated", "a"))

		require.NoError(t, east.Mkdir(ctx, "directory/a", 0o755))
		europe.requirePlaceholder("directory/a/b")
		require.NoError(t, east.Mkdir(ctx, "directory/a/b", 0o755))
		east.appendSecondPart("directory/a/b/second")
		europe.requirePlaceholder("directory/a/b/file")
		europe.requireUnpublishable("directory/a/b/second")

		require.NoError(t, east.Rename(ctx, "directory/a", "directory/c"))
		europe.requirePlaceholder("directory/c/b/file")
		europe.requireAbsent("directory/a")
		require.NoError(t, east.RemoveAll(ctx, "directory/c"))
		require.NoError(t, east.Symlink(ctx, "/a", "directory/c"))
		europe.requirePlaceholder("directory/c")
		require.NoError(t, europe.Remove(ctx, "directory/c"))
		europe.requireAbsent("directory/c")
		east.requireAbsent("directory/c")
	})
}

func TestPlaceholderMovesWithADirectoryThatOnlyAListingHasFound(t *testing.T) {
	for _, replaced := range []string{"directory/a", "directory/a/b"} {
		t.Run(path.Base(replaced), func(t *testing.T) {
			runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, top client.Inode) {
				ctx, east := t.Context(), connectClient(t, cluster, "east")
				require.NoError(t, europe.Mkdir(ctx, "directory/a", 0o755))
				europe.Inodes().AddRoot(top)
				endSessionDuringCreates(cluster, europe, europe.makeOwnedDirectory("directory/a/b"), func() {
					require.NoError(t, east.RemoveAll(ctx, "directory/a"))
				}, "file")
				require.Equal(t, []string{"a", "earlier"}, europe.listNames("directory"))
				require.NoError(t, east.MkdirAll(ctx, replaced, 0o755))
				_, err := europe.Inodes().OpenDirectory(top).Read(ctx, 0, false)
				require.NoError(t, err)
				require.NoError(t, east.Rename(ctx, "directory/a", "directory/c"))
				europe.requirePlaceholder(map[string]string{"directory/a": "directory/c/b", "directory/a/b": "directory/c/b/file"}[replaced])
				europe.requireAbsent("directory/a")
			})
		})
	}
}

func TestFileThatReplacesTheDirectoryOfALostCreateEndsIt(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		endSessionDuringCreates(cluster, europe, directory, func() { require.NoError(t, east.RemoveAll(ctx, "directory")) }, "file")
		east.save("directory", []byte("saved"))
		europe.requireContent("directory", []byte("saved"))
		require.NoError(t, europe.Remove(ctx, "directory"))
		europe.requireAbsent("directory")
		east.requireAbsent("directory")
	})
}

func TestPlaceholdersDelayNoUnrelatedCall(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, _ client.Inode) {
		ctx, east, names := t.Context(), connectClient(t, cluster, "east"), make([]string, 50)
		for index := range names {
			names[index] = fmt.Sprint(index)
		}
		endSessionDuringCreates(cluster, europe, europe.makeOwnedDirectory("directory/spool"), func() {
			require.NoError(t, east.RemoveAll(ctx, "directory/spool"))
		}, names...)
		require.NoError(t, europe.Mkdir(ctx, "unrelated", 0o755))
		// The removed directory is collected meanwhile.
		time.Sleep(2 * time.Minute)
		require.Less(t, countTrips(europeRoundTrip, func() {
			require.NoError(t, europe.Rename(ctx, "unrelated", "moved"))
			require.NoError(t, europe.Remove(ctx, "moved"))
			europe.listNames("/")
		}), 15)
	})
}

func TestEmptyFileInARecreatedDirectoryIsWithheldFromReaders(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		endSessionDuringCreates(cluster, europe, directory, func() { require.NoError(t, east.RemoveAll(ctx, "directory")) }, "file")
		// The removed directory is collected meanwhile.
		time.Sleep(2 * time.Minute)
		require.NoError(t, europe.Mkdir(ctx, "unrelated", 0o755))
		require.NoError(t, europe.Rename(ctx, "unrelated", "moved"))
		require.NoError(t, east.Mkdir(ctx, "directory", 0o755))
		east.save("directory/file", nil)
		require.Equal(t, syscall.EIO, client.GetErrno(europe.Inodes().CheckFirstSave(ctx, europe.stat("directory/file").Inode)))
	})
}

func TestAbsentNameIsNotLeasedWhileItMayGetAPlaceholder(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, _ *testcluster.Cluster, europe *testClient, directory client.Inode) {
		other := europe.makeOwnedDirectory("other")
		// No name of a busy directory is leased.
		time.Sleep(time.Minute)
		europe.save("directory/earlier", nil)
		isLeased := func(name string) bool {
			entry, err := europe.Inodes().LookupName(t.Context(), other, name)
			require.ErrorIs(t, err, syscall.ENOENT)
			return !entry.NameValidUntil.IsZero()
		}
		// A name that is looked up often gets a lease of its own.
		for _, name := range slices.Repeat([]string{"directory", "file", "unrelated"}, 3) {
			isLeased(name)
			time.Sleep(100 * time.Millisecond)
		}
		file := europe.createBuffered(directory, "file")
		require.Equal(t, []bool{false, false, true}, []bool{isLeased("directory"), isLeased("file"), isLeased("unrelated")})
		require.NoError(t, file.Flush(t.Context()))
		require.Equal(t, []bool{true, true}, []bool{isLeased("directory"), isLeased("file")})
	})
}

func TestPlaceholderOfATenantCanBeUnlinked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		require.NoError(t, admin.Mkdir(ctx, "blog", 0o777))
		created, err := admin.CreateTenant(ctx, "blog", "blog", client.Quota{})
		require.NoError(t, err)
		host := cluster.NewClientWithIdentity("europe", pki.Identity{Role: pki.RoleClient, Name: "blog", Tenant: volume.TenantID(created.ID)})
		tenant := &testClient{t: t, Client: testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))}
		// A region owns its subtrees only after its failback.
		time.Sleep(8 * time.Second)
		require.NoError(t, tenant.Mkdir(ctx, "site", 0o755))
		directory := tenant.makeOwnedDirectory("site/spool")
		// Europe has made all changes of the subtree, and takes it over.
		for range 100 {
			tenant.save("site/spool/earlier", []byte("earlier"))
		}
		endSessionDuringCreates(cluster, tenant, directory, func() { require.NoError(t, admin.RemoveAll(ctx, "blog/site/spool")) }, "file")
		tenant.requirePlaceholder("site/spool")
		time.Sleep(2 * time.Minute)
		tenant.requirePlaceholder("site/spool")
		require.NoError(t, tenant.RemoveAll(ctx, "site"))
	})
}

func TestCreateWaitsForItsCommitUnlessItsPathIsKnown(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		isUncommitted := func(creator *testClient, directory client.Inode, name string) bool {
			return creator.createInode(directory, name, os.O_WRONLY).GetInheritedState().CreatedName.Directory != 0
		}
		other := connectClient(t, cluster, "europe")
		require.False(t, isUncommitted(other, directory, "unknown"))
		other.Inodes().AddRoot(directory)
		require.True(t, isUncommitted(other, directory, "root"))

		name := "directory"
		for depth := range 4 {
			name += "/" + strings.Repeat("x", volume.MaxNameSize)
			require.Equal(t, depth < 3, isUncommitted(europe, europe.makeOwnedDirectory(name), "file"), "depth %d", depth)
		}
	})
}
