package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnprivilegedChangeClearsCurrentPrivileges(t *testing.T) {
	// A version 2 vfs_cap_data that permits CAP_CHOWN.
	capabilities := []byte{0, 0, 0, 2, 1, 19: 0}
	write := func(file ownedFile) error {
		_, err := unix.Write(file.descriptor, []byte("data"))
		return err
	}
	runOnCluster(t, func(cluster *testCluster) {
		for name, change := range map[string]func(ownedFile) error{
			"write":     write,
			"ftruncate": func(file ownedFile) error { return unix.Ftruncate(file.descriptor, 1) },
			"fallocate": func(file ownedFile) error { return unix.Fallocate(file.descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 1) },
			"open": func(file ownedFile) error {
				descriptor, err := unix.Openat(file.directory, "file", unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)
				return errors.Join(err, unix.Close(descriptor))
			},
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				file := newOwnedFile(t, cluster, 0)
				runChange := func(mode uint32) uint32 {
					require.NoError(t, unix.Chmod(file.remotePath, mode))
					require.NoError(t, runAsNobody(t, func() error { return change(file) }))
					require.NoError(t, unix.Fsync(file.descriptor))
					return getStatus(t, file.remotePath).Mode & 0o7777
				}
				require.EqualValues(t, 0o777, runChange(0o777))
				require.NoError(t, unix.Setxattr(file.remotePath, "security.capability", capabilities, 0))
				assert.EqualValues(t, 0o777, runChange(0o6777))
				_, err := unix.Getxattr(file.remotePath, "security.capability", nil)
				require.ErrorIs(t, err, unix.ENODATA)

				require.NoError(t, unix.Chmod(file.remotePath, 0o6777))
				require.NoError(t, errors.Join(change(file), unix.Fsync(file.descriptor)))
				assert.EqualValues(t, unix.S_IFREG|0o6777, getStatus(t, file.remotePath).Mode, "root keeps the bits")

				require.NoError(t, errors.Join(unix.Chown(file.remotePath, -1, nobodyID+1), unix.Chmod(file.remotePath, 0o2666)))
				getStatus(t, cluster.west+"/file")
				assert.EqualValues(t, 0o666, runChange(0o2666), "the caller is outside the group")
				getStatus(t, cluster.west+"/file")
				assert.EqualValues(t, 0o666, runChange(0o2666), "the mount has not seen the bit")

				require.NoError(t, unix.Chmod(file.remotePath, 0o2666))
				getStatus(t, cluster.west+"/file")
				require.NoError(t, unix.Chown(file.remotePath, -1, nobodyID))
				assert.EqualValues(t, 0o2666, runChange(0o2666), "the mount has not seen the caller's group")
			})
		}
		cluster.runInDirectory(t, "chown", func(t *testing.T, cluster *testCluster) {
			file := newOwnedFile(t, cluster, 0)
			chown := func() error { return unix.Fchown(file.descriptor, -1, -1) }
			require.NoError(t, runAsNobody(t, chown))
			require.NoError(t, unix.Chmod(file.remotePath, 0o6777))
			require.ErrorIs(t, runAsNobody(t, chown), unix.EPERM)
			require.NoError(t, chown())
			assert.EqualValues(t, unix.S_IFREG|0o777, getStatus(t, file.remotePath).Mode)
		})
	})
}

func TestCommitOfBufferedWriteNeverLowersChangeTime(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for name, change := range map[string]func(path string) error{
			"setxattr": func(path string) error { return unix.Setxattr(path, "user.name", nil, 0) },
			"unlink":   func(path string) error { return os.Remove(path + "-link") },
		} {
			path := cluster.west + "/" + name
			writeFile(t, path, nil)
			require.NoError(t, os.Link(path, path+"-link"))
			file := openFile(t, path, os.O_WRONLY)
			_, err := file.WriteString("data")
			require.NoError(t, errors.Join(err, change(path)))
			before := getStatus(t, path).Ctim
			require.NoError(t, file.Close())
			after := getStatus(t, cluster.east+"/"+name).Ctim
			assert.GreaterOrEqual(t, time.Duration(after.Nano()-before.Nano()), time.Duration(0), name)
		}
	})
}
