package mount_test

import (
	"os"
	"testing"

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

		writeFile(t, cluster.west+"/temporary", []byte("rewritten"))
		require.NoError(t, os.Rename(cluster.west+"/temporary", cluster.west+"/file"))
		requireContent(t, cluster.east+"/file", []byte("rewritten"))
	})
}
