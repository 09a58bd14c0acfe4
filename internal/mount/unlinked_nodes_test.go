package mount_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
)

func TestOnlyUsedNodesOutliveTheirUnlink(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		waitForInodeCount := func(expected int) {
			poll.Poller{Interval: time.Second, Timeout: 4 * waitTimeout}.WaitUntil(t, fmt.Sprintf("the volume has %d inodes", expected), func() bool {
				var report struct {
					InodeCount int `json:"inode_count"`
				}
				require.NoError(t, json.Unmarshal([]byte(cluster.Run("fsck", "--json")), &report))
				require.GreaterOrEqual(t, report.InodeCount, expected)
				return report.InodeCount == expected
			})
		}
		for _, name := range []string{"/used", "/cached"} {
			require.NoError(t, os.Mkdir(cluster.west+name, 0o755))
			writeFile(t, cluster.east+name+"/file", []byte("data"))
			requireContent(t, cluster.west+name+"/file", []byte("data"))
			require.False(t, isPresent(cluster.west+name+"/absent"))
		}
		writeFile(t, cluster.west+"/temporary", nil)
		require.NoError(t, os.Rename(cluster.west+"/temporary", cluster.west+"/renamed"))
		file := openFile(t, cluster.west+"/used/file", unix.O_PATH)
		for _, name := range []string{"/used", "/cached", "/renamed"} {
			require.NoError(t, os.RemoveAll(cluster.east+name))
		}

		waitForInodeCount(2)
		time.Sleep(5 * time.Second)
		require.NoError(t, unix.Fstat(int(file.Fd()), new(unix.Stat_t)))
		requireContent(t, fmt.Sprint("/proc/self/fd/", file.Fd()), []byte("data"))
		require.NoError(t, file.Close())
		waitForInodeCount(1)
	})
}
