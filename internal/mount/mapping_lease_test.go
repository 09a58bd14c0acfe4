package mount_test

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

func TestMappingsOnSeveralMounts(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "remote_write", testRemoteWriteToMappedPage)
		cluster.runInDirectory(t, "remote_writes_during_stores", testRemoteWritesDuringStores)
		cluster.runInDirectory(t, "remote_truncation", testRemoteTruncationOfMappedFile)
		cluster.runInDirectory(t, "second_writable_mapping", testSecondWritableMapping)
		cluster.runInDirectory(t, "read_only_mappings", testReadOnlyMappings)
		cluster.runInDirectory(t, "store_publishes_other_file", testStorePublishesOtherFile)
		cluster.runInDirectory(t, "remote_rename", testMappingOfRemotelyRenamedFile)
		cluster.runInDirectory(t, "own_commits", testOwnCommitsKeepMappedPages)
	})
}

func testRemoteWriteToMappedPage(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("....."))
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	require.NoError(t, mapping.storeData([]byte("abc"), 0))
	writer := openFile(t, cluster.east+"/file", os.O_WRONLY)
	require.NoError(t, errors.Join(writeAt(writer, []byte("CD"), 2), writer.Close()))
	require.NoError(t, errors.Join(mapping.storeData([]byte("e"), 4), mapping.syncPages()))
	requireContent(t, cluster.europe+"/file", []byte("abCDe"))
}

// Several threads fault while the lease moves back and forth, so evictions meet locked pages.
func testRemoteWritesDuringStores(t *testing.T, cluster *testCluster) {
	const threadCount, roundCount, regionSize = 4, 40, 256 << 10
	expected := make([]byte, threadCount*regionSize)
	writeFile(t, cluster.east+"/file", expected)
	writer := openFile(t, cluster.east+"/file", os.O_WRONLY)
	var stops []func()
	for thread := range threadCount {
		mapping := openMapping(t, cluster.west+"/file", len(expected))
		stops = append(stops, repeatInBackground(t, func(number int) error {
			offset := thread*regionSize + roundCount + number%(regionSize-roundCount)
			expected[offset] = byte(number) | 1
			err := mapping.storeData(expected[offset:offset+1], offset)
			if thread == 0 && number%16 == 0 {
				err = errors.Join(err, mapping.syncPages())
			}
			return err
		}))
	}
	for round := range roundCount {
		offset := round%threadCount*regionSize + round
		expected[offset] = 'W'
		assert.NoError(t, errors.Join(writeAt(writer, []byte{'W'}, offset), writer.Sync()))
	}
	for _, stop := range stops {
		stop()
	}
	require.NoError(t, openFile(t, cluster.west+"/file", os.O_RDWR).Sync())
	requireContent(t, cluster.europe+"/file", expected)
}

func testRemoteTruncationOfMappedFile(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("long content"))
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	require.NoError(t, mapping.storeData([]byte("L"), 0))
	require.NoError(t, os.Truncate(cluster.east+"/file", 4))
	require.NoError(t, errors.Join(mapping.storeData([]byte("G"), 3), mapping.syncPages()))
	requireContent(t, cluster.europe+"/file", []byte("LonG"))
}

func testSecondWritableMapping(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("...."))
	first, second := openMapping(t, cluster.east+"/file", testPageSize), openMapping(t, cluster.west+"/file", testPageSize)
	require.NoError(t, errors.Join(first.storeData([]byte("a"), 0), first.syncPages(), second.storeData([]byte("b"), 1)))
	require.ErrorIs(t, second.syncPages(), unix.EIO)
	waitUntil(t, "the second mapping is refused", func() bool { return errors.Is(second.storeData([]byte("b"), 1), unix.EFAULT) })
	require.NoError(t, errors.Join(first.storeData([]byte("c"), 2), first.syncPages(), first.closeFile(), second.closeFile()))

	third := openMapping(t, cluster.west+"/file", testPageSize)
	require.NoError(t, errors.Join(third.storeData([]byte("d"), 3), third.syncPages()))
	requireContent(t, cluster.europe+"/file", []byte("abcd"))
}

func testReadOnlyMappings(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("."))
	mapping := openMapping(t, cluster.east+"/file", testPageSize)
	for round := range byte(3) {
		require.NoError(t, errors.Join(mapping.storeData([]byte{round}, 0), mapping.syncPages()))
		var group sync.WaitGroup
		for directory, flags := range map[string]int{cluster.west: os.O_RDWR, cluster.europe: os.O_RDONLY} {
			file := openFile(t, directory+"/file", flags)
			private, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
			require.NoError(t, err)
			for _, memory := range [][]byte{private, mapFile(t, file, 1, unix.PROT_READ)} {
				group.Go(func() {
					actual, err := readMapping(memory)
					assert.NoError(t, err)
					assert.Equal(t, []byte{round}, actual)
				})
			}
			requireSendfile(t, file, []byte{round})
			t.Cleanup(func() { assert.NoError(t, unix.Munmap(private)) })
		}
		group.Wait()
	}
}

// SQLite appends to its log without fsync, and then publishes the length in a mapped index.
func testStorePublishesOtherFile(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/index", []byte{0})
	writeFile(t, cluster.east+"/log", nil)
	log, index := openFile(t, cluster.east+"/log", os.O_WRONLY), openMapping(t, cluster.east+"/index", testPageSize)
	require.NoError(t, errors.Join(writeAt(log, []byte("record"), 0), index.storeData([]byte{6}, 0)))
	requireMapping(t, openMapping(t, cluster.west+"/index", testPageSize).memory, []byte{6})
	requireContent(t, cluster.west+"/log", []byte("record"))
}

// The new name gets another node ID, and so another page cache.
func testMappingOfRemotelyRenamedFile(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/old", []byte("....."))
	first := openMapping(t, cluster.west+"/old", testPageSize)
	require.NoError(t, os.Rename(cluster.east+"/old", cluster.east+"/new"))
	second := openMapping(t, cluster.west+"/new", testPageSize)
	require.NoError(t, errors.Join(first.storeData([]byte("a"), 0), second.storeData([]byte("b"), 1), first.storeData([]byte("c"), 2)))
	require.NoError(t, errors.Join(writeAt(second.file, []byte("d"), 3), first.storeData([]byte("e"), 4)))
	require.NoError(t, errors.Join(first.syncPages(), second.syncPages()))
	requireContent(t, cluster.europe+"/new", []byte("abcde"))
}

// A drop of many dirty pages would exceed their deadline, and the supervisor would then kill the daemon.
func testOwnCommitsKeepMappedPages(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("."))
	mapping := openMapping(t, cluster.west+"/file", testPageSize)
	const drops = `kivo_mount_notifications_total\{kind="pages"\}`
	require.NoError(t, mapping.storeData([]byte("a"), 0))
	dropCount := cluster.sumMetric(t, drops)
	for round := range byte(3) {
		require.NoError(t, errors.Join(mapping.storeData([]byte{round}, 0), mapping.syncPages()))
		_, err := mapping.file.Stat()
		require.NoError(t, err)
	}
	assert.Equal(t, dropCount, cluster.sumMetric(t, drops))
}

func TestStoresFromBeforeALostLeaseNeverLand(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for _, fault := range []struct{ begin, end devcluster.Action }{{devcluster.Pause, devcluster.Resume}, {devcluster.Partition, devcluster.Heal}} {
			name, expected := "/"+string(fault.begin), bytes.Repeat([]byte("E"), 4)
			writeFile(t, cluster.east+name, []byte("...."))
			mapping := openMapping(t, cluster.west+name, testPageSize)
			writer := openFile(t, cluster.east+name, os.O_WRONLY)
			// The fault's command closes the inherited descriptors, which writes their pages back. A mapping needs none.
			require.NoError(t, errors.Join(mapping.file.Close(), mapping.storeData([]byte("W"), 0)))
			cluster.Fault(fault.begin, "west-0")
			require.NoError(t, errors.Join(writeAt(writer, expected, 0), writer.Close()))
			cluster.Fault(fault.end, "west-0")
			assert.Error(t, mapping.syncPages(), fault.begin)
			require.NoError(t, unix.Munmap(mapping.memory))
			waitUntil(t, "west has recovered", func() bool { return os.WriteFile(cluster.west+"/probe", nil, 0o644) == nil })
			requireContent(t, cluster.west+name, expected)
			requireContent(t, cluster.europe+name, expected)
		}
	})
}
