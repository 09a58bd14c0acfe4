package mount_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func renameNoReplace(source, target string) error {
	return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, unix.RENAME_NOREPLACE)
}

func TestMovedNames(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("kernel stacks, file handles and nested mounts need root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "no_replace_races", testNoReplaceLoserFindsNoSource)
		cluster.runInDirectory(t, "former_descendant", testRenameIntoFormerDescendant)
		cluster.runInDirectory(t, "no_replace_stages", testNoReplaceFindsSourceThatHasMoved)
	})
}

// The lookup of the source looks like that of a target to which the source has moved.
func testNoReplaceFindsSourceThatHasMoved(t *testing.T, cluster *testCluster) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster.makeDirectories(t, "new", "cur", "done")
	for round := range 12 {
		if round%2 == 0 {
			writeFile(t, cluster.east+"/new/job", nil)
		} else {
			cluster.makeDirectories(t, "new/job")
		}
		inode := getStatus(t, cluster.west+"/new/job").Ino
		cluster.renameInEast(t, "new/job", "cur/job")
		if round%3 == 0 {
			require.True(t, isPresent(cluster.west+"/cur/job"))
		}
		writeFile(t, cluster.east+"/done/job", nil)
		require.ErrorIs(t, renameNoReplace(cluster.west+"/cur/job", cluster.west+"/done/job"), unix.EEXIST, "round %d", round)
		require.NoError(t, os.Remove(cluster.east+"/done/job"))
		require.NoError(t, renameNoReplace(cluster.west+"/cur/job", cluster.west+"/done/job"), "round %d", round)
		require.Equal(t, inode, getStatus(t, cluster.east+"/done/job").Ino)
		require.NoError(t, os.Remove(cluster.east+"/done/job"))
	}
}

func testNoReplaceLoserFindsNoSource(t *testing.T, cluster *testCluster) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster.makeDirectories(t, "new", "cur")
	for round := range 60 {
		source, target := fmt.Sprint("/new/", round), fmt.Sprint([]string{"/cur/", "/new/claimed-"}[round%2], round)
		writeFile(t, cluster.east+source, nil)
		if round%3 == 0 {
			require.True(t, isPresent(cluster.west+source))
		}
		var rival sync.WaitGroup
		var rivalError error
		rival.Go(func() { rivalError = renameNoReplace(cluster.east+source, cluster.east+target) })
		time.Sleep(time.Duration(round%10) * 300 * time.Microsecond)
		err := renameNoReplace(cluster.west+source, cluster.west+target)
		rival.Wait()
		require.ElementsMatch(t, []error{nil, unix.ENOENT}, []error{err, rivalError}, "round %d", round)
	}
}

func testRenameIntoFormerDescendant(t *testing.T, cluster *testCluster) {
	for index, flags := range []int{unix.O_PATH, os.O_RDONLY} {
		outer, inner := fmt.Sprint("outer", index), fmt.Sprint("inner", index)
		cluster.makeDirectories(t, outer+"/inner/target")
		target := openFile(t, filepath.Join(cluster.west, outer, "inner/target"), flags)
		rename := func() error {
			return unix.Renameat(unix.AT_FDCWD, filepath.Join(cluster.west, outer), int(target.Fd()), "moved")
		}
		require.ErrorIs(t, rename(), unix.EINVAL)
		cluster.renameInEast(t, outer+"/inner", inner)
		require.NoError(t, rename())
		require.DirExists(t, filepath.Join(cluster.east, inner, "target/moved"))
	}
}

func mountMarker(t *testing.T, path string, finalPath string) {
	require.NoError(t, unix.Mount("nested", path, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { _, _ = unix.Unmount(path, unix.MNT_DETACH), unix.Unmount(finalPath, unix.MNT_DETACH) })
	writeFile(t, path+"/marker", nil)
}

// buildWithSmallNameLimits returns a kivo that keeps 16 records of nodes and directories, and 2 names of each.
func buildWithSmallNameLimits(t *testing.T) (executable string) {
	original, err := filepath.Abs("name_maintenance.go")
	require.NoError(t, err)
	content, err := os.ReadFile(original)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(content), "= 1 << 17\n"))
	require.Equal(t, 1, strings.Count(string(content), "= 8\n"))
	directory := t.TempDir()
	writeFile(t, directory+"/limits.go", []byte(strings.NewReplacer("= 1 << 17\n", "= 16\n", "= 8\n", "= 2\n").Replace(string(content))))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {original: directory + "/limits.go"}})
	require.NoError(t, err)
	writeFile(t, directory+"/overlay.json", overlay)
	output, err := exec.Command("go", "build", "-overlay", directory+"/overlay.json", "-o", directory+"/kivo", "github.com/kivane/kivo/cmd/kivo").CombinedOutput()
	require.NoError(t, err, string(output))
	return directory + "/kivo"
}

func TestSmallNameLimitsDropNoGuarantee(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("nested mounts need root")
	}
	// A guest is too slow to compile, so the process that starts it does, and the guest inherits the path.
	const executableVariable = "KIVO_TEST_SMALL_LIMITS_EXECUTABLE"
	if devtest.IsIsolated() && !devtest.IsGuest() {
		require.NoError(t, os.Setenv(executableVariable, buildWithSmallNameLimits(t))) //nolint:usetesting // t.Setenv forbids t.Parallel.
	}
	runOnCluster(t, func(cluster *testCluster) {
		executable := os.Getenv(executableVariable)
		cluster.west = cluster.addForegroundMount(t, "west", func(command *exec.Cmd) error {
			command.Path, command.Args = executable, append(command.Args, "--allow-hidden-callers=false")
			return command.Start()
		})
		cluster.runInDirectory(t, "no_replace_races", testNoReplaceLoserFindsNoSource)
		cluster.runInDirectory(t, "scan", testRenamesAfterScan)
		cluster.runInDirectory(t, "renames", testNodeIdentity)
		cluster.runInDirectory(t, "moved_directory", testMovedDirectory)
	})
}

func testRenamesAfterScan(t *testing.T, cluster *testCluster) {
	cluster.makeDirectories(t, "app/current", "app/next", "site/cache", "blue/cache", "green", "new/job/scratch", "active", "done")
	mountMarker(t, cluster.west+"/site/cache", cluster.west+"/renamed/cache")
	mountMarker(t, cluster.west+"/blue/cache", cluster.west+"/green/cache")
	mountMarker(t, cluster.west+"/new/job/scratch", cluster.west+"/done/job/scratch")
	current, site := startProcessIn(t, cluster.west+"/app/current"), startProcessIn(t, cluster.west+"/site")
	for index := range 64 {
		cluster.makeDirectories(t, fmt.Sprint("images/", index))
		require.True(t, isPresent(fmt.Sprint(cluster.west, "/images/", index)))
	}
	// An eviction follows the end of the timeouts and a scan of the directories in use, and no request shows it.
	time.Sleep(10 * time.Second)

	cluster.renameInEast(t, "app/current", "app/previous")
	cluster.renameInEast(t, "app/next", "app/current")
	cluster.renameInEast(t, "site", "renamed")
	waitUntilLinkHasTarget(t, current, cluster.west+"/app/previous")
	waitUntilLinkHasTarget(t, site, cluster.west+"/renamed")
	assert.NoDirExists(t, cluster.west+"/site")
	assert.FileExists(t, cluster.west+"/renamed/cache/marker")

	for _, move := range [][2]string{{"/new/job", "/active/job"}, {"/active/job", "/done/job"}} {
		exchangeError := unix.Renameat2(unix.AT_FDCWD, cluster.west+"/blue", unix.AT_FDCWD, cluster.west+"/green", unix.RENAME_EXCHANGE)
		require.NoError(t, errors.Join(exchangeError, unix.Rename(cluster.west+move[0], cluster.west+move[1])))
		time.Sleep(1500 * time.Millisecond) // The kernel's timeouts of these names end.
	}
	assert.FileExists(t, cluster.west+"/blue/cache/marker")
	assert.FileExists(t, cluster.west+"/done/job/scratch/marker")
}
