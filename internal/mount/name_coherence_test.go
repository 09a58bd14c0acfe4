package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNameCoherence(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "probed_name", testProbedName)
		cluster.runInDirectory(t, "moved_entry", testMovedEntry)
		cluster.runInDirectory(t, "listings", testListings)
		cluster.runInDirectory(t, "crossed_unlinks", testCrossedUnlinks)
		cluster.runInDirectory(t, "concurrent_rename", testConcurrentRename)
		t.Run("invisible_callers", func(t *testing.T) {
			if os.Geteuid() != 0 {
				t.Skip("a PID namespace needs root")
			}
			isolated := &testCluster{cluster.Cluster, cluster.east, cluster.addMountInPIDNamespace(t, "west"), cluster.addMountInPIDNamespace(t, "europe")}
			isolated.runInDirectory(t, "invisible_rename", testConcurrentRename)
			isolated.runInDirectory(t, "shared_link_pages", testSharedLinkPages)
		})
		cluster.runInDirectory(t, "moved_directory", testMovedDirectory)
		cluster.runInDirectory(t, "concurrent_create", testConcurrentCreate)
	})
}

func testProbedName(t *testing.T, cluster *testCluster) {
	waitUntilCached(t, cluster, cluster.west+"/a")
	writeFile(t, cluster.europe+"/a", []byte("data"))
	requireContent(t, cluster.west+"/a", []byte("data"))
	waitUntilCached(t, cluster, cluster.west+"/a")
	require.NoError(t, os.Remove(cluster.europe+"/a"))
	require.False(t, isPresent(cluster.west+"/a"))
}

// testMovedEntry renames cached names onto one that is too busy for a lease. The kernel moves their timeouts along.
func testMovedEntry(t *testing.T, cluster *testCluster) {
	const roundCount = 6
	require.NoError(t, os.Mkdir(cluster.east+"/busy", 0o755))
	// Each source has its own directory, because a mount caches no names in one that it has just changed.
	for round := range roundCount {
		require.NoError(t, os.Mkdir(fmt.Sprint(cluster.east, "/", round), 0o755))
		writeFile(t, fmt.Sprint(cluster.east, "/", round, "/source"), []byte("old"))
	}
	// This counts the mount's requests, so it precedes the other mutations.
	for round := range roundCount {
		waitUntilCached(t, cluster, fmt.Sprint(cluster.west, "/", round, "/source"))
	}
	// Other mutations keep the directory locked, which blocks entry notifications.
	for thread := range 2 {
		path := fmt.Sprint(cluster.west, "/busy/", thread)
		defer repeatInBackground(t, func(int) error { return errors.Join(unix.Mkdir(path, 0o755), unix.Rmdir(path)) })()
	}
	for round := range roundCount {
		source := fmt.Sprint(cluster.west, "/", round, "/source")
		getStatus(t, source)
		require.NoError(t, unix.Rename(source, cluster.west+"/busy/target"))
		writeFile(t, cluster.east+"/busy/other", []byte("new"))
		require.NoError(t, unix.Rename(cluster.east+"/busy/other", cluster.east+"/busy/target"))
		requireContent(t, cluster.west+"/busy/target", []byte("new"))
	}
}

func testListings(t *testing.T, cluster *testCluster) {
	early := openFile(t, cluster.west, os.O_RDONLY)
	expected := []string{}
	for round := range 6 {
		for range 3 {
			_, err := early.Seek(0, io.SeekStart)
			require.NoError(t, err)
			for _, directory := range []*os.File{early, openFile(t, cluster.west, os.O_RDONLY)} {
				names, err := directory.Readdirnames(-1)
				require.NoError(t, err)
				require.Equal(t, expected, names)
			}
		}
		expected = append(expected, strconv.Itoa(round))
		writeFile(t, []string{cluster.europe, cluster.west}[round%2]+"/"+expected[round], nil)
	}
}

// testCrossedUnlinks makes each mount hold the directory lock that the other's recall needs.
func testCrossedUnlinks(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/a", nil)
	writeFile(t, cluster.east+"/b", nil)
	waitUntilCached(t, cluster, cluster.west+"/a")
	getStatus(t, cluster.europe+"/b")
	getStatus(t, cluster.west+"/a")
	var group sync.WaitGroup
	group.Go(func() {
		assert.NoError(t, unix.Unlink(cluster.europe+"/a"))
		assert.False(t, isPresent(cluster.west+"/a"))
	})
	assert.NoError(t, unix.Unlink(cluster.west+"/b"))
	assert.False(t, isPresent(cluster.europe+"/b"))
	group.Wait()
}

// testConcurrentRename staggers the starts, so that one rename commits between the two lookups of another.
func testConcurrentRename(t *testing.T, cluster *testCluster) {
	for round := range 120 {
		source := fmt.Sprint("/", round)
		if round%3 == 0 {
			require.NoError(t, os.Mkdir(cluster.east+source, 0o755))
		} else {
			writeFile(t, cluster.east+source, nil)
		}
		if round%6 == 2 {
			require.NoError(t, os.Link(cluster.east+source, cluster.east+source+".link"))
		}
		if round%3 == 1 {
			writeFile(t, cluster.east+source+".claimed", nil)
			getStatus(t, cluster.europe+source+".claimed")
		}
		results := make([]error, 3)
		var group sync.WaitGroup
		for index, directory := range []string{cluster.europe, cluster.west, cluster.east} {
			group.Go(func() {
				time.Sleep(time.Duration(index*round) * 100 * time.Microsecond)
				results[index] = unix.Rename(directory+source, directory+source+".claimed")
			})
		}
		group.Wait()
		require.ElementsMatch(t, []error{nil, unix.ENOENT, unix.ENOENT}, results, "round %d", round)
	}
}

// testSharedLinkPages checks that hard links stay one node in the kernel.
func testSharedLinkPages(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/a", []byte("old"))
	require.NoError(t, os.Link(cluster.east+"/a", cluster.east+"/b"))
	first := mapFile(t, openFile(t, cluster.west+"/a", os.O_RDWR), 3, unix.PROT_READ|unix.PROT_WRITE)
	second := mapFile(t, openFile(t, cluster.west+"/b", os.O_RDWR), 3, unix.PROT_READ)
	_, err := unix.Getrandom(first, 0)
	require.NoError(t, err)
	actual, err := readMapping(second)
	require.NoError(t, err)
	expected, err := readMapping(first)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// testMovedDirectory looks up a directory that another mount has moved, while local renames hold the kernel's rename lock.
func testMovedDirectory(t *testing.T, cluster *testCluster) {
	for _, directory := range []string{"/0/tree/inner", "/1", "/2", "/spool/0", "/spool/1"} {
		require.NoError(t, os.MkdirAll(cluster.east+directory, 0o755))
	}
	writeFile(t, cluster.east+"/0/tree/inner/file", []byte("data"))
	for job := range 2 {
		getPath := func(step int) string { return fmt.Sprint(cluster.west, "/spool/", step%2, "/", job) }
		writeFile(t, getPath(0), nil)
		defer repeatInBackground(t, func(step int) error { return unix.Rename(getPath(step), getPath(step+1)) })()
	}
	getTree := func(step int) string { return fmt.Sprint("/", step%3, "/tree") }
	for step := range 16 {
		// From step 8 on the old positions stay in use. Every fourth move is local, and directly follows a remote one.
		mover := cluster.east
		if step%4 == 3 {
			mover = cluster.west
		} else if requireContent(t, cluster.west+getTree(step)+"/inner/file", []byte("data")); step >= 8 {
			openFile(t, cluster.west+getTree(step)+"/inner", os.O_RDONLY)
		}
		require.NoError(t, unix.Rename(mover+getTree(step), mover+getTree(step+1)), "step %d", step)
		require.False(t, isPresent(cluster.west+getTree(step)))
	}

	// The old parent becomes the child, and is looked up from inside.
	inner := openFile(t, cluster.west+getTree(16)+"/inner", os.O_RDONLY)
	require.NoError(t, unix.Rename(cluster.east+getTree(16)+"/inner", cluster.east+"/inner"))
	require.NoError(t, unix.Rename(cluster.east+getTree(16), cluster.east+"/inner/tree"))
	require.NoError(t, unix.Fstatat(int(inner.Fd()), "tree", &unix.Stat_t{}, 0))
}

// testConcurrentCreate covers creates that are bound to the file of another mount.
func testConcurrentCreate(t *testing.T, cluster *testCluster) {
	for round := range 20 {
		name := fmt.Sprint("/", round)
		files := make([]*os.File, 2)
		var group sync.WaitGroup
		for index, directory := range []string{cluster.west, cluster.europe} {
			group.Go(func() {
				files[index] = openFile(t, directory+name, os.O_CREATE|os.O_RDWR)
				_, err := files[index].WriteAt([]byte{'a' + byte(index)}, int64(index))
				assert.NoError(t, errors.Join(err, files[index].Sync()))
			})
		}
		group.Wait()
		for _, expected := range []string{"ab", "cd", "efg"} {
			if expected != "ab" {
				overwriteFile(t, cluster.east+name, []byte(expected))
			}
			for _, file := range files {
				actual, err := readFromStart(file)
				require.NoError(t, err)
				require.Equal(t, expected, string(actual), file.Name())
				requireContent(t, file.Name(), []byte(expected))
			}
		}
	}
}
