package mount_test

import (
	"errors"
	"os"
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
		_, err = os.ReadFile(temporary.Name())
		require.ErrorIs(t, err, unix.EIO, "a process may fall back to a copy")
		requireContent(t, cluster.east+"/temporary", nil)

		writeFile(t, cluster.west+"/temporary", []byte("rewritten"))
		require.NoError(t, os.Rename(cluster.west+"/temporary", cluster.west+"/file"))
		requireContent(t, cluster.east+"/file", []byte("rewritten"))
	})
}

func TestUnsyncedLossSurvivesItsDescriptorAndAnotherRestart(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		writeFile(t, cluster.west+"/target", nil)
		saved := openFile(t, cluster.west+"/saved", os.O_WRONLY|os.O_CREATE)
		lost := openFile(t, cluster.west+"/lost", os.O_WRONLY|visibleCreateFlags)
		_, err := saved.WriteString("saved")
		require.NoError(t, errors.Join(err, saved.Sync()))
		_, err = lost.WriteString("lost")
		require.NoError(t, err)
		cluster.Fault(devcluster.Kill, "west-0")
		require.ErrorIs(t, lost.Close(), unix.EIO)
		time.Sleep(2 * time.Second) // The daemon cleans the slot.
		cluster.Fault(devcluster.Kill, "west-0")

		_, err = os.ReadFile(lost.Name())
		require.ErrorIs(t, err, unix.EIO)
		require.ErrorIs(t, openFile(t, lost.Name(), os.O_WRONLY).Sync(), unix.EIO)
		require.NoError(t, openFile(t, lost.Name(), os.O_RDONLY).Sync())
		require.NoError(t, saved.Close())
		require.NoError(t, os.Rename(saved.Name(), cluster.west+"/target"))
	})
}

// loseWrites kills the western daemon while each of files has an unsaved write, and closes them.
func (cluster *testCluster) loseWrites(t *testing.T, files ...*os.File) {
	for _, file := range files {
		_, err := file.WriteString("lost")
		require.NoError(t, err)
	}
	cluster.Fault(devcluster.Kill, "west-0")
	for _, file := range files {
		require.ErrorIs(t, file.Close(), unix.EIO)
	}
}

func saveRecord(t *testing.T, path string) {
	file := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	_, err := file.WriteString("saved")
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestSavedBytesOfAFileWithLostWritesCanBeRead(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		savedBefore := map[string]string{"/earlier-local": cluster.west, "/earlier-remote": cluster.east}
		savedAfter := map[string]string{"/later-local": cluster.west, "/later-remote": cluster.east}
		var files []*os.File
		for _, name := range []string{"/earlier-local", "/earlier-remote", "/later-local", "/later-remote"} {
			files = append(files, openFile(t, cluster.west+name, os.O_WRONLY|os.O_APPEND|visibleCreateFlags))
		}
		for name, mountPoint := range savedBefore {
			saveRecord(t, mountPoint+name)
		}
		cluster.loseWrites(t, files...)
		for name, mountPoint := range savedAfter {
			_, err := os.ReadFile(cluster.west + name)
			require.ErrorIs(t, err, unix.EIO, name)
			saveRecord(t, mountPoint+name)
		}
		cluster.Fault(devcluster.Kill, "west-0")
		for _, file := range files {
			content, err := os.ReadFile(file.Name())
			require.NoError(t, err)
			require.Contains(t, string(content), "saved")
		}
	})
}

func TestNextDaemonMarksNoFileThatAnotherMountHasRewritten(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := openFile(t, cluster.west+"/temporary", os.O_WRONLY|visibleCreateFlags)
		_, err := file.WriteString("lost")
		require.NoError(t, err)
		cluster.Fault(devcluster.Partition, "west-0")
		cluster.Fault(devcluster.Kill, "west-0")
		writeFile(t, cluster.east+"/temporary", []byte("rewritten"))
		cluster.Fault(devcluster.Heal, "all")
		require.ErrorIs(t, file.Close(), unix.EIO)

		// This rename commits the mark first.
		waitUntil(t, "the next daemon has a session", func() bool { return isPresent(file.Name()) })
		require.NoError(t, os.Rename(file.Name(), cluster.west+"/file"))
		requireContent(t, cluster.west+"/file", []byte("rewritten"))
	})
}

func TestFileThatWasRenamedBeforeItsCloseSurvivesItsDaemon(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for name, addName := range map[string]func(string, string) error{"/renamed": os.Rename, "/linked": os.Link} {
			file := openFile(t, cluster.west+name+".tmp", os.O_WRONLY|os.O_CREATE)
			_, err := file.WriteString("complete")
			require.NoError(t, errors.Join(err, addName(file.Name(), cluster.west+name)))
			cluster.Fault(devcluster.Kill, "west-0")
			require.NoError(t, file.Close())
			requireContent(t, cluster.west+name, []byte("complete"))
			require.NoError(t, os.Rename(cluster.west+name, cluster.west+"/moved"))
		}
	})
}

func TestAttributesDoNotFollowLostWrites(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		path, sourceTime := cluster.west+"/file", time.Unix(1e9, 0)
		writeFile(t, path, []byte("old"))
		reader, lost := openFile(t, path, os.O_RDONLY), openFile(t, path, os.O_WRONLY)
		_, err := lost.WriteString("lost")
		require.NoError(t, err)
		cluster.Fault(devcluster.Kill, "west-0")
		require.ErrorIs(t, lost.Chmod(0o666), unix.EIO)
		require.ErrorIs(t, os.Chtimes(path, sourceTime, sourceTime), unix.EIO)
		require.NoError(t, os.Chmod(path, 0o600), "a change by path does not describe the writes")

		_, err = readFromStart(reader)
		require.ErrorIs(t, err, unix.EIO)
		require.ErrorIs(t, reader.Sync(), unix.EIO)
		require.ErrorIs(t, reader.Sync(), unix.EIO)
		require.ErrorIs(t, reader.Close(), unix.EIO)
		requireContent(t, path, []byte("old"))

		repeated := openFile(t, path, os.O_WRONLY|os.O_TRUNC)
		_, err = repeated.WriteString("new")
		require.NoError(t, errors.Join(err, repeated.Chmod(0o640), os.Chtimes(path, sourceTime, sourceTime), repeated.Close()))
		require.ErrorIs(t, lost.Close(), unix.EIO)
		require.NoError(t, os.Chtimes(path, sourceTime, sourceTime))
		requireContent(t, cluster.east+"/file", []byte("new"))
	})
}

func TestSynchronousWriteSurvivesItsDaemon(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC|visibleCreateFlags)
		for range 3 {
			_, err := file.WriteString("saved")
			require.NoError(t, err)
			cluster.Fault(devcluster.Kill, "west-0")
		}
		require.NoError(t, file.Close())
		requireContent(t, cluster.east+"/log", []byte("savedsavedsaved"))
	})
}
