package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

func TestFileThatLostWritesWithItsDaemonReplacesNothing(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		writeFile(t, cluster.west+"/file", []byte("old"))
		temporary := openFile(t, cluster.west+"/temporary", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		_, err := temporary.WriteString("new")
		require.NoError(t, err)
		cluster.Fault(devcluster.Kill, "west-0")
		require.ErrorIs(t, temporary.Close(), unix.EIO)

		for _, mountPoint := range []string{cluster.east, cluster.west} {
			require.ErrorIs(t, os.Rename(mountPoint+"/temporary", mountPoint+"/file"), unix.EIO)
			require.ErrorIs(t, os.Link(mountPoint+"/temporary", mountPoint+"/link"), unix.EIO)
		}
		requireContent(t, cluster.east+"/file", []byte("old"))
		_, err = os.ReadFile(cluster.east + "/temporary")
		require.ErrorIs(t, err, unix.EIO, "the process may fall back to a copy")
		require.NoError(t, exec.Command("cat", cluster.east+"/temporary").Run())

		writeFile(t, cluster.west+"/temporary", []byte("rewritten"))
		require.NoError(t, os.Rename(cluster.west+"/temporary", cluster.west+"/file"))
		requireContent(t, cluster.east+"/file", []byte("rewritten"))
	})
}

func TestUnsyncedLossSurvivesItsDescriptorAndAnotherRestart(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		writeFile(t, cluster.west+"/target", nil)
		saved := openFile(t, cluster.west+"/saved", os.O_WRONLY|os.O_CREATE)
		lost := openFile(t, cluster.west+"/lost", os.O_WRONLY|os.O_CREATE)
		_, err := saved.WriteString("saved")
		require.NoError(t, errors.Join(err, saved.Sync()))
		_, err = lost.WriteString("lost")
		require.NoError(t, err)
		cluster.Fault(devcluster.Kill, "west-0")
		require.ErrorIs(t, lost.Close(), unix.EIO)
		time.Sleep(2 * time.Second) // The daemon cleans the slot.
		cluster.Fault(devcluster.Kill, "west-0")

		require.ErrorIs(t, openFile(t, lost.Name(), os.O_RDONLY).Sync(), unix.EIO)
		require.NoError(t, openFile(t, lost.Name(), os.O_RDONLY).Sync())
		require.NoError(t, saved.Close())
		require.NoError(t, os.Rename(saved.Name(), cluster.west+"/target"))
	})
}
