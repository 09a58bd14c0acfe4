package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestKernelAssumptions covers the calls for which the kernel asks the daemon less than for read and write.
func TestKernelAssumptions(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "sendfile_after_appends", testSendfileAfterAppends)
		cluster.runInDirectory(t, "sendfile_after_lock_on_another_file", testSendfileAfterLock)
		cluster.runInDirectory(t, "sendfile_of_an_empty_log_after_lock", testSendfileOfEmptyLogAfterLock)
		cluster.runInDirectory(t, "largest_appends", testLargestAppends)
		cluster.runInDirectory(t, "short_appends", testShortAppends)
		cluster.runInDirectory(t, "append_flag_set_by_fcntl", testLateAppendFlag)
		cluster.runInDirectory(t, "raised_size_keeps_mapped_writes", testRaisedSizeKeepsMappedWrites)
		cluster.runInDirectory(t, "write_removes_capabilities", testWriteRemovesCapabilities)
		cluster.runInDirectory(t, "permissions_under_a_writer", testPermissionsUnderWriter)
		writeFile(t, cluster.west+"/.go-fuse-epoll-hack", []byte("data"))
		requireContent(t, cluster.east+"/.go-fuse-epoll-hack", []byte("data"))
	})
}

func appendData(t *testing.T, path string, data []byte) {
	file := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	_, err := file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func requireSendfile(t *testing.T, file *os.File, expected []byte) {
	t.Helper()
	actual, err := readWithSendfile(file)
	require.NoError(t, err)
	requireEqualData(t, expected, actual, "sendfile")
}

// The kernel adds a local append to its old size, which lies inside the other mount's record.
func testSendfileAfterAppends(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/log", nil)
	log := openFile(t, cluster.west+"/log", os.O_RDWR|os.O_APPEND)
	var expected []byte
	for round := range byte(3) {
		remote, local := generateData(round, 9000), generateData(round+100, 100)
		appendData(t, cluster.east+"/log", remote)
		_, err := log.Write(local)
		require.NoError(t, err)
		expected = bytes.Join([][]byte{expected, remote, local}, nil)
		requireSendfile(t, log, expected)
	}
}

// At the size that the kernel last saw, sendfile sends no request.
func testSendfileOfEmptyLogAfterLock(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/log", nil)
	log, lock := openFile(t, cluster.west+"/log", os.O_RDWR|os.O_APPEND), openFile(t, cluster.west+"/lock", os.O_CREATE|os.O_RDWR)
	expected := generateData(1, 1000)
	overwriteFile(t, cluster.east+"/log", expected)
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	requireSendfile(t, log, expected)
}

// The rounds make the file change too often to be leased.
func testSendfileAfterLock(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/data", nil)
	data, lock := openFile(t, cluster.west+"/data", os.O_RDONLY), openFile(t, cluster.west+"/lock", os.O_CREATE|os.O_RDWR)
	for round := range 20 {
		expected := generateData(byte(round), 1000+round/2*5000)
		overwriteFile(t, cluster.east+"/data", expected)
		// A signal ends the wait for a lock, but must not end the refresh that follows it.
		stopSignals := signalThread(unix.SIGURG)
		err := unix.Flock(int(lock.Fd()), unix.LOCK_EX)
		stopSignals()
		require.NoError(t, err)
		requireSendfile(t, data, expected)
		require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	}
}

// Linux 6.1 splits these writes at a page that it does not hold, and O_DSYNC commits each part.
func testLateAppendFlag(t *testing.T, cluster *testCluster) {
	requireWholeAppends(t, cluster, 3000, os.O_RDWR, func(descriptor int, record []byte) (int, error) {
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_APPEND); err != nil {
			return 0, err
		}
		return unix.Write(descriptor, record)
	})
}

// writeMapping has the kernel write mapping, because a page fault in Go code would block the garbage collector.
func writeMapping(t *testing.T, mapping, data []byte) {
	source := openFile(t, t.TempDir()+"/source", os.O_CREATE|os.O_RDWR)
	_, err := source.Write(data)
	require.NoError(t, err)
	_, err = source.ReadAt(mapping, 0)
	require.NoError(t, err)
}

// An open, a stat and the first page read after an append each raise the kernel's size.
func testRaisedSizeKeepsMappedWrites(t *testing.T, cluster *testCluster) {
	const size = 1000
	for round := range 50 {
		name := fmt.Sprint("/", round)
		file := openFile(t, cluster.west+name, os.O_CREATE|os.O_RDWR)
		if round%2 == 0 {
			require.NoError(t, file.Truncate(size))
		} else {
			appendData(t, file.Name(), make([]byte, size))
		}
		expected := bytes.Repeat([]byte{7}, size)
		writeMapping(t, mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE), expected)
		_, err := openFile(t, file.Name(), os.O_RDONLY).Stat()
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		requireContent(t, cluster.east+name, expected)
	}
}

func testWriteRemovesCapabilities(t *testing.T, cluster *testCluster) {
	if os.Geteuid() != 0 {
		t.Skip("setting capabilities needs root")
	}
	const name = "security.capability"
	// Revision 2, with CAP_CHOWN permitted.
	capabilities := append([]byte{0, 0, 0, 2, 1}, make([]byte, 15)...)
	writeFile(t, cluster.east+"/program", []byte("old"))
	require.NoError(t, unix.Setxattr(cluster.east+"/program", name, capabilities, 0))
	appendData(t, cluster.west+"/program", []byte("new"))
	_, err := unix.Getxattr(cluster.east+"/program", name, nil)
	assert.ErrorIs(t, err, unix.ENODATA)
}

// Each write makes the kernel discard the replies in progress, and with them a change of permissions.
func testPermissionsUnderWriter(t *testing.T, cluster *testCluster) {
	written := openFile(t, cluster.west+"/file", os.O_CREATE|os.O_WRONLY)
	require.NoError(t, written.Sync())
	defer repeatInBackground(t, func(int) error {
		_, err := written.WriteAt([]byte{1}, 0)
		return err
	})()
	directory := openFile(t, cluster.west, os.O_RDONLY)
	for round := range 40 {
		isAllowed := round%2 == 1
		require.NoError(t, os.Chmod(cluster.east+"/file", map[bool]os.FileMode{false: 0o600, true: 0o644}[isAllowed]))
		err := runAsNobody(t, func() error {
			descriptor, err := unix.Openat(int(directory.Fd()), "file", unix.O_RDONLY, 0)
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		})
		if isAllowed {
			require.NoError(t, err, "round %d", round)
		} else {
			require.ErrorIs(t, err, unix.EACCES, "round %d", round)
		}
	}
}

// RLIMIT_FSIZE ends these calls where the kernel could also have split them.
func testShortAppends(t *testing.T, cluster *testCluster) {
	const sizeLimit = 8192
	data, next := generateData(1, 64<<10), generateData(2, 100)
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	for index, segments := range [][][]byte{{data}, {data[:sizeLimit], data[sizeLimit:]}} {
		name := fmt.Sprint("/", index)
		file := openFile(t, cluster.west+name, os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: sizeLimit, Max: original.Max}))
		size, err := unix.Writev(int(file.Fd()), segments)
		require.NoError(t, errors.Join(err, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)))
		require.Equal(t, sizeLimit, size)
		_, err = file.Write(next)
		require.NoError(t, errors.Join(err, file.Close()))
		requireContent(t, cluster.east+name, slices.Concat(data[:sizeLimit], next))
	}
}

// Each call fills one request. If the kernel split it, O_DSYNC would commit each part.
func testLargestAppends(t *testing.T, cluster *testCluster) {
	for size, write := range map[int]func(descriptor int, record []byte) (int, error){
		1020 << 10: func(descriptor int, record []byte) (int, error) {
			return unix.Write(descriptor, append([]byte{0}, record...)[1:])
		},
		// Go aligns a buffer of this size to a page, so no segment touches two.
		256 * 256: func(descriptor int, record []byte) (int, error) {
			return unix.Writev(descriptor, slices.Collect(slices.Chunk(record, 256)))
		},
	} {
		requireWholeAppends(t, cluster, size, os.O_WRONLY|os.O_APPEND, write)
	}
}

// requireWholeAppends has three mounts append records of size bytes at once.
func requireWholeAppends(t *testing.T, cluster *testCluster, size, flags int, write func(descriptor int, record []byte) (int, error)) {
	const recordCount = 8
	name := fmt.Sprint("/", size)
	writeFile(t, cluster.east+name, nil)
	var writers sync.WaitGroup
	var expected []byte
	for writer, directory := range []string{cluster.east, cluster.west, cluster.europe} {
		file := openFile(t, directory+name, flags|unix.O_DSYNC)
		for index := range recordCount {
			expected = append(expected, byte(writer*recordCount+index))
		}
		writers.Go(func() {
			for index := range recordCount {
				count, err := write(int(file.Fd()), bytes.Repeat([]byte{byte(writer*recordCount + index)}, size))
				assert.NoError(t, err)
				assert.Equal(t, size, count)
			}
		})
	}
	writers.Wait()
	content, err := os.ReadFile(cluster.east + name)
	require.NoError(t, err)
	var actual []byte
	for record := range slices.Chunk(content, size) {
		require.Equal(t, size, bytes.Count(record, record[:1]), "record %d of %d bytes is torn", len(actual), size)
		actual = append(actual, record[0])
	}
	assert.ElementsMatch(t, expected, actual)
}

// The first READ raises the size while it locks the last page. The supervisor must
// notice that its store is blocked, although /proc belongs to another PID namespace.
func TestSendfileAfterAppendUnderForeignProc(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		log := openFile(t, cluster.addMountInPIDNamespace(t, "west")+"/log", os.O_CREATE|os.O_RDWR|os.O_APPEND)
		expected := generateData(1, 100)
		_, err := log.Write(expected)
		require.NoError(t, err)
		var actual []byte
		read := startCall(func() (err error) {
			actual, err = readWithSendfile(log)
			return err
		})
		waitUntil(t, "sendfile has returned", func() bool { return len(read.result) > 0 })
		require.NoError(t, <-read.result)
		requireEqualData(t, expected, actual, "sendfile")
	})
}
