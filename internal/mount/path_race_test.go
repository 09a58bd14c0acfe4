package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestRacingCallsByPath checks that other mounts' changes never make a call by path fail with ESTALE or pass a permission check.
func TestRacingCallsByPath(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "opposing_moves", testOpposingMoves)
		cluster.runInDirectory(t, "reused_names", testReusedNames)
		cluster.runInDirectory(t, "replaced_file", testReplacedFile)
		cluster.runInDirectory(t, "sticky_directory", testReplacedInStickyDirectory)
	})
}

// raceCalls runs callCount calls on each of three threads of each mount. They may fail with expected only.
func raceCalls(t *testing.T, cluster *testCluster, callCount int, expected []error, call func(root string, random *rand.Rand) error) {
	var threads sync.WaitGroup
	var successCount atomic.Int64
	for index, root := range slices.Repeat([]string{cluster.east, cluster.west, cluster.europe}, 3) {
		threads.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			for range callCount {
				if err := call(root, random); err == nil {
					successCount.Add(1)
				} else if !slices.ContainsFunc(expected, func(target error) bool { return errors.Is(err, target) }) {
					assert.NoError(t, err)
				}
			}
		})
	}
	threads.Wait()
	require.Greater(t, successCount.Load(), int64(callCount/10))
}

func renamePath(source, target string) error {
	if err := unix.Rename(source, target); err != nil {
		return &os.LinkError{Op: "rename", Old: source, New: target, Err: err}
	}
	return nil
}

// testOpposingMoves moves three directories of different shards into each other and back.
func testOpposingMoves(t *testing.T, cluster *testCluster) {
	names := []string{"/10", "/11", "/12"}
	for _, name := range names {
		require.NoError(t, os.Mkdir(cluster.east+name, 0o755))
	}
	raceCalls(t, cluster, 200, []error{unix.ENOENT, unix.EINVAL}, func(root string, random *rand.Rand) error {
		order := random.Perm(len(names))
		moved, parent, grandparent := names[order[0]], names[order[1]], names[order[2]]
		paths := []string{root + moved, root + parent + moved, root + grandparent + parent + moved}
		order = random.Perm(len(paths))
		if random.IntN(3) == 0 {
			_, err := os.ReadDir(paths[order[0]])
			return err
		}
		return renamePath(paths[order[0]], paths[order[1]])
	})
}

// testReusedNames creates, renames, reads and removes the same few names.
func testReusedNames(t *testing.T, cluster *testCluster) { raceReusedNames(t, cluster, unix.ENOENT) }

// raceReusedNames is testReusedNames for calls that may fail with expected.
func raceReusedNames(t *testing.T, cluster *testCluster, expected ...error) {
	require.NoError(t, errors.Join(os.Mkdir(cluster.east+"/10", 0o755), os.Mkdir(cluster.east+"/11", 0o755)))
	raceCalls(t, cluster, 150, expected, func(root string, random *rand.Rand) error {
		choosePath := func() string { return fmt.Sprint(root, "/1", random.IntN(2), "/name") }
		switch random.IntN(6) {
		case 0, 1:
			return os.WriteFile(choosePath(), []byte("data"), 0o644)
		case 2:
			return renamePath(choosePath(), choosePath())
		case 3:
			return os.Chmod(choosePath(), 0o600)
		case 4:
			return unix.Unlink(choosePath())
		}
		content, err := os.ReadFile(choosePath())
		assert.Contains(t, []string{"", "data"}, string(content))
		return err
	})
}

// testReplacedFile reads a name that files of another shard replace faster than a reader can follow.
func testReplacedFile(t *testing.T, cluster *testCluster) {
	require.NoError(t, errors.Join(os.Mkdir(cluster.east+"/10", 0o755), os.Mkdir(cluster.east+"/11", 0o755)))
	writeFile(t, cluster.east+"/11/current", []byte("data"))
	for index, root := range []string{cluster.east, cluster.east, cluster.west, cluster.west} {
		temporary := fmt.Sprint(root, "/10/", index)
		defer repeatInBackground(t, func(int) error {
			return errors.Join(os.WriteFile(temporary, []byte("data"), 0o644), renamePath(temporary, root+"/11/current"))
		})()
	}
	for range 30 {
		requireContent(t, cluster.europe+"/11/current", []byte("data"))
	}
}

// testReplacedInStickyDirectory lets root replace a user's file while that user unlinks it. One of two orders must result.
func testReplacedInStickyDirectory(t *testing.T, cluster *testCluster) {
	require.NoError(t, unix.Chmod(cluster.east, 0o1777))
	directory := int(openFile(t, cluster.europe, os.O_RDONLY).Fd())
	for round := range 60 {
		name := fmt.Sprint(round)
		writeFile(t, cluster.east+"/"+name, nil)
		writeFile(t, cluster.east+"/new", []byte("root's"))
		require.NoError(t, os.Chown(cluster.east+"/"+name, nobodyID, nobodyID))
		var replacement sync.WaitGroup
		replacement.Go(func() {
			time.Sleep(time.Duration(round) * 300 * time.Microsecond)
			assert.NoError(t, renamePath(cluster.east+"/new", cluster.east+"/"+name))
		})
		err := runAsNobody(t, func() error { return unix.Unlinkat(directory, name, 0) })
		replacement.Wait()
		require.Contains(t, []error{nil, unix.EPERM}, err)
		requireContent(t, cluster.east+"/"+name, []byte("root's"))
	}
}
