package mount_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// listedName is an entry of getdents64, with the offset that follows it.
type listedName struct {
	name   string
	offset int64
}

// readNames returns the names from offset on, without the dots.
func readNames(t *testing.T, directory *os.File, offset int64) (names []listedName) {
	descriptor, buffer := int(directory.Fd()), make([]byte, 4096)
	_, err := unix.Seek(descriptor, offset, io.SeekStart)
	require.NoError(t, err)
	for {
		size, err := unix.Getdents(descriptor, buffer)
		require.NoError(t, err)
		if size == 0 {
			return names
		}
		for records := buffer[:size]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[unsafe.Offsetof(unix.Dirent{}.Reclen):]):] {
			name, _, _ := bytes.Cut(records[unsafe.Offsetof(unix.Dirent{}.Name):], []byte{0})
			if string(name) != "." && string(name) != ".." {
				names = append(names, listedName{string(name), int64(binary.NativeEndian.Uint64(records[unsafe.Offsetof(unix.Dirent{}.Off):]))})
			}
		}
	}
}

func TestDirectoryOffsetsSurviveChanges(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const nameCount = 1100
		var creators errgroup.Group
		creators.SetLimit(32)
		for index := range nameCount {
			creators.Go(func() error {
				return os.WriteFile(filepath.Join(cluster.east, fmt.Sprintf("%03d-image%s", index/2, []string{"", "-small"}[index%2])), nil, 0o644)
			})
		}
		require.NoError(t, creators.Wait())
		directory := openFile(t, cluster.east, os.O_RDONLY)
		names := readNames(t, directory, 0)
		require.Len(t, names, nameCount)
		for _, removed := range names[:11] {
			require.NoError(t, os.Remove(filepath.Join(cluster.west, removed.name)))
		}
		writeFile(t, filepath.Join(cluster.west, "!first"), nil)
		// These listings evict the page of the first one.
		for range 130 {
			_, err := openFile(t, cluster.east, os.O_RDONLY).Readdirnames(1)
			require.NoError(t, err)
		}
		for _, index := range []int{1050, 10, nameCount - 1, 1023, 11} {
			later := readNames(t, directory, names[index].offset)
			require.Len(t, later, nameCount-index-1)
			for position, listed := range later {
				require.Equal(t, names[index+1+position].name, listed.name)
			}
		}
	})
}
