package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

// startProcessIn returns the link in /proc to the working directory of a new process. Like getcwd, reading it sends no request.
func startProcessIn(t *testing.T, directory string) (link string) {
	command := exec.Command("sleep", "600")
	command.Dir = directory
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return fmt.Sprintf("/proc/%d/cwd", command.Process.Pid)
}

func waitUntilLinkHasTarget(t *testing.T, link, expected string) {
	t.Helper()
	waitUntil(t, link+" leads to "+expected, func() bool {
		actual, err := os.Readlink(link)
		return err == nil && actual == expected
	})
}

// makeDirectories creates paths in the east, so that the western kernel knows none of them.
func (cluster *testCluster) makeDirectories(t *testing.T, paths ...string) {
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Join(cluster.east, path), 0o755))
	}
}

func (cluster *testCluster) renameInEast(t *testing.T, source, target string) {
	require.NoError(t, unix.Rename(filepath.Join(cluster.east, source), filepath.Join(cluster.east, target)))
}

func TestDirectoriesInUseFollowRenames(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "swap", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "current", "next")
			current, next := startProcessIn(t, cluster.west+"/current"), startProcessIn(t, cluster.west+"/next")
			cluster.renameInEast(t, "current", "previous")
			cluster.renameInEast(t, "next", "current")
			waitUntilLinkHasTarget(t, current, cluster.west+"/previous")
			waitUntilLinkHasTarget(t, next, cluster.west+"/current")
		})
		cluster.runInDirectory(t, "exchange", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "first", "second")
			first, second := startProcessIn(t, cluster.west+"/first"), startProcessIn(t, cluster.west+"/second")
			require.NoError(t, unix.Renameat2(unix.AT_FDCWD, cluster.east+"/first", unix.AT_FDCWD, cluster.east+"/second", unix.RENAME_EXCHANGE))
			waitUntilLinkHasTarget(t, first, cluster.west+"/second")
			waitUntilLinkHasTarget(t, second, cluster.west+"/first")
		})
		cluster.runInDirectory(t, "ancestor-to-unknown-parent", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "active/job/output", "archive/2027/01")
			link := startProcessIn(t, cluster.west+"/active/job/output")
			cluster.renameInEast(t, "active/job", "archive/2027/01/\xff done")
			waitUntilLinkHasTarget(t, link, cluster.west+"/archive/2027/01/\xff done/output")
		})
		cluster.runInDirectory(t, "open-directory", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "old/job", "new")
			directory := openFile(t, cluster.west+"/old/job", os.O_RDONLY)
			cluster.renameInEast(t, "old/job", "new/job")
			waitUntilLinkHasTarget(t, fmt.Sprint("/proc/self/fd/", directory.Fd()), cluster.west+"/new/job")
		})
		// Each recall lengthens the cool-down in which a lookup gets no lease.
		cluster.runInDirectory(t, "repeated", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "0")
			link := startProcessIn(t, cluster.west+"/0")
			for index := range 6 {
				cluster.renameInEast(t, fmt.Sprint(index), fmt.Sprint(index+1))
				waitUntilLinkHasTarget(t, link, fmt.Sprint(cluster.west, "/", index+1))
			}
		})
		// A lookup that began before the move invalidates the moved entry.
		cluster.runInDirectory(t, "lookups-of-old-name", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "old")
			link := startProcessIn(t, cluster.west+"/old")
			defer repeatInBackground(t, func(int) error {
				if _, err := os.Stat(cluster.west + "/old"); !errors.Is(err, os.ErrNotExist) {
					return err
				}
				return nil
			})()
			cluster.renameInEast(t, "old", "new")
			waitUntilLinkHasTarget(t, link, cluster.west+"/new")
		})
		cluster.runInDirectory(t, "saves-in-both-parents", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "0/job", "1")
			link := startProcessIn(t, cluster.west+"/0/job")
			var stops []func()
			for index := range 4 {
				stops = append(stops, repeatInBackground(t, func(number int) error {
					path := fmt.Sprintf("%s/%d/%d-%d", cluster.west, index%2, index, number)
					return errors.Join(os.WriteFile(path, []byte("data"), 0o644), os.Rename(path, path+".saved"))
				}))
			}
			for index := range 21 {
				cluster.renameInEast(t, fmt.Sprint(index%2, "/job"), fmt.Sprint((index+1)%2, "/job"))
			}
			for _, stop := range stops {
				stop()
			}
			waitUntilLinkHasTarget(t, link, cluster.west+"/1/job")
		})
		cluster.runInDirectory(t, "restarted-daemon", func(t *testing.T, cluster *testCluster) {
			cluster.makeDirectories(t, "old/job", "new", "opened")
			link, opened := startProcessIn(t, cluster.west+"/old/job"), openFile(t, cluster.west+"/opened", os.O_RDONLY)
			cluster.Fault(devcluster.Kill, "west-0")
			cluster.renameInEast(t, "old/job", "new/job")
			waitUntilLinkHasTarget(t, link, cluster.west+"/new/job")
			cluster.renameInEast(t, "new", "newer")
			waitUntilLinkHasTarget(t, link, cluster.west+"/newer/job")
			cluster.renameInEast(t, "opened", "renamed")
			waitUntilLinkHasTarget(t, fmt.Sprint("/proc/self/fd/", opened.Fd()), cluster.west+"/renamed")
		})
	})
}

func TestDirectoryInUseFollowsRenameDuringPartition(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.makeDirectories(t, "site/old")
		link := startProcessIn(t, cluster.west+"/site/old")
		cluster.Fault(devcluster.Partition, "west")
		cluster.renameInEast(t, "site/old", "site/new")
		cluster.Fault(devcluster.Heal, "west")
		waitUntilLinkHasTarget(t, link, cluster.west+"/site/new")
	})
}

func TestLookupOfOldNameDetachesNoMountBelowDirectoryInUse(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		for index, target := range []string{"source/renamed", "target/job"} {
			cluster.runInDirectory(t, fmt.Sprint("site-", index), func(t *testing.T, cluster *testCluster) {
				cluster.makeDirectories(t, "source/job/cache", "target")
				// A timeout in the kernel shows that the mount has the lease whose recall adds the barrier.
				waitUntilCached(t, cluster, cluster.west+"/source/job/cache")
				require.NoError(t, unix.Mount(t.TempDir(), cluster.west+"/source/job/cache", "", unix.MS_BIND, ""))
				expected := filepath.Join(cluster.west, target, "cache")
				t.Cleanup(func() { _ = unix.Unmount(expected, unix.MNT_DETACH) }) // Fails if the test has.
				startProcessIn(t, cluster.west+"/source/job")

				cluster.renameInEast(t, "source/job", target)
				assert.False(t, isPresent(cluster.west+"/source/job"))
				requireMounted(t, []string{expected}, "a lookup of the old name")
			})
		}
	})
}

func TestRenamesOfCachedDirectoriesCostNoLookup(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const directoryCount = 10
		for index := range directoryCount {
			cluster.makeDirectories(t, fmt.Sprint("site/old-", index))
			getStatus(t, fmt.Sprint(cluster.west, "/site/old-", index))
		}
		link := startProcessIn(t, fmt.Sprint(cluster.west, "/site/old-", directoryCount-1))
		initialCount := cluster.countRequests(t, "lookup")
		for index := range directoryCount {
			cluster.renameInEast(t, fmt.Sprint("site/old-", index), fmt.Sprint("site/new-", index))
		}
		waitUntilLinkHasTarget(t, link, fmt.Sprint(cluster.west, "/site/new-", directoryCount-1))
		assert.Less(t, cluster.countRequests(t, "lookup")-initialCount, directoryCount)
	})
}
