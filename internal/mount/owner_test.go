package mount_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ownedFile is the name "file" in a sticky directory, cached and open in the west.
type ownedFile struct {
	t                     *testing.T
	remotePath            string
	directory, descriptor int
}

func newOwnedFile(t *testing.T, cluster *testCluster, uid int) ownedFile {
	path := cluster.east + "/file"
	require.NoError(t, os.Chmod(cluster.east, os.ModeSticky|0o777))
	writeFile(t, path, nil)
	require.NoError(t, os.Chown(path, uid, uid))
	waitUntilCached(t, cluster, cluster.west+"/file")
	return ownedFile{t, path, int(openFile(t, cluster.west, os.O_RDONLY).Fd()), int(openFile(t, cluster.west+"/file", os.O_RDWR).Fd())}
}

var explicitTimes = []unix.Timespec{{Sec: 1}, {Sec: 1}}

// ownerCalls need the ownership of the file. The last one does not check it in the kernel's SETATTR.
var ownerCalls = map[string]func(ownedFile) error{
	"chmod":     func(file ownedFile) error { return unix.Fchmodat(file.directory, "file", 0o600, 0) },
	"chgrp":     func(file ownedFile) error { return unix.Fchownat(file.directory, "file", -1, nobodyID, 0) },
	"utimensat": func(file ownedFile) error { return unix.UtimesNanoAt(file.directory, "file", explicitTimes, 0) },
	"unlink":    func(file ownedFile) error { return unix.Unlinkat(file.directory, "file", 0) },
}

func TestCallsByPathUseTheCurrentOwner(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for name, call := range ownerCalls {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				file := newOwnedFile(t, cluster, nobodyID)
				require.NoError(t, os.Chown(file.remotePath, 0, 0))
				require.ErrorIs(t, runAsNobody(t, func() error { return call(file) }), unix.EPERM, "former owner")
				waitUntilCached(t, cluster, cluster.west+"/file")
				require.NoError(t, os.Chown(file.remotePath, nobodyID, 0))
				require.NoError(t, runAsNobody(t, func() error { return call(file) }), "new owner")
			})
		}
	})
}

func TestFormerOwnerChangesNothingThroughADescriptor(t *testing.T) {
	setTimes := func(file ownedFile, times []unix.Timespec) error {
		return unix.UtimesNanoAt(file.descriptor, "", times, unix.AT_EMPTY_PATH)
	}
	runOnCluster(t, func(cluster *testCluster) {
		for name, test := range map[string]struct {
			call     func(ownedFile) error
			expected error
		}{
			"fchmod":   {func(file ownedFile) error { return unix.Fchmod(file.descriptor, 0o600) }, unix.EPERM},
			"futimens": {func(file ownedFile) error { return setTimes(file, explicitTimes) }, unix.EPERM},
			"touch":    {func(file ownedFile) error { return setTimes(file, nil) }, unix.EACCES},
			"buffered-fchmod": {func(file ownedFile) error {
				_, _ = unix.Write(file.descriptor, []byte("data")) // The fsync reports a failure.
				return unix.Fchmod(file.descriptor, 0o600)
			}, unix.EPERM},
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				file := newOwnedFile(t, cluster, nobodyID)
				require.NoError(t, os.Chown(file.remotePath, 0, 0))
				require.ErrorIs(t, runAsNobody(t, func() error { return test.call(file) }), test.expected)
				require.NoError(t, unix.Fsync(file.descriptor))
				assert.EqualValues(t, unix.S_IFREG|0o644, getStatus(t, file.remotePath).Mode)
			})
		}
	})
}

func TestNewOwnerChangesModeThroughAReadableDescriptor(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newOwnedFile(t, cluster, 0)
		openFile(t, cluster.europe+"/file", os.O_RDONLY)
		require.NoError(t, os.Chown(file.remotePath, nobodyID, nobodyID))
		// The two readers wait for each other, so either may finish after the chown. A denied fchmod sends no request.
		waitUntil(t, "the kernel has the new owner", func() bool {
			return runAsNobody(t, func() error { return unix.Fchmod(file.descriptor, 0o600) }) == nil
		})
	})
}

// A larger size takes a notification, which makes the kernel discard the reply to the same fstat.
func TestNewOwnerChangesModeAfterAnFstatOfAnyUser(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for name, runAsUser := range map[string]func(*testing.T, func() error) error{
			"root":  func(_ *testing.T, call func() error) error { return call() },
			"owner": runAsNobody,
		} {
			for _, isUnlinked := range []bool{false, true} {
				cluster.runInDirectory(t, fmt.Sprintf("%s_unlinked_%t", name, isUnlinked), func(t *testing.T, cluster *testCluster) {
					file := newOwnedFile(t, cluster, 0)
					require.NoError(t, os.Truncate(file.remotePath, 9))
					require.NoError(t, os.Chown(file.remotePath, nobodyID, nobodyID))
					if isUnlinked {
						require.NoError(t, os.Remove(file.remotePath))
					}
					var status unix.Stat_t
					require.NoError(t, runAsUser(t, func() error { return unix.Fstat(file.descriptor, &status) }))
					require.EqualValues(t, nobodyID, status.Uid)
					require.NoError(t, runAsNobody(t, func() error { return unix.Fchmod(file.descriptor, 0o600) }))
				})
			}
		}
	})
}

// The daemon cannot see the caller's descriptors either, so the supervisor has only the path to reload the owner.
func TestNewOwnerChangesModeOnAMountWithoutFileHandles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("dropping a capability needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		mountPoint := cluster.addForegroundMount(t, "west", startHiddenWithoutFileHandles)
		writeFile(t, cluster.east+"/file", nil)
		file := openFile(t, mountPoint+"/file", os.O_RDWR)
		require.NoError(t, os.Truncate(cluster.east+"/file", 9))
		require.NoError(t, os.Chown(cluster.east+"/file", nobodyID, nobodyID))
		_, err := file.Stat()
		require.NoError(t, err)
		require.NoError(t, runAsNobody(t, func() error { return file.Chmod(0o600) }))
	})
}

// Overlapping replies make the kernel discard attributes, and check its old copy.
func TestPathSearchWithoutFileHandlesUsesTheCurrentMode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("dropping a capability needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		mountPoint := cluster.addMountWithoutFileHandles(t, "west")
		require.NoError(t, os.Mkdir(cluster.east+"/directory", 0o755))
		writeFile(t, cluster.east+"/directory/file", nil)
		root := int(openFile(t, mountPoint, os.O_RDONLY).Fd())
		for range 2 {
			defer repeatInBackground(t, func(int) error {
				return unix.Statx(root, "directory", unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &unix.Statx_t{})
			})()
		}
		for round := range 200 {
			require.NoError(t, os.Chmod(cluster.east+"/directory", []os.FileMode{0o700, 0o755}[round%2]))
			err := runAsNobody(t, func() error { return unix.Fstatat(root, "directory/file", &unix.Stat_t{}, 0) })
			require.Equal(t, []error{unix.EACCES, nil}[round%2], err, "round %d", round)
		}
	})
}
