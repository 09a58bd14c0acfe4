package snapshotfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// mountSnapshots mounts with a client's certificate. SIGTERM unmounts at the end of the test.
func mountSnapshots(t *testing.T, cluster *devtest.Cluster, flags ...string) (mountPoint string) {
	mountPoint = t.TempDir()
	command := exec.Command(cluster.Executable, append([]string{
		"mount", "--snapshots", "--config", cluster.ClientConfigs["europe"], mountPoint,
	}, flags...)...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	isMounted := func() bool {
		isMounted, _ := mountinfo.Mounted(mountPoint)
		return isMounted
	}
	t.Cleanup(func() {
		require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
		require.False(t, isMounted())
	})
	poll.Cluster.WaitUntil(t, "the snapshots are mounted", isMounted)
	return mountPoint
}

// describeTree returns the attributes of every inode below root.
func describeTree(t *testing.T, root string) string {
	command := exec.Command("sh", "-c", `find . -printf '%p %y %m %U %n %l' \( -type d -o -printf ' %s %T@' \) -printf '\n' | sort`)
	command.Dir = root
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func listNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// writeSite returns the content of the file "large", which has more extents than one response and a hole at 2 MiB.
func writeSite(t *testing.T, cluster *devtest.Cluster, site string) (large []byte) {
	source := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(source, "wide"), 0o750))
	for index := range 2500 {
		require.NoError(t, os.WriteFile(filepath.Join(source, "wide", fmt.Sprint(index)), fmt.Append(nil, index), 0o640))
	}
	require.NoError(t, errors.Join(os.Symlink("wide/7", filepath.Join(source, "symlink")),
		unix.Mkfifo(filepath.Join(source, "\xff\n"), 0o600),
		os.Link(filepath.Join(source, "wide/7"), filepath.Join(source, "link"))))
	cluster.Run("cp", "-r", source, site)

	large = make([]byte, 9<<20)
	random := rand.NewChaCha8([32]byte{})
	file, err := os.Create(filepath.Join(site, "large"))
	require.NoError(t, err)
	writeRange := func(offset, size int) {
		_, _ = random.Read(large[offset:][:size])
		_, err := file.WriteAt(large[offset:][:size], int64(offset))
		require.NoError(t, err)
	}
	writeRange(0, 2<<20)
	writeRange(8<<20, 1<<20)
	for index := range 1500 {
		writeRange(4<<20+index*200, 100)
	}
	require.NoError(t, errors.Join(unix.Fsetxattr(int(file.Fd()), "user.name", []byte("value"), 0), file.Close()))
	return large
}

func TestMountShowsEachSnapshotReadOnly(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4", "--rtt", "east-west=2ms,east-europe=2ms,west-europe=2ms")
	site := filepath.Join(cluster.Mounts[0].Path, "site")
	mountPoint := mountSnapshots(t, cluster)
	require.Empty(t, listNames(t, mountPoint))
	cluster.Run("snapshot", "create", "empty")
	large := writeSite(t, cluster, site)
	expected := describeTree(t, site)
	cluster.Run("snapshot", "create", "first")
	require.NoError(t, os.WriteFile(filepath.Join(site, "link"), []byte("8"), 0))
	cluster.Run("snapshot", "create", "second")
	cluster.Run("rm", "-r", site)

	first, second := filepath.Join(mountPoint, "first/site"), filepath.Join(mountPoint, "second/site")
	require.Equal(t, expected, describeTree(t, first))
	require.Equal(t, []string{"empty", "first", "second"}, listNames(t, mountPoint))
	require.Equal(t, []string{"first", "second"}, listNames(t, mountSnapshots(t, cluster, "--subdir", "/site")))
	output, _ := exec.Command("diff", "-q", filepath.Join(first, "symlink"), filepath.Join(second, "symlink")).CombinedOutput()
	require.Contains(t, string(output), "differ", "diff skips two files with one inode number")

	file, err := os.Open(filepath.Join(first, "large"))
	require.NoError(t, err)
	defer file.Close()
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, content))
	for _, seek := range []struct{ whence, offset, expected int64 }{
		{unix.SEEK_HOLE, 0, 2 << 20}, {unix.SEEK_DATA, 2 << 20, 4 << 20}, {unix.SEEK_HOLE, 8 << 20, 9 << 20},
	} {
		offset, err := file.Seek(seek.offset, int(seek.whence))
		require.NoError(t, err)
		require.Equal(t, seek.expected, offset)
	}
	value := make([]byte, 16)
	size, err := unix.Getxattr(file.Name(), "user.name", value)
	require.NoError(t, err)
	require.Equal(t, "value", string(value[:size]))
	for _, err := range []error{os.Remove(file.Name()), os.Truncate(file.Name(), 0), os.Mkdir(filepath.Join(mountPoint, "new"), 0o755)} {
		require.ErrorIs(t, err, syscall.EROFS)
	}

	output, err = exec.Command(cluster.Executable, "snapshot", "delete", "first", "--config",
		cluster.ClientConfigs["west"]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "does not permit this call")
	cluster.Run("restore", "--snapshot", "first", "/site")
	require.Equal(t, expected, describeTree(t, site))
	require.Equal(t, "M /site/link\nM /site/wide/7\n", cluster.Run("snapshot", "diff", "first", "second"))

	cluster.Run("snapshot", "delete", "empty")
	cluster.Run("snapshot", "create", "empty")
	poll.Cluster.WaitUntil(t, "the name shows its new snapshot", func() bool {
		return len(listNames(t, filepath.Join(mountPoint, "empty"))) == 1
	})
	require.Contains(t, cluster.Run("fsck", "--snapshot", "second"), "Problems:  0")
}
