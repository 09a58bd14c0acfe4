package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestCopyRefusalEndsOnlyWhenContentAndLossAreOverwritten(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		tests := []struct {
			name, lostData, savedData string
			lostFlags                 int
			lostSize, savedOffset     int64
			isReadable                bool
		}{
			{name: "whole", lostData: "lost-lost", savedData: "new-new-new", isReadable: true},
			{name: "shorter than the loss", lostData: "lost-lost", savedData: "new-new"},
			{name: "shorter than the content", lostData: "l", savedData: "ne"},
			{name: "gap", lostData: "lost", savedData: "new-new", savedOffset: 1},
			{name: "lost append", lostData: "lost", lostFlags: os.O_APPEND, savedData: "new-"},
			{name: "lost extension", lostData: "lost", lostSize: 100, savedData: "new-new"},
		}
		directory := cluster.west + "/site/"
		require.NoError(t, os.Mkdir(directory, 0o755))
		var files []*os.File
		for _, test := range tests {
			writeFile(t, directory+test.name, []byte("old"))
			files = append(files, openFile(t, directory+test.name, os.O_WRONLY|test.lostFlags))
		}
		var writes sync.WaitGroup
		for index, test := range tests {
			writes.Go(func() {
				_, err := files[index].WriteString(test.lostData)
				if test.lostSize > 0 {
					err = errors.Join(err, files[index].Truncate(test.lostSize))
				}
				assert.NoError(t, err)
			})
		}
		writes.Wait()
		cluster.Fault(devcluster.Kill, "west-0")
		for _, file := range files {
			require.ErrorIs(t, file.Close(), unix.EIO)
		}
		require.ErrorIs(t, os.Rename(directory, cluster.west+"/moved"), unix.EIO)

		for _, test := range tests {
			file := openFile(t, directory+test.name, os.O_WRONLY)
			_, err := file.WriteAt([]byte(test.savedData), test.savedOffset)
			require.NoError(t, errors.Join(err, file.Close()))
			if test.isReadable {
				requireContent(t, file.Name(), []byte(test.savedData))
			} else {
				_, err = os.ReadFile(file.Name())
				require.ErrorIs(t, err, unix.EIO, test.name)
			}
		}
	})
}
