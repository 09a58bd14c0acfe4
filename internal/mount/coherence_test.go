package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestContentCoherence(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "warm_reads", testWarmReads)
		cluster.runInDirectory(t, "same_size_overwrite", testSameSizeOverwrite)
		cluster.runInDirectory(t, "size_change", testSizeChange)
		cluster.runInDirectory(t, "followers", testFollowers)
		cluster.runInDirectory(t, "routine_signals", testRoutineSignals)
	})
}

func TestNameCoherence(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "probed_name", testProbedName)
		cluster.runInDirectory(t, "moved_entry", testMovedEntry)
		cluster.runInDirectory(t, "listings", testListings)
		cluster.runInDirectory(t, "crossed_unlinks", testCrossedUnlinks)
		cluster.runInDirectory(t, "concurrent_rename", testConcurrentRename)
		cluster.runInDirectory(t, "moved_directory", testMovedDirectory)
		cluster.runInDirectory(t, "concurrent_create", testConcurrentCreate)
	})
}

// waitUntilCached waits until the kernel of the west serves path and its content without the daemon.
func waitUntilCached(t *testing.T, cluster *testCluster, path string) {
	waitUntil(t, path+" is cached", func() bool {
		before := cluster.countRequests(t, "west-0", "(lookup|getattr|read)")
		_, _ = os.ReadFile(path)
		return cluster.countRequests(t, "west-0", "(lookup|getattr|read)") == before
	})
}

func testWarmReads(t *testing.T, cluster *testCluster) {
	data := generateData(1, 8192)
	writeFile(t, cluster.east+"/file", data)
	waitUntilCached(t, cluster, cluster.west+"/absent")
	waitUntilCached(t, cluster, cluster.west+"/file")
	readCount := cluster.countRequests(t, "west-0", "read")
	for range 100 {
		requireContent(t, cluster.west+"/file", data)
	}
	assert.Equal(t, readCount, cluster.countRequests(t, "west-0", "read"))
}

// overwriteFile replaces the start of a file and restores its mtime, as within one clock tick.
func overwriteFile(t *testing.T, path string, data []byte) {
	file := openFile(t, path, os.O_WRONLY)
	_, err := file.Write(data)
	require.NoError(t, errors.Join(err, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)), file.Close()))
}

func testSameSizeOverwrite(t *testing.T, cluster *testCluster) {
	const size = 20000
	for name, read := range map[string]func(*os.File) ([]byte, error){
		"read":     readFromStart,
		"sendfile": readWithSendfile,
		"mmap":     func(file *os.File) ([]byte, error) { return readMapping(mapFile(t, file, size, unix.PROT_READ)) },
	} {
		writeFile(t, cluster.europe+"/"+name, nil)
		overwriteFile(t, cluster.europe+"/"+name, generateData(0, size))
		waitUntilCached(t, cluster, cluster.west+"/"+name)
		// The first round recalls a lease. In later ones the file is too busy for one, and other descriptors are open.
		for round := range byte(6) {
			expected := generateData(round+1, size)
			overwriteFile(t, cluster.europe+"/"+name, expected)
			actual, err := read(openFile(t, cluster.west+"/"+name, os.O_RDONLY))
			require.NoError(t, err)
			requireEqualData(t, expected, actual, fmt.Sprintf("%s in round %d", name, round))
		}
	}
}

func testSizeChange(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.europe+"/file", []byte("abc"))
	waitUntilCached(t, cluster, cluster.west+"/file")
	early := openFile(t, cluster.west+"/file", os.O_RDONLY)
	for round, size := range []int{9, 5000, 5001, 7, 70000, 0, 3, 4096, 8192} {
		expected := generateData(byte(round), size)
		writeFile(t, cluster.europe+"/file", expected)
		reads := []func() ([]byte, error){
			func() ([]byte, error) { return readFromStart(early) },
			func() ([]byte, error) { return readWithSendfile(openFile(t, cluster.west+"/file", os.O_RDONLY)) },
		}
		for index := range reads {
			actual, err := reads[(index+round)%len(reads)]()
			require.NoError(t, err)
			requireEqualData(t, expected, actual, fmt.Sprintf("read %d in round %d", index, round))
		}
	}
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
	require.NoError(t, errors.Join(os.Mkdir(cluster.east+"/quiet", 0o755), os.Mkdir(cluster.east+"/busy", 0o755)))
	for round := range roundCount {
		writeFile(t, fmt.Sprint(cluster.west, "/quiet/", round), []byte("old"))
	}
	for round := range roundCount {
		source := fmt.Sprint(cluster.west, "/quiet/", round)
		waitUntilCached(t, cluster, source)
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

// testMovedDirectory looks up a directory that another mount has moved, while local renames hold the kernel's rename lock.
func testMovedDirectory(t *testing.T, cluster *testCluster) {
	for _, directory := range []string{"/0/tree/inner", "/1", "/2", "/spool/0", "/spool/1"} {
		require.NoError(t, os.MkdirAll(cluster.east+directory, 0o755))
	}
	writeFile(t, cluster.east+"/0/tree/inner/file", []byte("data"))
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	for job := range 2 {
		getPath := func(step int) string { return fmt.Sprint(cluster.west, "/spool/", step%2, "/", job) }
		writeFile(t, getPath(0), nil)
		group.Go(func() {
			for step := 0; !isDone.Load(); step++ {
				assert.NoError(t, unix.Rename(getPath(step), getPath(step+1)))
			}
		})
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

// formatRecord returns a line that describes itself, with a size that often crosses a page boundary.
func formatRecord(writer, sequence int) []byte {
	return fmt.Appendf(nil, "%d %d %s\n", writer, sequence, strings.Repeat("x", (writer*1009+sequence*733)%6000))
}

func testFollowers(t *testing.T, cluster *testCluster) {
	const recordCount = 60
	directories := []string{cluster.east, cluster.west, cluster.europe}
	writeFile(t, cluster.east+"/log", nil)
	waitUntilCached(t, cluster, cluster.west+"/log")
	var group sync.WaitGroup
	for _, directory := range append(directories, cluster.west) {
		follower := openFile(t, directory+"/log", os.O_RDONLY)
		group.Go(func() { assert.NoError(t, followRecords(follower, len(directories), recordCount), follower.Name()) })
	}
	for writer, directory := range directories {
		appender := openFile(t, directory+"/log", os.O_WRONLY|os.O_APPEND)
		group.Go(func() {
			for sequence := range recordCount {
				_, err := appender.Write(formatRecord(writer, sequence))
				if sequence%3 != 0 {
					err = errors.Join(err, appender.Sync())
				}
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
}

// followRecords fails unless every read returns whole records, and each writer's arrive once and in order.
func followRecords(file *os.File, writerCount, recordCount int) error {
	nextSequences := make([]int, writerCount)
	buffer := make([]byte, 1<<20)
	deadline := time.Now().Add(waitTimeout)
	for seenCount := 0; seenCount < writerCount*recordCount; {
		size, err := file.Read(buffer)
		if err != nil && (!errors.Is(err, io.EOF) || time.Now().After(deadline)) {
			return fmt.Errorf("after %d records: %w", seenCount, err)
		}
		for line := range bytes.Lines(buffer[:size]) {
			writer := int(line[0] - '0')
			if writer >= writerCount || !bytes.Equal(line, formatRecord(writer, nextSequences[writer])) {
				return fmt.Errorf("after records %v: got %d bytes %.20q with %d zeros", nextSequences, len(line), line, bytes.Count(line, []byte{0}))
			}
			nextSequences[writer]++
			seenCount++
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// signalThread sends signal to the calling thread repeatedly, until stop is called.
func signalThread(signal unix.Signal) (stop func()) {
	runtime.LockOSThread()
	threadID, stopping, stopped := unix.Gettid(), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stopping:
				return
			case <-time.After(200 * time.Microsecond):
				_ = unix.Tgkill(os.Getpid(), threadID, signal)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
		runtime.UnlockOSThread()
	}
}

// testRoutineSignals uses raw system calls, because package os retries on EINTR.
func testRoutineSignals(t *testing.T, cluster *testCluster) {
	for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGPROF} {
		stop := signalThread(signal)
		for round := range 10 {
			directory := fmt.Sprintf("%s/%d-%d", cluster.europe, signal, round)
			require.NoError(t, unix.Mkdir(directory, 0o755))
			descriptor, err := unix.Open(directory+"/a", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, 0o644)
			require.NoError(t, err)
			_, err = unix.Write(descriptor, generateData(1, 10000))
			require.NoError(t, errors.Join(err, unix.Close(descriptor), unix.Rename(directory+"/a", directory+"/b"), unix.Unlink(directory+"/b")))
		}
		stop()
	}
}
