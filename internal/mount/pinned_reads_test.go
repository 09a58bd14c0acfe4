package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func TestDirectReadsIntoAMapping(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "beside_writes_to_the_page", func(t *testing.T, cluster *testCluster) {
			testReadsIntoWrittenPage(t, cluster, 1000, (*os.File).ReadAt)
		})
		cluster.runInDirectory(t, "behind_another_buffer", testReadIntoLaterSegment)
	})
}

func TestAIOReadsIntoAMapping(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		contextID, destroy := createAIOContext(t)
		defer destroy()
		testReadsIntoWrittenPage(t, cluster, 200, func(source *os.File, buffer []byte, offset int64) (int, error) {
			result := -int64(unix.EINTR)
			for result == -int64(unix.EINTR) {
				result = runInAIOContext(t, contextID, asynchronousRead, source, buffer, offset, 0)
			}
			if result < 0 {
				return 0, unix.Errno(-result)
			}
			return int(result), nil
		})
	})
}

func TestRingReadsIntoAMapping(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		testReadsIntoWrittenPage(t, cluster, 200, func(source *os.File, buffer []byte, offset int64) (int, error) {
			result := -int64(unix.EAGAIN)
			for result == -int64(unix.EAGAIN) {
				result = runOnRing(t, ringEntry{opcode: ringRead, descriptor: int32(source.Fd()), offset: offset, buffer: &buffer[0], size: 1})
			}
			if result < 0 {
				return 0, unix.Errno(-result)
			}
			return int(result), nil
		})
	})
}

// Each write makes the kernel drop the page before the daemon hears of it.
func testReadsIntoWrittenPage(t *testing.T, cluster *testCluster, readCount int, readAt func(*os.File, []byte, int64) (int, error)) {
	if devtest.IsGuest() {
		// Under emulation the writer never pauses, and each read competes with it for about 0.4 s.
		readCount /= 10
	}
	data := generateData(1, readCount)
	writeFile(t, cluster.west+"/source", data)
	writeFile(t, cluster.west+"/file", make([]byte, testPageSize))
	// O_APPEND makes the reads direct on every kernel, and readAt repeats them after EINTR.
	mapping, source := openMapping(t, cluster.west+"/file", testPageSize), openFile(t, cluster.west+"/source", os.O_RDWR|os.O_APPEND)
	stop := repeatInBackground(t, func(int) error {
		time.Sleep(200 * time.Microsecond)
		return writeAt(mapping.file, []byte("w"), testPageSize-1)
	})
	for offset := range readCount {
		_, err := readAt(source, mapping.memory[offset:offset+1], int64(offset))
		assert.NoError(t, err)
	}
	stop()
	require.NoError(t, mapping.syncPages())
	actual, err := os.ReadFile(cluster.east + "/file")
	require.NoError(t, err)
	requireEqualData(t, data, actual[:readCount], "the mapped file")
}

// The first request of this call has pinned no mapped page, and their absence must not fail it.
func testReadIntoLaterSegment(t *testing.T, cluster *testCluster) {
	const privateSize = 2 << 20
	data := generateData(1, privateSize+testPageSize)
	writeFile(t, cluster.west+"/source", data)
	writeFile(t, cluster.west+"/file", make([]byte, 1<<20))
	mapping, source := openMapping(t, cluster.west+"/file", 1<<20), openFile(t, cluster.west+"/source", os.O_RDWR|os.O_APPEND)
	require.NoError(t, errors.Join(mapping.storeData([]byte{1}, 0), mapping.syncPages()))
	lastPage := mapping.memory[1<<20-testPageSize:]
	size, err := unix.Preadv(int(source.Fd()), [][]byte{make([]byte, privateSize), lastPage}, 0)
	require.NoError(t, err)
	require.Equal(t, len(data), size)
	requireMapping(t, lastPage, data[privateSize:])
}
