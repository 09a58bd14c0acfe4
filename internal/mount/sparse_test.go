package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFallocateAndHoles(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const size = 64 << 10
		expected := generateData(1, size)
		writeFile(t, cluster.east+"/file", expected)
		file := openFile(t, cluster.west+"/file", os.O_RDWR)
		descriptor, mapping := int(file.Fd()), mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
		mapping[99], expected[99] = 1, 1

		require.NoError(t, unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 100, 20_000))
		clear(expected[100:20_100])
		requireEqualData(t, expected, mapping, "the mapping after the hole was punched")
		// A store into the hole is data, although the daemon has not seen it.
		mapping[101], expected[101] = 2, 2
		offset, err := unix.Seek(descriptor, 101, unix.SEEK_DATA)
		require.NoError(t, err)
		require.EqualValues(t, 101, offset)
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, cluster.east+"/file", expected)

		require.NoError(t, unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 4*size))
		require.NoError(t, unix.Fallocate(descriptor, unix.FALLOC_FL_ZERO_RANGE, size-10, size))
		require.NoError(t, unix.Fallocate(descriptor, 0, 0, 3*size))
		expected = append(expected[:size-10], make([]byte, 2*size+10)...)
		requireContent(t, cluster.west+"/file", expected)
		requireContent(t, cluster.europe+"/file", expected)

		reader := int(openFile(t, cluster.europe+"/file", os.O_RDONLY).Fd())
		offset, err = unix.Seek(reader, 30_000, unix.SEEK_HOLE)
		require.NoError(t, err)
		require.EqualValues(t, size-10, offset)
		_, err = unix.Seek(reader, offset, unix.SEEK_DATA)
		require.ErrorIs(t, err, unix.ENXIO)
	})
}

func TestBlockCountIncludesStores(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const size = 1 << 20
		file := openFile(t, cluster.west+"/file", os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Truncate(size))
		require.NoError(t, file.Sync())
		require.Zero(t, getStatus(t, file.Name()).Blocks)
		mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)[0] = 1
		// With this mask, Linux uses cached attributes even after a read.
		var status unix.Statx_t
		require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BLOCKS, &status))
		require.Positive(t, status.Blocks)
	})
}
