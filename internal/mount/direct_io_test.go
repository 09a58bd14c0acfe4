package mount_test

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// canMapDirectFiles reports whether the kernel has FUSE_DIRECT_IO_ALLOW_MMAP.
func canMapDirectFiles(t *testing.T, cluster *testCluster) bool {
	appender := openFile(t, cluster.west+"/direct", os.O_RDWR|os.O_APPEND|os.O_CREATE)
	mapping, err := unix.Mmap(int(appender.Fd()), 0, testPageSize, unix.PROT_READ, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) {
		return false
	}
	require.NoError(t, errors.Join(err, unix.Munmap(mapping)))
	return true
}

// readPages runs read, which starts at offset in a file that has no zero byte and whose size is changing. It repeats a call that shows
// the limit of the page cache in docs/semantics.md: the calling thread was preempted during the call, and the zeros are one page's padding.
func readPages(offset int, read func() ([]byte, error)) ([]byte, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for {
		var before, after unix.Rusage
		beforeErr := unix.Getrusage(unix.RUSAGE_THREAD, &before)
		data, err := read()
		err = cmp.Or(beforeErr, unix.Getrusage(unix.RUSAGE_THREAD, &after), err)
		if after.Nivcsw == before.Nivcsw || !hasOnlyPadding(offset, data) {
			return data, err
		}
	}
}

// hasOnlyPadding reports whether data, which starts at offset, has zeros, and they form one run to the end of a page or of data.
func hasOnlyPadding(offset int, data []byte) bool {
	start := bytes.IndexByte(data, 0)
	if start < 0 {
		return false
	}
	end := min(len(data), start+testPageSize-(offset+start)%testPageSize)
	return len(bytes.TrimLeft(data[start:end], "\x00")) == 0 && bytes.IndexByte(data[end:], 0) < 0
}

func TestOnlyResizedFilesBypassThePageCache(t *testing.T) {
	const readCount = 10
	runOnCluster(t, func(cluster *testCluster) {
		data := generateData(1, 3*testPageSize+1)
		changes := map[string]func(path string){
			"appended":  func(path string) { appendAndClose(t, path, data) },
			"truncated": func(path string) { require.NoError(t, os.Truncate(path, 100)) },
			"rewritten": func(path string) { writeFile(t, path, data) },
			"extended":  func(path string) { overwriteFile(t, path, generateData(2, 2*len(data))) },
		}
		for name := range changes {
			writeFile(t, cluster.east+"/"+name, data)
		}
		// This upload commits in several Writes, and outlasts a lease term.
		upload := openFile(t, cluster.east+"/upload", os.O_WRONLY|os.O_CREATE)
		for range 4 {
			_, err := upload.Write(data)
			require.NoError(t, errors.Join(err, upload.Sync()))
			time.Sleep(time.Second)
		}
		require.NoError(t, upload.Close())
		for name, change := range changes {
			change(cluster.east + "/" + name)
		}
		waitUntilCached(t, cluster, cluster.west+"/upload")
		// Any file is read directly for a second after its change.
		time.Sleep(2 * time.Second)

		isDirect := canMapDirectFiles(t, cluster)
		for name := range changes {
			expected, err := os.ReadFile(cluster.east + "/" + name)
			require.NoError(t, err)
			getStatus(t, cluster.west+"/"+name)
			reader, buffer := openFile(t, cluster.west+"/"+name, os.O_RDONLY), make([]byte, len(expected))
			previousCount := cluster.countRequests(t, "read")
			for range readCount {
				_, err := reader.ReadAt(buffer, 0)
				require.NoError(t, err)
				requireEqualData(t, expected, buffer, name)
			}
			// A request is counted after its reply.
			require.Equal(t, isDirect, cluster.countRequests(t, "read")-previousCount >= readCount-1, name)
			mapped, err := readMapping(mapFile(t, reader, len(expected), unix.PROT_READ))
			require.NoError(t, err)
			requireEqualData(t, expected, mapped, "MAP_SHARED of "+name)
		}
	})
}
