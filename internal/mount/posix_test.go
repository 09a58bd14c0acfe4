package mount_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
)

// TestOperations changes the volume in one region and checks the result in another.
func TestOperations(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "files", testFiles)
		cluster.runInDirectory(t, "sparse_files", testSparseFiles)
		cluster.runInDirectory(t, "exclusive_create", testExclusiveCreate)
		cluster.runInDirectory(t, "listing", testListing)
		cluster.runInDirectory(t, "rename", testRename)
		cluster.runInDirectory(t, "links", testLinks)
		cluster.runInDirectory(t, "attributes", testAttributes)
		cluster.runInDirectory(t, "permissions", testPermissions)
		cluster.runInDirectory(t, "xattrs", testXattrs)
		cluster.runInDirectory(t, "shared_mapping", testSharedMapping)
		cluster.runInDirectory(t, "execute", testExecute)
		cluster.runInDirectory(t, "open_after_unlink", testOpenAfterUnlink)
		cluster.runInDirectory(t, "mount_flags", testMountFlags)
		cluster.runInDirectory(t, "mount_errors", testMountErrors)
	})
}

func testFiles(t *testing.T, cluster *testCluster) {
	for index, size := range []int{0, 1, 4096, 4097, 1<<20 + 1, 9 << 20, 100} {
		data := generateData(byte(index), size)
		writeFile(t, cluster.west+"/file\xff", data)
		requireContent(t, cluster.west+"/file\xff", data)
		requireContent(t, cluster.europe+"/file\xff", data)
	}
	require.ErrorIs(t, os.WriteFile(cluster.west+"/"+strings.Repeat("n", 256), nil, 0o644), unix.ENAMETOOLONG)
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(cluster.west, &usage))
	assert.Positive(t, usage.Bavail)
	assert.LessOrEqual(t, usage.Bavail, usage.Blocks)
}

func testSparseFiles(t *testing.T, cluster *testCluster) {
	file := openFile(t, cluster.east+"/file", os.O_CREATE|os.O_RDWR)
	_, err := file.WriteAt([]byte("abc"), 1<<40)
	require.NoError(t, errors.Join(err, file.Sync()))
	status := getStatus(t, cluster.west+"/file")
	assert.EqualValues(t, 1<<40+3, status.Size)
	assert.EqualValues(t, 1, status.Blocks)

	_, err = file.WriteAt([]byte("abc"), 2)
	require.NoError(t, errors.Join(err, file.Truncate(4), file.Close(), os.Truncate(cluster.west+"/file", 6)))
	requireContent(t, cluster.east+"/file", []byte("\x00\x00ab\x00\x00"))
}

func testExclusiveCreate(t *testing.T, cluster *testCluster) {
	for round := range 10 {
		results := make([]error, 3)
		var group sync.WaitGroup
		for index, directory := range []string{cluster.east, cluster.west, cluster.europe} {
			group.Go(func() {
				file, err := os.OpenFile(fmt.Sprint(directory, "/", round), os.O_CREATE|os.O_EXCL, 0o644)
				if results[index] = err; err == nil {
					results[index] = file.Close()
				}
			})
		}
		group.Wait()
		require.Equal(t, []error{nil}, slices.DeleteFunc(results, func(err error) bool { return errors.Is(err, fs.ErrExist) }))
	}
}

func testListing(t *testing.T, cluster *testCluster) {
	// Long names make the listing span several requests and several pages of the client.
	expected := make([]string, 600)
	var group sync.WaitGroup
	for index := range expected {
		expected[index] = fmt.Sprintf("%0200d", index)
		file := openFile(t, cluster.east+"/"+expected[index], os.O_CREATE|os.O_WRONLY)
		group.Go(func() { assert.NoError(t, file.Close()) })
	}
	group.Wait()

	directory := openFile(t, cluster.europe, os.O_RDONLY)
	names, err := directory.Readdirnames(300)
	require.NoError(t, err)
	require.NoError(t, os.Remove(cluster.west+"/"+names[0]))
	rest, err := directory.Readdirnames(-1)
	require.NoError(t, err)
	assert.Equal(t, expected, append(names, rest...))

	_, err = directory.Seek(0, io.SeekStart)
	require.NoError(t, err)
	names, err = directory.Readdirnames(-1)
	require.NoError(t, errors.Join(err, directory.Sync()))
	assert.Equal(t, expected[1:], names)
	assert.ErrorIs(t, unix.Rmdir(cluster.west), unix.ENOTEMPTY)
}

func testRename(t *testing.T, cluster *testCluster) {
	rename := func(source, target string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, cluster.west+source, unix.AT_FDCWD, cluster.west+target, flags)
	}
	require.NoError(t, os.MkdirAll(cluster.east+"/a/b", 0o755))
	writeFile(t, cluster.east+"/a/1", []byte("one"))
	writeFile(t, cluster.east+"/2", []byte("two"))
	require.ErrorIs(t, rename("/a/1", "/2", unix.RENAME_NOREPLACE), unix.EEXIST)
	require.NoError(t, rename("/a/1", "/2", unix.RENAME_EXCHANGE))
	requireContent(t, cluster.east+"/a/1", []byte("two"))
	requireContent(t, cluster.east+"/2", []byte("one"))
	require.NoError(t, rename("/2", "/a/1", 0))
	require.ErrorIs(t, rename("/a", "/a/b/c", 0), unix.EINVAL)
	require.NoError(t, rename("/a", "/c", 0))
	requireContent(t, cluster.east+"/c/1", []byte("one"))
	assert.False(t, isPresent(cluster.east+"/2") || isPresent(cluster.east+"/a"))
}

func testLinks(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("data"))
	require.NoError(t, os.Link(cluster.west+"/file", cluster.west+"/hard"))
	assert.EqualValues(t, 2, getStatus(t, cluster.east+"/file").Nlink)
	assert.Equal(t, getStatus(t, cluster.east+"/file").Ino, getStatus(t, cluster.europe+"/hard").Ino)
	for _, target := range []string{"hard", strings.Repeat("x", 4095)} {
		require.NoError(t, os.Symlink(target, cluster.west+"/soft"))
		actual, err := os.Readlink(cluster.east + "/soft")
		require.NoError(t, errors.Join(err, os.Remove(cluster.europe+"/soft")))
		assert.Equal(t, target, actual)
	}
	require.NoError(t, unix.Mkfifo(cluster.west+"/fifo", 0o600))
	assert.EqualValues(t, unix.S_IFIFO|0o600, getStatus(t, cluster.east+"/fifo").Mode)
	if os.Geteuid() == 0 {
		require.NoError(t, unix.Mknod(cluster.west+"/device", unix.S_IFCHR|0o600, int(unix.Mkdev(300, 70000))))
		assert.Equal(t, unix.Mkdev(300, 70000), getStatus(t, cluster.east+"/device").Rdev)
	}
}

func testAttributes(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("data"))
	getStatus(t, cluster.europe+"/file")
	accessTime, modifyTime := time.Unix(-5, 999999999), time.Unix(1<<33, 123456789)
	require.NoError(t, os.Chtimes(cluster.west+"/file", accessTime, modifyTime))
	require.NoError(t, os.Chmod(cluster.west+"/file", 0o751))
	status := getStatus(t, cluster.europe+"/file")
	assert.EqualValues(t, unix.S_IFREG|0o751, status.Mode)
	assert.Equal(t, accessTime, time.Unix(status.Atim.Unix()))
	assert.Equal(t, modifyTime, time.Unix(status.Mtim.Unix()))

	location, err := mountapi.GetLocation(cluster.europe + "/file")
	require.NoError(t, err)
	assert.EqualValues(t, status.Ino, location.Inode)
	assert.FileExists(t, location.ConfigPath)
	_, err = mountapi.GetLocation(cluster.Directory)
	assert.ErrorContains(t, err, "not inside a Kivo mount")
}

func testPermissions(t *testing.T, cluster *testCluster) {
	directory := openFile(t, cluster.west, os.O_RDONLY)
	writeAsNobody := func(name string, flags int, data string) error {
		return runAsNobody(t, func() error {
			descriptor, err := unix.Openat(int(directory.Fd()), name, flags, 0o600)
			if err != nil {
				return err
			}
			_, err = unix.Write(descriptor, []byte(data))
			return errors.Join(err, unix.Close(descriptor))
		})
	}
	writeFile(t, cluster.east+"/file", nil)
	require.ErrorIs(t, writeAsNobody("file", unix.O_CREAT|unix.O_WRONLY, "x"), unix.EACCES)
	require.ErrorIs(t, writeAsNobody("new", unix.O_CREAT|unix.O_WRONLY, "x"), unix.EACCES)
	require.NoError(t, os.Chmod(cluster.east, 0o777))
	require.NoError(t, writeAsNobody("new", unix.O_CREAT|unix.O_WRONLY, "x"))
	assert.EqualValues(t, nobodyID, getStatus(t, cluster.east+"/new").Uid)

	for index, change := range []func() error{
		func() error { return writeAsNobody("file", unix.O_WRONLY, "x") },
		func() error { return writeAsNobody("file", unix.O_RDWR, "x") },
		func() error { return writeAsNobody("file", unix.O_WRONLY|unix.O_TRUNC, "") },
		func() error { return os.Chown(cluster.west+"/file", 5, 6) },
	} {
		require.NoError(t, unix.Chmod(cluster.east+"/file", 0o6777))
		require.NoError(t, change())
		assert.EqualValues(t, unix.S_IFREG|0o777, getStatus(t, cluster.west+"/file").Mode, "change %d", index)
		assert.EqualValues(t, unix.S_IFREG|0o777, getStatus(t, cluster.east+"/file").Mode, "change %d", index)
	}
}

func testXattrs(t *testing.T, cluster *testCluster) {
	source, target, buffer := cluster.east+"/file", cluster.west+"/file", make([]byte, 64<<10)
	writeFile(t, source, nil)
	_, err := unix.Getxattr(target, "user.a", buffer)
	require.ErrorIs(t, err, unix.ENODATA)
	_, err = unix.Getxattr(target, "security.selinux", buffer)
	require.ErrorIs(t, err, unix.ENODATA)
	value := generateData(1, len(buffer))
	require.NoError(t, unix.Setxattr(source, "user.a", value, unix.XATTR_CREATE))
	require.ErrorIs(t, unix.Setxattr(target, "user.a", nil, unix.XATTR_CREATE), unix.EEXIST)
	require.ErrorIs(t, unix.Setxattr(target, "user.b", nil, unix.XATTR_REPLACE), unix.ENODATA)
	size, err := unix.Getxattr(target, "user.a", nil)
	require.NoError(t, err)
	assert.Len(t, value, size)
	_, err = unix.Getxattr(target, "user.a", buffer[:1])
	require.ErrorIs(t, err, unix.ERANGE)
	size, err = unix.Getxattr(target, "user.a", buffer)
	require.NoError(t, err)
	requireEqualData(t, value, buffer[:size], "value")
	size, err = unix.Listxattr(target, buffer)
	require.NoError(t, err)
	assert.Equal(t, "user.a\x00", string(buffer[:size]))
	require.NoError(t, unix.Removexattr(source, "user.a"))
	size, err = unix.Listxattr(target, buffer)
	require.NoError(t, err)
	assert.Zero(t, size)
}

func testSharedMapping(t *testing.T, cluster *testCluster) {
	data := generateData(1, 10000)
	file := openFile(t, cluster.west+"/file", os.O_CREATE|os.O_RDWR)
	require.NoError(t, file.Truncate(int64(len(data))))
	copy(mapFile(t, file, len(data), unix.PROT_READ|unix.PROT_WRITE), data)
	require.NoError(t, file.Close())
	requireContent(t, cluster.europe+"/file", data)
}

func testExecute(t *testing.T, cluster *testCluster) {
	program, err := os.ReadFile("/bin/sh")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.east+"/sh", program, 0o755))
	output, err := exec.Command(cluster.europe+"/sh", "-c", "echo hello").Output()
	require.NoError(t, err)
	assert.Equal(t, "hello\n", string(output))
}

func testOpenAfterUnlink(t *testing.T, cluster *testCluster) {
	data := generateData(1, 100000)
	writeFile(t, cluster.east+"/file", data)
	file := openFile(t, cluster.west+"/file", os.O_RDWR)
	require.NoError(t, os.Remove(cluster.europe+"/file"))
	_, err := file.WriteAt([]byte("tail"), int64(len(data)))
	require.NoError(t, errors.Join(err, file.Sync()))
	actual, err := readFromStart(file)
	require.NoError(t, err)
	requireEqualData(t, append(data, "tail"...), actual, "unlinked file")
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	assert.Zero(t, status.Nlink)
}

func testMountFlags(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", []byte("old"))
	mountPoint, stateFile := cluster.addMount(t, "--subdir", "mount_flags", "--read-only", "--cache-size", "4MiB")
	requireContent(t, mountPoint+"/file", []byte("old"))
	require.ErrorIs(t, os.Remove(mountPoint+"/file"), unix.EROFS)
	// Invalidations must reach the root, whose node ID is not its inode number.
	require.False(t, isPresent(mountPoint+"/new"))
	require.NoError(t, errors.Join(os.Chmod(cluster.east, 0o711), os.Rename(cluster.east+"/file", cluster.east+"/new")))
	assert.EqualValues(t, unix.S_IFDIR|0o711, getStatus(t, mountPoint).Mode)

	// SIGTERM unmounts even while a file is open.
	openFile(t, mountPoint+"/new", os.O_RDONLY)
	state, err := supervisor.ReadState(stateFile)
	require.NoError(t, errors.Join(err, unix.Kill(state.SupervisorPID, unix.SIGTERM)))
	waitUntil(t, "the supervisor has exited", func() bool { return !isPresent(stateFile) })
	assert.False(t, supervisor.IsMountPoint(mountPoint))
}

func testMountErrors(t *testing.T, cluster *testCluster) {
	mountPoint := t.TempDir()
	for expected, arguments := range map[string][]string{
		`subdirectory "/absent"`: {mountPoint, "--subdir", "/absent"},
		`unknown region "mars"`:  {mountPoint, "--region", "mars"},
		"is already mounted":     {cluster.GetMountPath("west-0")},
		"expected at least":      {mountPoint, "--cache-size", "1"},
	} {
		common := []string{"mount", "--detach", "--log-file", os.DevNull, "--config", cluster.ClientConfigs["west"]}
		output, err := exec.Command(cluster.Executable, slices.Concat(common, devcluster.GetMountFlags(), arguments)...).CombinedOutput()
		require.Error(t, err)
		assert.Contains(t, string(output), expected)
		assert.False(t, supervisor.IsMountPoint(mountPoint))
	}
}
