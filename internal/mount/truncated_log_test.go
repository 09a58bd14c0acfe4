package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The appender keeps the kernel's size from before each truncation, because one of its writes is nearly always in progress.
func TestFollowerSeesNoZerosAfterRemoteTruncation(t *testing.T) {
	const truncationCount = 20
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "log", func(t *testing.T, cluster *testCluster) {
			follower, appender := openPredictedLog(t, cluster)
			truncater := openFile(t, cluster.east+"/log", os.O_WRONLY)
			record := bytes.Repeat([]byte("x"), 64)
			defer repeatInBackground(t, func(int) error {
				_, err := appender.Write(record)
				return err
			})()
			buffer := make([]byte, 1<<20)
			defer repeatInBackground(t, func(int) error {
				time.Sleep(time.Millisecond)
				size, err := follower.ReadAt(buffer, 0)
				if zeroCount := bytes.Count(buffer[:size], []byte{0}); zeroCount > 0 {
					return fmt.Errorf("pread returned %d bytes with %d zeros", size, zeroCount)
				}
				if errors.Is(err, io.EOF) {
					return nil
				}
				return err
			})()
			for range truncationCount {
				waitUntil(t, "three records", func() bool { return getStatus(t, truncater.Name()).Size >= int64(3*len(record)) })
				require.NoError(t, errors.Join(truncater.Truncate(0), truncater.Sync()))
			}
		})
	})
}
