package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testPageSize = 4096

// sharedMapping accesses its memory inside system calls, where a refused fault is EFAULT instead of SIGBUS.
type sharedMapping struct {
	file   *os.File
	memory []byte
	// source is the descriptor from which the kernel copies a store.
	source int
}

func openMapping(t *testing.T, path string, size int) *sharedMapping {
	file := openFile(t, path, os.O_RDWR)
	source, err := unix.MemfdCreate("source", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Close(source)) })
	return &sharedMapping{file, mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE), source}
}

func (mapping *sharedMapping) storeData(data []byte, offset int) error {
	if _, err := unix.Pwrite(mapping.source, data, 0); err != nil {
		return err
	}
	_, err := unix.Pread(mapping.source, mapping.memory[offset:offset+len(data)], 0)
	return err
}

func (mapping *sharedMapping) syncPages() error { return unix.Msync(mapping.memory, unix.MS_SYNC) }

func (mapping *sharedMapping) closeFile() error {
	return errors.Join(unix.Munmap(mapping.memory), mapping.file.Close())
}

func requireMapping(t *testing.T, memory, expected []byte) {
	t.Helper()
	actual, err := readMapping(memory[:len(expected)])
	require.NoError(t, err)
	requireEqualData(t, expected, actual, "mapping")
}

func writeAt(file *os.File, data []byte, offset int) error {
	_, err := file.WriteAt(data, int64(offset))
	return err
}

func TestPageCacheOfOneMount(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "write_then_store", testWriteThenStore)
		cluster.runInDirectory(t, "write_during_store", testWriteDuringStore)
		cluster.runInDirectory(t, "random_calls", testRandomPageCalls)
		cluster.runInDirectory(t, "sendfile_after_read", testSendfileAfterRead)
	})
}

func testWriteThenStore(t *testing.T, cluster *testCluster) {
	expected := generateData(1, 1000)
	writeFile(t, cluster.west+"/file", expected)
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	writer, appender := openFile(t, mapping.file.Name(), os.O_WRONLY), openFile(t, mapping.file.Name(), os.O_WRONLY|os.O_APPEND)
	for round := range byte(4) {
		requireMapping(t, mapping.memory, expected)
		expected[0], expected[100] = round, round
		require.NoError(t, errors.Join(writeAt(writer, expected[:1], 0), writer.Sync(), mapping.storeData(expected[100:101], 100)))
		_, err := appender.Write([]byte{round + 1})
		expected = append(expected, round+1)
		expected[200] = round
		require.NoError(t, errors.Join(err, mapping.storeData(expected[200:201], 200), mapping.syncPages()))
		requireContent(t, cluster.east+"/file", expected)
	}
}

// In each page, one thread stores and another writes at the same time, while a third makes the kernel drop and refill pages.
func testWriteDuringStore(t *testing.T, cluster *testCluster) {
	const pageCount, writeOffset = 1024, 2048
	for name, flags := range map[string]int{"write-only": os.O_WRONLY, "read-write": os.O_RDWR} {
		path := cluster.west + "/" + name
		require.NoError(t, openFile(t, path, os.O_CREATE|os.O_WRONLY).Truncate(pageCount*testPageSize))
		mapping, writer := openMapping(t, path, pageCount*testPageSize), openFile(t, path, flags)
		stop := repeatInBackground(t, func(int) error {
			_, err := writer.Stat()
			return err
		})
		expected := make([]byte, pageCount*testPageSize)
		for offset := 0; offset < len(expected); offset += testPageSize {
			expected[offset], expected[offset+writeOffset] = 'M', 'W'
			var group sync.WaitGroup
			group.Go(func() { assert.NoError(t, mapping.storeData([]byte{'M'}, offset)) })
			assert.NoError(t, writeAt(writer, []byte{'W'}, offset+writeOffset))
			group.Wait()
		}
		stop()
		require.NoError(t, mapping.syncPages())
		actual, err := os.ReadFile(cluster.east + "/" + name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "%s: %d stores and %d writes of %d", name, bytes.Count(actual, []byte{'M'}), bytes.Count(actual, []byte{'W'}), pageCount)
	}
}

func TestStoreAfterCachedWrite(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "locked_page", testStoreAfterWriteToLockedPage)
		cluster.runInDirectory(t, "evicted_page", testWriteToEvictedPage)
	})
}

// Other threads keep the page locked with their faults and write-backs, so that the drop after each write blocks.
func testStoreAfterWriteToLockedPage(t *testing.T, cluster *testCluster) {
	const roundCount, threadCount = 60, 3
	writeFile(t, cluster.west+"/file", make([]byte, testPageSize))
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	// O_APPEND makes the reads direct on every kernel.
	reader := openFile(t, mapping.file.Name(), os.O_RDWR|os.O_APPEND)
	for index := range threadCount {
		other := openMapping(t, mapping.file.Name(), testPageSize)
		defer repeatInBackground(t, func(round int) error {
			return errors.Join(other.storeData([]byte{byte(round)}, 1+index), unix.SyncFileRange(int(other.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		})()
	}
	for round := range byte(roundCount) {
		stored, actual := []byte{2*round + 1}, make([]byte, 1)
		require.NoError(t, errors.Join(writeAt(mapping.file, []byte{2 * round}, 0), mapping.storeData(stored, 0), mapping.syncPages()))
		_, err := reader.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, stored, actual, "round %d", round)
	}
}

// A write through the page cache holds the lock of an evicted page, and so must not wait for its drop.
func testWriteToEvictedPage(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.west+"/file", []byte("old"))
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	requireMapping(t, mapping.memory, []byte("old"))
	require.NoError(t, errors.Join(unix.Madvise(mapping.memory, unix.MADV_DONTNEED), unix.Fadvise(int(mapping.file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	require.NoError(t, errors.Join(writeAt(mapping.file, []byte("WW"), 0), mapping.storeData([]byte("S"), 0), mapping.syncPages()))
	requireContent(t, cluster.east+"/file", []byte("SWd"))
}

// Each change must be visible at once through every kind of descriptor.
func testRandomPageCalls(t *testing.T, cluster *testCluster) {
	const maxSize = 5 * testPageSize
	path, random := cluster.west+"/file", rand.New(rand.NewPCG(1, 1))
	expected := generateData(0, maxSize/2)
	writeFile(t, path, expected)
	mapping, reader := openMapping(t, path, maxSize), openFile(t, path, os.O_RDONLY)
	writers := []*os.File{mapping.file, openFile(t, path, os.O_WRONLY)}
	appender := openFile(t, path, os.O_RDWR|os.O_APPEND)
	readOnlyMemory := mapFile(t, reader, maxSize, unix.PROT_READ)
	reads := []func() ([]byte, error){
		func() ([]byte, error) { return readFromStart(reader) },
		func() ([]byte, error) { return readFromStart(mapping.file) },
		func() ([]byte, error) { return readFromStart(appender) },
		func() ([]byte, error) { return readWithSendfile(reader) },
		func() ([]byte, error) { return readWithSendfile(appender) },
		func() ([]byte, error) { return readMapping(mapping.memory[:len(expected)]) },
		func() ([]byte, error) { return readMapping(readOnlyMemory[:len(expected)]) },
	}
	resize := func(size int) { expected = slices.Concat(expected, make([]byte, maxSize))[:size] }
	for step := range 600 {
		offset := random.IntN(maxSize)
		data := generateData(byte(step), 1+random.IntN(min(maxSize-offset, 1<<random.IntN(14))))
		var err error
		change := random.IntN(12)
		switch {
		case change < 3:
			resize(max(len(expected), offset+len(data)))
			copy(expected[offset:], data)
			err = writeAt(writers[random.IntN(len(writers))], data, offset)
		case change < 8 && offset < len(expected):
			err = mapping.storeData(data[:copy(expected[offset:], data)], offset)
		case change == 8 && len(expected)+len(data) <= maxSize:
			expected = append(expected, data...)
			_, err = appender.Write(data)
		case change == 9:
			resize(offset)
			err = mapping.file.Truncate(int64(offset))
		case change == 10 && offset%4 == 0:
			expected = data
			err = os.WriteFile(path, data, 0o644)
		case change == 11:
			err = mapping.syncPages()
		}
		require.NoError(t, err, "change %d in step %d", change, step)
		if index := random.IntN(2 * len(reads)); index < len(reads) {
			actual, err := reads[index]()
			require.NoError(t, err, "read %d in step %d", index, step)
			requireEqualData(t, expected, actual, fmt.Sprintf("read %d after change %d in step %d", index, change, step))
		}
	}
	require.NoError(t, mapping.file.Sync())
	requireContent(t, cluster.east+"/file", expected)
}

// A direct read is not limited by the kernel's size, and uses no cached page.
func testSendfileAfterRead(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", nil)
	file := openFile(t, cluster.west+"/file", os.O_RDWR)
	for round := range 8 {
		overwriteFile(t, cluster.east+"/file", generateData(byte(round), 100+round/2*5000))
		expected, err := readFromStart(file)
		require.NoError(t, err)
		actual, err := readWithSendfile(file)
		require.NoError(t, err)
		// Without a lock, the first read may return the previous content.
		if !bytes.Equal(actual, generateData(byte(round), 100+round/2*5000)) {
			requireEqualData(t, expected, actual, fmt.Sprint("round ", round))
		}
	}
}
