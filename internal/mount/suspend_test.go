package mount_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/volume"
)

func TestResumedMountHasLostItsLeasesAndLocks(t *testing.T) {
	devtest.RequireGuest(t)
	runOnCluster(t, func(cluster *testCluster) {
		locked := openFile(t, cluster.west+"/locked", os.O_CREATE|os.O_RDWR)
		require.NoError(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
		cached := newCachedFile(t, cluster, "file")
		resumed := make(chan time.Time, 1)
		stopWatch, err := suspend.Watch(func() { resumed <- time.Now() })
		require.NoError(t, err)
		defer stopWatch()

		// The partition keeps the cluster from telling the mount that its session has ended.
		cluster.Fault(devcluster.Partition, "west")
		startTime := time.Now()
		devtest.SuspendGuest(t, volume.SessionTerm+2*time.Second)
		require.Greater(t, suspend.Since(startTime)-time.Since(startTime), volume.SessionTerm)
		_, err = locked.WriteString("late")
		assert.ErrorIs(t, err, unix.EIO)

		resumeTime := <-resumed
		waitUntil(t, "the pages are dropped", func() bool { return cached.countResidentPages(t) == 0 })
		t.Logf("the pages were gone %v after the resume, and %v of running time after the partition", time.Since(resumeTime), time.Since(startTime))
	})
}
