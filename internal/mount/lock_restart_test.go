package mount_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

func TestLockWaitsOutliveTheDaemon(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		mountPoint, stateFile := cluster.addMount(t)
		holder := openFile(t, cluster.east+"/lock", os.O_CREATE|os.O_RDWR)
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
		waitForWaiters := func(count int) {
			waitUntil(t, "the waiters are queued", func() bool { return strings.Count(cluster.Run("locks", "--json"), `"waiting"`) == count })
		}
		granted, terminated := exec.Command("flock", mountPoint+"/lock", "true"), exec.Command("flock", mountPoint+"/lock", "true")
		require.NoError(t, granted.Start())
		require.NoError(t, terminated.Start())
		// This process upgrades a shared lock on another file.
		reader := openFile(t, cluster.east+"/shared", os.O_CREATE|os.O_RDWR)
		require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
		upgraded := exec.Command("sh", "-c", `exec 9<"$0" && flock -s 9 && flock -x 9`, mountPoint+"/shared")
		require.NoError(t, upgraded.Start())

		for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM} {
			waitForWaiters(3)
			previous, err := supervisor.ReadState(stateFile)
			require.NoError(t, err)
			require.NoError(t, unix.Kill(previous.DaemonPID, signal))
			waitUntil(t, "the next daemon is ready", func() bool {
				state, err := supervisor.ReadState(stateFile)
				return err == nil && state.DaemonPID != previous.DaemonPID
			})
		}
		waitForWaiters(3)
		require.NoError(t, terminated.Process.Signal(unix.SIGTERM))
		require.ErrorContains(t, terminated.Wait(), "signal: terminated")
		require.NoError(t, holder.Close())
		require.NoError(t, granted.Wait())
		require.NoError(t, reader.Close())
		require.NoError(t, upgraded.Wait())
	})
}
