package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFollowerSeesNoZerosAfterRemoteTruncation(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for _, recordSize := range []int{64, 3000, 12000} {
			for name, isAppended := range map[string]bool{"first change": false, "appended before": true} {
				cluster.runInDirectory(t, fmt.Sprint(recordSize, " ", name), func(t *testing.T, cluster *testCluster) {
					followTruncatedLog(t, cluster, recordSize, isAppended, true)
				})
			}
		}
		for name, addMount := range map[string]func(*testing.T, string) string{
			"hidden callers": cluster.addMountInPIDNamespace,
			"no handles":     cluster.addMountWithoutFileHandles,
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, inner *testCluster) {
				if os.Geteuid() != 0 {
					t.Skip("namespaces and capabilities need root")
				}
				inner.west = addMount(t, "west") + "/" + name
				followTruncatedLog(t, inner, 3000, false, name != "hidden callers")
			})
		}
	})
}

// The appender keeps the kernel's size from before each truncation, because one of its writes is nearly always in progress.
func followTruncatedLog(t *testing.T, cluster *testCluster, recordSize int, isAppended, areCallersVisible bool) {
	const truncationCount, followerCount = 20, 2
	path := cluster.west + "/log"
	writeFile(t, path, []byte("previous"))
	if isAppended {
		appendAndClose(t, path, []byte("record"))
	}
	isDirect := isAppended && canMapDirectFiles(t, cluster)
	// Only a file that has been unchanged for a second is opened with the page cache.
	time.Sleep(1500 * time.Millisecond)
	getStatus(t, path)
	follower := openFile(t, path, os.O_RDONLY)
	appender, truncater := openFile(t, path, os.O_WRONLY|os.O_APPEND|os.O_TRUNC), openFile(t, cluster.east+"/log", os.O_WRONLY)
	record := bytes.Repeat([]byte("x"), recordSize)
	defer repeatInBackground(t, func(int) error {
		_, err := appender.Write(record)
		return err
	})()
	for range followerCount {
		buffer := make([]byte, 1<<20)
		read := func() ([]byte, error) {
			// os.File would repeat the call after EINTR.
			size, err := unix.Pread(int(follower.Fd()), buffer, 0)
			return buffer[:max(size, 0)], err
		}
		if !isDirect {
			readOnce := read
			read = func() ([]byte, error) {
				for {
					// Only a visible caller's read through the page cache may be refused; see docs/known-issues.md.
					if data, err := readPages(0, readOnce); !areCallersVisible || !errors.Is(err, unix.EINTR) {
						return data, err
					}
				}
			}
		}
		defer repeatInBackground(t, func(int) error {
			time.Sleep(time.Millisecond)
			data, err := read()
			if bytes.Contains(data, []byte{0}) {
				return fmt.Errorf("pread returned %d bytes with zeros from offset %d", len(data), bytes.IndexByte(data, 0))
			}
			return err
		})()
	}
	for round := range truncationCount {
		waitUntil(t, "three records", func() bool { return getStatus(t, truncater.Name()).Size >= int64(3*recordSize) })
		require.NoError(t, errors.Join(truncater.Truncate(int64(round%2*recordSize)), truncater.Sync()))
	}
}

func TestMappingOfTheRemainingBytesSurvivesRemoteTruncations(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const truncatedSize, extendedSize = 735, 900
		writeFile(t, cluster.east+"/file", generateData(1, truncatedSize))
		reader, writer := openFile(t, cluster.east+"/file", os.O_RDONLY), openFile(t, cluster.west+"/file", os.O_WRONLY)
		mapping := mapFile(t, reader, truncatedSize, unix.PROT_READ)
		defer repeatInBackground(t, func(int) error {
			_, err := readMapping(mapping)
			return err
		})()
		defer repeatInBackground(t, func(int) error { return unix.Fstat(int(reader.Fd()), &unix.Stat_t{}) })()
		for range 50 {
			_, err := writer.WriteAt(generateData(1, extendedSize), 0)
			require.NoError(t, errors.Join(err, writer.Sync()))
			getStatus(t, reader.Name())
			require.NoError(t, errors.Join(writer.Truncate(truncatedSize), writer.Sync()))
			getStatus(t, reader.Name())
		}
	})
}
