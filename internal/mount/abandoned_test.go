package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/volume"
)

// TestMountReplacesOneKilledInANotification needs Linux 6.1 to leave the connection open. On 7.3 the page drop is killable.
func TestMountReplacesOneKilledInANotification(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		const fileSize = 16 << 20
		writeFile(t, cluster.east+"/file", nil)
		require.NoError(t, os.Truncate(cluster.east+"/file", fileSize))
		mountPoint, stateFile := cluster.addMount(t)
		state, err := supervisor.ReadState(stateFile)
		require.NoError(t, err)
		// A descriptor would be flushed by each process that another test starts, which waits for the paused daemon.
		file := openFile(t, mountPoint+"/file", os.O_RDONLY)
		mapping := mapFile(t, file, fileSize, unix.PROT_READ)
		_, err = readMapping(mapping[:1])
		require.NoError(t, errors.Join(err, file.Close(), unix.Kill(state.DaemonPID, unix.SIGSTOP)))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, unix.Madvise(mapping[fileSize/2:], unix.MADV_WILLNEED))
		time.Sleep(2 * volume.LeaseTerm)
		require.NoError(t, errors.Join(unix.Kill(state.SupervisorPID, unix.SIGSTOP), unix.Kill(state.DaemonPID, unix.SIGKILL), unix.Kill(state.SupervisorPID, unix.SIGKILL)))

		watchdog := time.AfterFunc(2*waitTimeout, func() { _ = supervisor.ForceUnmount(mountPoint) })
		cluster.Run(append([]string{
			"mount", mountPoint, "--detach", "--config", cluster.ClientConfigs["west"], "--state-file", stateFile, "--log-file", stateFile + ".log",
		}, devcluster.GetMountFlags()...)...)
		require.True(t, watchdog.Stop(), "kivo mount waited for the killed mount")
		require.True(t, isPresent(mountPoint+"/file"))
	})
}
