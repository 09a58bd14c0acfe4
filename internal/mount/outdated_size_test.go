package mount_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/volume"
)

// In each test the western kernel has a size or a page from just before the east's save.
func TestOutdatedKernelSizeDestroysNothing(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "append_flags", testAppendFlags)
		cluster.runInDirectory(t, "concurrent_append_flags", testConcurrentAppendFlags)
		cluster.runInDirectory(t, "changes_at_outdated_size", testChangesAtOutdatedSize)
		cluster.runInDirectory(t, "writes_at_outdated_size", testWritesAtOutdatedSize)
		cluster.runInDirectory(t, "truncation_after_extension", testTruncationAfterExtension)
		clusters := map[string]*testCluster{"visible_": cluster}
		if os.Geteuid() == 0 {
			clusters["hidden_"] = cluster.hideWesternCallers(t)
			clusters["hidden_"].runInDirectory(t, "ambiguous_truncation", testAmbiguousTruncation)
			// This daemon sees its callers but not their calls, as under Yama.
			untraced := cluster.addForegroundMount(t, "west", startWithoutTracing)
			(&testCluster{cluster.Cluster, cluster.east, untraced, cluster.europe}).runInDirectory(t, "untraced", testAmbiguousTruncation)
		}
		for prefix, cluster := range clusters {
			cluster.runInDirectory(t, prefix+"stores", testStoresAfterRemoteAppend)
			cluster.runInDirectory(t, prefix+"seek_end", testSeekEndAfterRemoteResize)
			cluster.runInDirectory(t, prefix+"append_flag_under_lock", testAppendFlagUnderLock)
			cluster.runInDirectory(t, prefix+"unambiguous_writes", testUnambiguousWrites)
			cluster.runInDirectory(t, prefix+"failed_async_write_after_truncation", testFailedAsynchronousWriteAfterTruncation)
			cluster.runInDirectory(t, prefix+"failed_async_write", testFailedAsynchronousWrite)
			cluster.runInDirectory(t, prefix+"failed_async_write_after_fallocate", testFailedAsynchronousWriteAfterFallocate)
			cluster.runInDirectory(t, prefix+"read_into_mapping", testReadIntoMapping)
			cluster.runInDirectory(t, prefix+"running_program", testTruncatingOpenOfRunningProgram)
			cluster.runInDirectory(t, prefix+"sync_flag", testSynchronousWriteFlag)
		}
	})
}

func TestCallsSurviveConcurrentRecalls(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "split_appends", testSplitAppends)
		cluster.runInDirectory(t, "read_into_recalled_mapping", testReadIntoRecalledMapping)
	})
}

func appendAndClose(t *testing.T, path string, data []byte) {
	t.Helper()
	file := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	_, err := file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

func writeWithFlags(file *os.File, text string, flags int) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, 0, flags)
	return err
}

// The opcodes of struct iocb.
const (
	asynchronousRead = iota
	asynchronousWrite
)

// runAsynchronousIO runs one Linux AIO operation, and returns its count or negative errno.
func runAsynchronousIO(t *testing.T, opcode uint16, file *os.File, buffer []byte, offset int64, flags int) int64 {
	t.Helper()
	contextID, destroy := createAIOContext(t)
	defer destroy()
	return runInAIOContext(t, contextID, opcode, file, buffer, offset, flags)
}

// createAIOContext serves repeated operations, because destroy takes about 50 ms.
func createAIOContext(t *testing.T) (contextID uintptr, destroy func()) {
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&contextID)), 0)
	require.Zero(t, errno)
	return contextID, func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) }
}

func runInAIOContext(t *testing.T, contextID uintptr, opcode uint16, file *os.File, buffer []byte, offset int64, flags int) int64 {
	t.Helper()
	request := &struct {
		_            [3]uint32
		flags        uint32
		opcode, _    uint16
		descriptor   uint32
		buffer       *byte
		size, offset int64
		_            [2]uint64
	}{flags: uint32(flags), opcode: opcode, descriptor: uint32(file.Fd()), buffer: unsafe.SliceData(buffer), size: int64(len(buffer)), offset: offset}
	var pinner runtime.Pinner
	pinner.Pin(request)
	defer pinner.Unpin()
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, contextID, 1, uintptr(unsafe.Pointer(&request)))
	if errno != 0 {
		return -int64(errno)
	}
	var event struct{ _, _, result, _ int64 }
	for errno = unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, contextID, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno)
	return event.result
}

func testAppendFlags(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.west+"/log", []byte("head "))
	writer := openFile(t, cluster.west+"/log", os.O_WRONLY)
	appendAndClose(t, cluster.east+"/log", []byte("east "))
	require.NoError(t, errors.Join(writeWithFlags(writer, "west", unix.RWF_APPEND), writer.Close()))
	requireContent(t, cluster.europe+"/log", []byte("head east west"))

	appender := openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_APPEND)
	// Linux has RWF_NOAPPEND since 6.9.
	if err := writeWithFlags(appender, "HEAD", unix.RWF_NOAPPEND); !errors.Is(err, unix.EOPNOTSUPP) {
		require.NoError(t, errors.Join(err, appender.Close()))
		requireContent(t, cluster.europe+"/log", []byte("HEAD east west"))
	}
}

func testAppendFlagUnderLock(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.west+"/log", []byte("head "))
	writer := openFile(t, cluster.west+"/log", os.O_WRONLY)
	appendAndClose(t, cluster.east+"/log", []byte("east "))
	require.NoError(t, errors.Join(unix.Flock(int(writer.Fd()), unix.LOCK_EX), writeWithFlags(writer, "west", unix.RWF_APPEND), writer.Close()))
	requireContent(t, cluster.europe+"/log", []byte("head east west"))
}

// The kernel sends each write in two requests, and each writev in three.
func testSplitAppends(t *testing.T, cluster *testCluster) {
	requireWholeAppends(t, cluster, 1<<20+1, os.O_WRONLY|os.O_APPEND, unix.Write)
	requireWholeAppends(t, cluster, 600*16, os.O_WRONLY|os.O_APPEND, func(descriptor int, record []byte) (int, error) {
		return unix.Writev(descriptor, slices.Collect(slices.Chunk(record, 16)))
	})
}

// Unlike os.File, these calls are not repeated after EINTR.
func testChangesAtOutdatedSize(t *testing.T, cluster *testCluster) {
	writer := openFile(t, cluster.west+"/file", os.O_WRONLY|visibleCreateFlags)
	appendAndClose(t, cluster.east+"/file", []byte("east"))
	require.NoError(t, unix.Ftruncate(int(writer.Fd()), 0))
	appendAndClose(t, cluster.east+"/file", []byte("east"))
	require.NoError(t, errors.Join(writeWithFlags(writer, "west", 0), writer.Close()))
	requireContent(t, cluster.europe+"/file", []byte("west"))
}

// The eastern records are unsaved when the western kernel chooses an offset.
func testConcurrentAppendFlags(t *testing.T, cluster *testCluster) {
	for name, flags := range map[string]int{"/write-only": os.O_WRONLY, "/read-write": os.O_RDWR} {
		writeFile(t, cluster.west+name, nil)
		writer, appender := openFile(t, cluster.west+name, flags), openFile(t, cluster.east+name, os.O_WRONLY|os.O_APPEND)
		for range 5 {
			require.NoError(t, writeWithFlags(appender, "east ", 0))
			require.NoError(t, errors.Join(writeWithFlags(writer, "west ", unix.RWF_APPEND), appender.Sync(), writer.Sync()))
		}
		content, err := os.ReadFile(cluster.europe + name)
		require.NoError(t, err)
		require.ElementsMatch(t, bytes.Fields(bytes.Repeat([]byte("east west "), 5)), bytes.Fields(content), name)
	}
}

// An identified write means what it says, also at the kernel's size.
func testWritesAtOutdatedSize(t *testing.T, cluster *testCluster) {
	for index, flags := range []int{os.O_WRONLY, os.O_RDWR} {
		prefix := "/" + strconv.Itoa(index)
		rewriter := openFile(t, cluster.west+prefix+"rewritten", flags|visibleCreateFlags|os.O_TRUNC)
		writeFile(t, cluster.east+prefix+"rewritten", []byte("east"))
		require.NoError(t, writeWithFlags(rewriter, "west", 0), "after O_TRUNC")

		rangeWriter := openFile(t, cluster.west+prefix+"ranges", flags|visibleCreateFlags)
		require.NoError(t, writeAt(openFile(t, cluster.east+prefix+"ranges", os.O_WRONLY), []byte("east"), 4))
		require.NoError(t, writeWithFlags(rangeWriter, "west", 0), "into a hole")
	}
	writeFile(t, cluster.east+"/failed", []byte("head "))
	writer := openFile(t, cluster.west+"/failed", os.O_WRONLY|unix.O_DIRECT)
	appendAndClose(t, cluster.east+"/failed", []byte("east"))
	require.ErrorIs(t, writeAt(writer, []byte("x"), volume.MaxFileSize), unix.EFBIG)
	require.NoError(t, errors.Join(writer.Truncate(5), writer.Close()), "ftruncate to the kernel's size after a failed write")
	requireContent(t, cluster.europe+"/failed", []byte("head "))
}

// A hidden caller's ftruncate to the kernel's outdated size equals a rollback, so it fails until the kernel has the current size.
func testAmbiguousTruncation(t *testing.T, cluster *testCluster) {
	writer := openFile(t, cluster.west+"/file", os.O_WRONLY|visibleCreateFlags)
	require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, 4))
	appendAndClose(t, cluster.east+"/file", []byte("east"))
	require.ErrorIs(t, unix.Ftruncate(int(writer.Fd()), 4), unix.ESTALE)
	requireContent(t, cluster.europe+"/file", []byte("\x00\x00\x00\x00east"))
	// fstat waits this long for the proof that no call holds the old size. Only after that timeout may the refusal repeat.
	const confirmationTimeout = 100 * time.Millisecond
	startTime := time.Now()
	require.NoError(t, unix.Fstat(int(writer.Fd()), new(unix.Stat_t)))
	mayHaveTimedOut := time.Since(startTime) >= confirmationTimeout
	waitUntil(t, "ftruncate succeeds", func() bool {
		err := unix.Ftruncate(int(writer.Fd()), 4)
		if mayHaveTimedOut && errors.Is(err, unix.ESTALE) {
			requireContent(t, cluster.europe+"/file", []byte("\x00\x00\x00\x00east"))
			return false
		}
		require.NoError(t, err)
		return true
	})
	require.NoError(t, writer.Close())
	requireContent(t, cluster.europe+"/file", make([]byte, 4))
}

// Unlike os.File, writeWithFlags does not repeat a call after EINTR.
func testUnambiguousWrites(t *testing.T, cluster *testCluster) {
	for index, flags := range []int{os.O_WRONLY, os.O_RDWR} {
		prefix := "/" + strconv.Itoa(index)
		holder := openFile(t, cluster.west+prefix+"locked", flags|visibleCreateFlags)
		appendAndClose(t, cluster.east+prefix+"locked", []byte("east"))
		require.NoError(t, errors.Join(unix.Flock(int(holder.Fd()), unix.LOCK_EX), writeWithFlags(holder, "west", 0)), "after a lock")

		writeFile(t, cluster.west+prefix+"reopened", nil)
		appendAndClose(t, cluster.east+prefix+"reopened", []byte("east"))
		require.NoError(t, writeWithFlags(openFile(t, cluster.west+prefix+"reopened", flags), "west", 0), "after an open")
	}
	writeFile(t, cluster.west+"/log", nil)
	appendAndClose(t, cluster.west+"/log", []byte("west"))
	require.NoError(t, unix.Ftruncate(int(openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_APPEND).Fd()), 0))

	table := openFile(t, cluster.west+"/table", os.O_CREATE|os.O_WRONLY)
	defer repeatInBackground(t, func(int) error { return unix.Stat(table.Name(), new(unix.Stat_t)) })()
	for offset := range int64(200) {
		for range 2 {
			_, err := unix.Pwrite(int(table.Fd()), []byte("w"), offset)
			require.NoError(t, err, "beside stat")
		}
	}
	require.NoError(t, errors.Join(table.Truncate(0), unix.Fallocate(int(table.Fd()), 0, 0, 10), unix.Ftruncate(int(table.Fd()), 50)), "after fallocate")
}

func testFailedAsynchronousWriteAfterTruncation(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/log", generateData(1, 100))
	writer := openFile(t, cluster.west+"/log", os.O_WRONLY|unix.O_DIRECT)
	writeFile(t, cluster.east+"/log", []byte("head "))
	require.EqualValues(t, 5, getStatus(t, writer.Name()).Size)
	appendAndClose(t, cluster.east+"/log", []byte("one"))
	require.Equal(t, -int64(unix.EFAULT), runAsynchronousIO(t, asynchronousWrite, writer, mapFile(t, openFile(t, "/dev/zero", os.O_RDONLY), testPageSize, unix.PROT_NONE), 0, 0))
	require.NoError(t, writer.Close())
	requireContent(t, cluster.europe+"/log", []byte("head one"))
}

func testTruncationAfterExtension(t *testing.T, cluster *testCluster) {
	for path, extendFile := range map[string]func(*os.File) error{
		"/allocated": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, 10) },
		"/written":   func(file *os.File) error { return writeAt(file, make([]byte, 10), 0) },
	} {
		writeFile(t, cluster.east+path, nil)
		writer := openFile(t, cluster.west+path, map[string]int{"/allocated": os.O_WRONLY, "/written": os.O_RDWR}[path])
		require.NoError(t, extendFile(writer))
		appendAndClose(t, cluster.east+path, []byte("east"))
		require.NoError(t, errors.Join(unix.Ftruncate(int(writer.Fd()), 10), writer.Close()), path)
		requireContent(t, cluster.europe+path, make([]byte, 10))
	}
}

func testFailedAsynchronousWriteAfterFallocate(t *testing.T, cluster *testCluster) {
	for _, failure := range []struct {
		errno  unix.Errno
		buffer []byte
		offset int64
	}{
		{unix.EFBIG, []byte("x"), volume.MaxFileSize},
		{unix.EFAULT, mapFile(t, openFile(t, "/dev/zero", os.O_RDONLY), testPageSize, unix.PROT_NONE), 0},
	} {
		path := "/" + unix.ErrnoName(failure.errno)
		writeFile(t, cluster.east+path, []byte("head"))
		writer := openFile(t, cluster.west+path, os.O_WRONLY|unix.O_DIRECT)
		require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, 5))
		appendAndClose(t, cluster.east+path, []byte("east"))
		require.Equal(t, -int64(failure.errno), runAsynchronousIO(t, asynchronousWrite, writer, failure.buffer, failure.offset, 0))
		require.NoError(t, writer.Close())
		requireContent(t, cluster.europe+path, []byte("head\x00east"))
	}
}

func testReadIntoRecalledMapping(t *testing.T, cluster *testCluster) {
	const blockSize, blockCount = 16 * testPageSize, 16
	writeFile(t, cluster.west+"/file", make([]byte, blockSize*blockCount))
	mapping, writer := openMapping(t, cluster.west+"/file", blockSize*blockCount), openFile(t, cluster.east+"/file", os.O_WRONLY)
	expected := append(generateData(1, blockSize*blockCount), 'e')
	stop := sync.OnceFunc(repeatInBackground(t, func(int) error { return errors.Join(writeAt(writer, []byte("e"), blockSize*blockCount), writer.Sync()) }))
	defer stop()
	for offset := 0; offset < blockSize*blockCount; offset += blockSize {
		name := "/" + strconv.Itoa(offset)
		writeFile(t, cluster.europe+name, expected[offset:offset+blockSize])
		// O_APPEND makes the read direct on every kernel.
		_, err := openFile(t, cluster.west+name, os.O_RDWR|os.O_APPEND).ReadAt(mapping.memory[offset:offset+blockSize], 0)
		require.NoError(t, err)
	}
	stop()
	require.NoError(t, mapping.syncPages())
	requireContent(t, cluster.europe+"/file", expected)
}

func testStoresAfterRemoteAppend(t *testing.T, cluster *testCluster) {
	header, records := bytes.Repeat([]byte("h"), 100), bytes.Repeat([]byte("r"), 8000)
	writeFile(t, cluster.west+"/log", header)
	mapping := openMapping(t, cluster.west+"/log", testPageSize)
	appendAndClose(t, cluster.east+"/log", records)
	expected := slices.Concat(header, records)
	for _, offset := range []int{150, 0} {
		expected[offset] = 'S'
		require.NoError(t, errors.Join(mapping.storeData([]byte("S"), offset), mapping.syncPages()))
		getStatus(t, mapping.file.Name())
	}
	requireContent(t, cluster.europe+"/log", expected)
}

// The drop of the cached page makes the kernel discard the reply for lseek.
func testSeekEndAfterRemoteResize(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", generateData(1, 10))
	writer, reader := openFile(t, cluster.west+"/file", os.O_WRONLY), openFile(t, cluster.west+"/file", os.O_RDONLY)
	memory := mapFile(t, reader, 10, unix.PROT_READ)
	for round := range int64(24) {
		_, err := readMapping(memory)
		require.NoError(t, err)
		expected := 100 + round + round%2*1000
		require.NoError(t, os.Truncate(cluster.east+"/file", expected))
		actual, err := writer.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "round %d", round)
	}
}

func testFailedAsynchronousWrite(t *testing.T, cluster *testCluster) {
	unreadable, err := unix.Mmap(-1, 0, testPageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(unreadable)) }()
	writeFile(t, cluster.east+"/log", []byte("head "))
	writer := openFile(t, cluster.west+"/log", os.O_WRONLY|unix.O_DIRECT)
	appendAndClose(t, cluster.east+"/log", []byte("one "))
	_, err = unix.Fgetxattr(int(writer.Fd()), "security.capability", nil)
	require.ErrorIs(t, err, unix.ENODATA)
	require.Equal(t, -int64(unix.EFAULT), runAsynchronousIO(t, asynchronousWrite, writer, unreadable, 0, 0))
	appendAndClose(t, cluster.east+"/log", []byte("two"))
	require.Equal(t, -int64(unix.EFBIG), runAsynchronousIO(t, asynchronousWrite, writer, []byte("x"), volume.MaxFileSize, 0))
	require.NoError(t, writer.Sync())
	requireContent(t, cluster.europe+"/log", []byte("head one two"))

	require.ErrorIs(t, writeAt(writer, []byte("x"), volume.MaxFileSize), unix.EFBIG)
	getStatus(t, writer.Name())
	require.NoError(t, errors.Join(writer.Truncate(5), writer.Close()), "ftruncate after a failed write")
	requireContent(t, cluster.europe+"/log", []byte("head "))
}

func testReadIntoMapping(t *testing.T, cluster *testCluster) {
	const blockSize = 2 * testPageSize
	writeFile(t, cluster.west+"/file", generateData(1, 2*blockSize))
	mapping, block := openMapping(t, cluster.west+"/file", 2*blockSize), generateData(2, blockSize)
	requireMapping(t, mapping.memory, generateData(1, 2*blockSize))
	require.NoError(t, errors.Join(writeAt(mapping.file, block, 0), mapping.file.Sync()))
	_, err := mapping.file.ReadAt(mapping.memory[blockSize:], 0)
	require.NoError(t, errors.Join(err, mapping.syncPages()))
	requireContent(t, cluster.east+"/file", slices.Concat(block, block))
}

func testTruncatingOpenOfRunningProgram(t *testing.T, cluster *testCluster) {
	source, err := exec.LookPath("sleep")
	require.NoError(t, err)
	program, err := os.ReadFile(source)
	require.NoError(t, errors.Join(err, os.WriteFile(cluster.east+"/sleep", program, 0o755)))
	command := exec.Command(cluster.west+"/sleep", "600")
	require.NoError(t, command.Start())
	_, err = os.OpenFile(command.Path, os.O_RDONLY|os.O_TRUNC, 0)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.ErrorIs(t, err, unix.ETXTBSY)
	require.NoError(t, openFile(t, command.Path, os.O_RDONLY).Sync())
	requireContent(t, cluster.east+"/sleep", program)
}

func testSynchronousWriteFlag(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.west+"/file", []byte("old"))
	writer := openFile(t, cluster.west+"/file", os.O_WRONLY)
	for text, flag := range map[string]int{"one": unix.RWF_SYNC, "two": unix.RWF_DSYNC} {
		require.NoError(t, writeWithFlags(writer, text, flag))
		requireContent(t, cluster.east+"/file", []byte(text))
	}
}
