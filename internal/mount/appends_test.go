package mount_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An invalid segment ends these calls after their first request, and the kernel does not report that.
func TestAppendThatEndsEarlyIsVisibleAtOnce(t *testing.T) {
	const segmentSize, segmentCount = 16, 256
	runOnCluster(t, func(cluster *testCluster) {
		invalid := mapFile(t, openFile(t, "/dev/zero", os.O_RDONLY), testPageSize, unix.PROT_NONE)
		data := generateData(1, segmentSize*segmentCount)
		segments := append(slices.Collect(slices.Chunk(data, segmentSize)), invalid)
		for name, check := range map[string]func(t *testing.T, appender, reader *os.File, remotePath string){
			"read": func(t *testing.T, _, reader *os.File, _ string) {
				actual, err := readFromStart(reader)
				require.NoError(t, err)
				requireEqualData(t, data, actual, "read")
			},
			"stat": func(t *testing.T, _, reader *os.File, _ string) {
				require.EqualValues(t, len(data), getStatus(t, reader.Name()).Size)
			},
			"fsync of another descriptor": func(t *testing.T, _, reader *os.File, remotePath string) {
				require.NoError(t, reader.Sync())
				requireContent(t, remotePath, data)
			},
			"next append": func(t *testing.T, appender, _ *os.File, remotePath string) {
				_, err := appender.WriteString("next")
				require.NoError(t, errors.Join(err, appender.Close()))
				requireContent(t, remotePath, slices.Concat(data, []byte("next")))
			},
			"no request": func(t *testing.T, _, _ *os.File, remotePath string) {
				waitUntil(t, "the append is committed", func() bool { return getStatus(t, remotePath).Size == int64(len(data)) })
			},
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				appender := openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_APPEND|os.O_CREATE)
				reader := openFile(t, appender.Name(), os.O_RDONLY)
				require.NoError(t, appender.Sync())
				size, err := unix.Writev(int(appender.Fd()), segments)
				require.NoError(t, err)
				require.Equal(t, len(data), size)
				check(t, appender, reader, cluster.east+"/log")
			})
		}
	})
}

func TestLargestJoinedAppendsStayWhole(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		// Any request looks for appends that have ended.
		defer repeatInBackground(t, func(int) error { return unix.Statfs(cluster.west, new(unix.Statfs_t)) })()
		requireWholeAppends(t, cluster, 4<<20, os.O_WRONLY|os.O_APPEND, unix.Write)

		data := generateData(1, 9<<20)
		appendAndClose(t, cluster.west+"/4194304", data)
		content, err := os.ReadFile(cluster.east + "/4194304")
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(content, data), "a larger append is stored in parts")
	})
}

func TestReaderReachesTheEndOfABusyLog(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		// Each commit then lasts for many appends. The mount stays close to its own node.
		cluster.Run("dev", "fault", "delay", "west", "30ms", "--dir", cluster.Directory)
		for name, test := range map[string]struct {
			flags, recordSize int
			read              func(*os.File) (int, error)
		}{
			"small records":       {0, 20, discardWithRead},
			"large records":       {0, 16 << 10, discardWithRead},
			"synchronous records": {unix.O_DSYNC, 20, discardWithRead},
			"sendfile":            {0, 20, discardWithSendfile},
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				appender := openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_APPEND|os.O_CREATE|test.flags)
				defer repeatInBackground(t, func(int) error {
					time.Sleep(2 * time.Millisecond)
					_, err := appender.Write(bytes.Repeat([]byte("r"), test.recordSize))
					return err
				})()
				time.Sleep(time.Second)
				reader, deadline := openFile(t, appender.Name(), os.O_RDONLY), time.Now().Add(waitTimeout)
				for size := 1; size > 0; {
					require.True(t, time.Now().Before(deadline), "no end of file within %v", waitTimeout)
					var err error
					size, err = test.read(reader)
					require.NoError(t, err)
				}
			})
		}
	})
}

func discardWithRead(file *os.File) (int, error) {
	size, err := file.Read(make([]byte, 128<<10))
	if errors.Is(err, io.EOF) {
		return 0, nil
	}
	return size, err
}

func discardWithSendfile(file *os.File) (int, error) {
	data, err := captureOutput(func(output int) (int, error) { return unix.Sendfile(output, int(file.Fd()), nil, 1<<30) })
	return len(data), err
}
