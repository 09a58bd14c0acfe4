package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// flaggedWriter is one way to write data at offset with RWF flags. It returns the count or the negative errno.
type flaggedWriter func(t *testing.T, file *os.File, data []byte, offset int64, flags int) int64

func writeWithAIO(t *testing.T, file *os.File, data []byte, offset int64, flags int) int64 {
	return runAsynchronousIO(t, asynchronousWrite, file, data, offset, flags)
}

func writeWithRing(t *testing.T, file *os.File, data []byte, offset int64, flags int) int64 {
	return runOnRing(t, ringEntry{
		opcode: ringWrite, descriptor: int32(file.Fd()), offset: offset,
		buffer: unsafe.SliceData(data), size: uint32(len(data)), flags: uint32(flags),
	})
}

func writeWithSystemCall(_ *testing.T, file *os.File, data []byte, offset int64, flags int) int64 {
	count, err := unix.Pwritev2(int(file.Fd()), [][]byte{data}, offset, flags)
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		return -int64(errno)
	}
	return int64(count)
}

func TestUnidentifiedWritesOfAIO(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) { runUnidentifiedWrites(t, cluster, writeWithAIO) })
}

func TestUnidentifiedWritesOfRing(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) { runUnidentifiedWrites(t, cluster, writeWithRing) })
}

func TestUnidentifiedWritesOfHiddenCallers(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		runUnidentifiedWrites(t, cluster.hideWesternCallers(t), writeWithSystemCall)
	})
}

// runUnidentifiedWrites runs each test for one kind of write whose flags the western daemon cannot read.
func runUnidentifiedWrites(t *testing.T, cluster *testCluster, write flaggedWriter) {
	for mode, openFlags := range map[string]int{"write_only": os.O_WRONLY, "read_write": os.O_RDWR, "direct": os.O_WRONLY | unix.O_DIRECT} {
		for name, test := range map[string]func(*testing.T, *testCluster, flaggedWriter, int){
			"outdated_size":      testWriteAtOutdatedSize,
			"racing_append_flag": testRacingAppendFlag,
			"shared_log":         testAppendsToSharedLog,
			"rotated_log":        testAppendsToRotatedLog,
			"database":           testDatabaseWrites,
			"no_append_flag":     testNoAppendFlag,
		} {
			cluster.runInDirectory(t, mode+"_"+name, func(t *testing.T, cluster *testCluster) { test(t, cluster, write, openFlags) })
		}
	}
}

// testWriteAtOutdatedSize appends with RWF_APPEND after another mount has changed the size. The repeated call must succeed.
func testWriteAtOutdatedSize(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	for index, test := range []struct {
		extraFlags int
		saved      string
	}{{0, "head east "}, {os.O_TRUNC, "east "}, {0, "e "}} {
		name := fmt.Sprint("/", index)
		writeFile(t, cluster.west+name, []byte("head "))
		writer := openFile(t, cluster.west+name, openFlags|test.extraFlags)
		writeFile(t, cluster.east+name, []byte(test.saved))
		result := write(t, writer, []byte("west"), 1, unix.RWF_APPEND)
		if result < 0 {
			require.Equal(t, -int64(unix.ESTALE), result, test.saved)
			require.NoError(t, writer.Sync())
			requireContent(t, cluster.europe+name, []byte(test.saved))
			// Before Linux 6.6 this descriptor writes through the page cache, and a refusal then leaves the kernel's size.
			if openFlags == os.O_RDWR {
				getStatus(t, writer.Name())
			}
			result = write(t, writer, []byte("west"), 1, unix.RWF_APPEND)
		}
		require.EqualValues(t, 4, result, test.saved)
		require.NoError(t, writer.Close())
		requireContent(t, cluster.europe+name, []byte(test.saved+"west"))
	}
}

// appendBesideEast requires that a log holds exactly the eastern records and the western ones for which appendRecord reports true.
func appendBesideEast(t *testing.T, cluster *testCluster, openFlags int, appendRecord func(*os.File, []byte) bool) {
	const recordCount = 40
	writeFile(t, cluster.west+"/log", nil)
	writer, appender := openFile(t, cluster.west+"/log", openFlags), openFile(t, cluster.east+"/log", os.O_WRONLY|os.O_APPEND)
	var eastRecords, westRecords [][]byte
	stop := sync.OnceFunc(repeatInBackground(t, func(number int) error {
		eastRecords = append(eastRecords, fmt.Appendf(nil, "east-%d\n", number))
		_, err := appender.Write(eastRecords[number])
		return errors.Join(err, appender.Sync())
	}))
	defer stop()
	for number := range recordCount {
		if record := fmt.Appendf(nil, "w-%d\n", number); appendRecord(writer, record) {
			westRecords = append(westRecords, record)
		}
		if number%4 == 0 {
			require.NoError(t, writer.Sync())
		}
	}
	stop()
	require.NoError(t, writer.Close())
	content, err := os.ReadFile(cluster.europe + "/log")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Concat(eastRecords, westRecords), slices.Collect(bytes.Lines(content)))
}

func testRacingAppendFlag(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	appendBesideEast(t, cluster, openFlags, func(file *os.File, record []byte) bool {
		result := write(t, file, record, 0, unix.RWF_APPEND)
		require.Contains(t, []int64{int64(len(record)), -int64(unix.ESTALE)}, result)
		return result > 0
	})
}

func testAppendsToSharedLog(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	appendBesideEast(t, cluster, openFlags|os.O_APPEND, func(file *os.File, record []byte) bool {
		require.EqualValues(t, len(record), write(t, file, record, 0, 0))
		return true
	})
}

// testAppendsToRotatedLog moves the kernel's size both ways during the appends. None may be taken for one with RWF_NOAPPEND.
func testAppendsToRotatedLog(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	appender := openFile(t, cluster.west+"/log", openFlags|os.O_APPEND|visibleCreateFlags)
	defer repeatInBackground(t, func(number int) error { return os.Truncate(cluster.east+"/log", int64(number%2*1000)) })()
	defer repeatInBackground(t, func(int) error { return unix.Stat(appender.Name(), new(unix.Stat_t)) })()
	for range 60 {
		require.EqualValues(t, 4, write(t, appender, []byte("west"), 0, 0))
	}
}

// testDatabaseWrites lets two mounts take turns under a lock. Each overwrites the other's last page, and extends the file.
func testDatabaseWrites(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	files := []*os.File{openFile(t, cluster.west+"/table", openFlags|visibleCreateFlags), openFile(t, cluster.east+"/table", os.O_RDWR)}
	var expected []byte
	for turn := range 6 {
		file, offset := files[turn%2], max(len(expected)-testPageSize, 0)
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
		// The kernel splits the last write into three requests.
		for index, size := range []int{testPageSize, testPageSize, 2<<20 + testPageSize} {
			data := generateData(byte(3*turn+index), size)
			require.EqualValues(t, size, write(t, file, data, int64(offset), 0), "turn %d, offset %d", turn, offset)
			expected, offset = append(expected[:offset], data...), offset+size
		}
		require.EqualValues(t, testPageSize, write(t, file, expected[:testPageSize], 0, unix.RWF_DSYNC))
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_UN))
	}
	requireContent(t, cluster.europe+"/table", expected)
}

// testNoAppendFlag also passes before Linux 6.9, which has no RWF_NOAPPEND and returns the same error.
func testNoAppendFlag(t *testing.T, cluster *testCluster, write flaggedWriter, openFlags int) {
	writeFile(t, cluster.west+"/log", []byte("head "))
	appender := openFile(t, cluster.west+"/log", openFlags|os.O_APPEND)
	require.Equal(t, -int64(unix.EOPNOTSUPP), write(t, appender, []byte("HEAD"), 0, unix.RWF_NOAPPEND))
	require.EqualValues(t, 4, write(t, appender, []byte("west"), 0, 0))
	require.NoError(t, appender.Close())
	requireContent(t, cluster.europe+"/log", []byte("head west"))
}

// The kernel's stack tells a truncation of io_uring from the rollback of a write, also at an outdated size.
func TestTruncationWithRing(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		if os.Geteuid() != 0 {
			t.Skip("reading a kernel stack needs root")
		}
		writeFile(t, cluster.west+"/log", []byte("head "))
		writer := openFile(t, cluster.west+"/log", os.O_WRONLY|unix.O_DIRECT)
		appendAndClose(t, cluster.east+"/log", []byte("east"))
		unreadable := mapFile(t, openFile(t, "/dev/zero", os.O_RDONLY), testPageSize, unix.PROT_NONE)
		require.Equal(t, -int64(unix.EFAULT), writeWithRing(t, writer, unreadable, 0, 0))
		require.NoError(t, writer.Sync())
		requireContent(t, cluster.europe+"/log", []byte("head east"))

		result := runOnRing(t, ringEntry{opcode: ringTruncate, descriptor: int32(writer.Fd()), offset: 5})
		if result == -int64(unix.EINVAL) {
			t.Skip("Linux has IORING_OP_FTRUNCATE since 6.9")
		}
		assert.Zero(t, result)
		require.NoError(t, writer.Close())
		requireContent(t, cluster.europe+"/log", []byte("head "))
	})
}

// The opcodes of struct io_uring_sqe.
const (
	ringRead     = 22
	ringWrite    = 23
	ringTruncate = 55
)

// ringEntry is struct io_uring_sqe. The zero value does nothing.
type ringEntry struct {
	opcode, _   uint8
	_           uint16
	descriptor  int32
	offset      int64
	buffer      *byte
	size, flags uint32
	_           [4]uint64
}

// runOnRing runs one operation of io_uring, and returns its count or negative errno.
func runOnRing(t *testing.T, entry ringEntry) int64 {
	t.Helper()
	// These are indexes of 32-bit fields in struct io_uring_params, and the other constants of linux/io_uring.h.
	const submissionTailIndex, completionTailIndex, completionsIndex, entriesOffset, getEvents = 11, 21, 25, 0x10000000, 1
	// The operation is cancelled if its thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var parameters [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno == unix.ENOSYS || errno == unix.EPERM {
		t.Skipf("io_uring is unavailable: %v", errno)
	}
	require.Zero(t, errno)
	defer unix.Close(int(ring))
	var regions [2][]byte
	for index, offset := range []int64{0, entriesOffset} {
		region, err := unix.Mmap(int(ring), offset, testPageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		defer func() { assert.NoError(t, unix.Munmap(region)) }()
		regions[index] = region
	}
	getField := func(offset uint32) *int32 { return (*int32)(unsafe.Pointer(&regions[0][offset])) }
	var pinner runtime.Pinner
	pinner.Pin(entry.buffer)
	defer pinner.Unpin()
	copy(regions[1], unsafe.Slice((*byte)(unsafe.Pointer(&entry)), unsafe.Sizeof(entry)))
	*getField(parameters[submissionTailIndex]) = 1
	for *getField(parameters[completionTailIndex]) == 0 {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 1, getEvents, 0, 0)
		require.Contains(t, []unix.Errno{0, unix.EINTR}, errno)
	}
	// The result follows the 64 bits of user_data.
	return int64(*getField(parameters[completionsIndex] + 8))
}
