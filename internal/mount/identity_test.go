package mount_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNodeIdentity(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "renames", testNodeIdentity)
		t.Run("root_below_its_child", func(t *testing.T) { testRootBelowItsChild(t, cluster) })
		cluster.runInDirectory(t, "locked_directory_beside_renames", testLockedDirectoryBesideRenames)
	})
}

func TestNodeIdentityForInvisibleCallers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		cluster.west = cluster.addMountInPIDNamespace(t, "west")
		cluster.runInDirectory(t, "renames", testNodeIdentity)
		cluster.runInDirectory(t, "moved_directory", testMovedDirectory)
	})
}

func TestNodeIdentityForInvisibleCallersWithoutFileHandles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		cluster.west = cluster.addForegroundMount(t, "west", startHiddenWithoutFileHandles)
		cluster.runInDirectory(t, "renames", testNodeIdentity)
	})
}

// TestNodeIdentityWhileSupervisorIsPreempted sends the supervisor's threads the signal with which the Go runtime preempts them.
func TestNodeIdentityWhileSupervisorIsPreempted(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		var supervisor *exec.Cmd
		cluster.west = cluster.addForegroundMount(t, "west", func(command *exec.Cmd) error {
			supervisor, command.SysProcAttr = command, &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
			return command.Start()
		})
		defer repeatInBackground(t, func(int) error {
			time.Sleep(time.Millisecond)
			threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", supervisor.Process.Pid))
			for _, thread := range threads {
				threadID, _ := strconv.Atoi(thread.Name())
				_ = unix.Tgkill(supervisor.Process.Pid, threadID, unix.SIGURG) // The thread may have exited.
			}
			return err
		})()
		for index := range 10 {
			cluster.runInDirectory(t, fmt.Sprint("renames_", index), testRenamedComponents)
		}
	})
}

// testNodeIdentity checks that an inode keeps one kernel node in the west while another mount renames it.
func testNodeIdentity(t *testing.T, cluster *testCluster) {
	cluster.runInDirectory(t, "renamed_components", testRenamedComponents)
	cluster.runInDirectory(t, "renamed_endpoints", testRenamedEndpoints)
	cluster.runInDirectory(t, "renamed_in_busy_directory", testRenamedInBusyDirectory)
	cluster.runInDirectory(t, "chmod_in_busy_directory", testChmodInBusyDirectory)
	cluster.runInDirectory(t, "moved_locked_directory", testMovedLockedDirectory)
	cluster.runInDirectory(t, "replaced_live_directory", testReplacedLiveDirectory)
	cluster.runInDirectory(t, "directory_below_itself", testDirectoryBelowItself)
}

func TestOpposingMovesOfInvisibleCallers(t *testing.T) { runWithInvisibleCallers(t, testOpposingMoves) }

// A hidden caller gets ESTALE for a write at a size that a rival has changed, and for a call that loses two races with renames.
func TestReusedNamesOfInvisibleCallers(t *testing.T) {
	runWithInvisibleCallers(t, func(t *testing.T, cluster *testCluster) { raceReusedNames(t, cluster, unix.ENOENT, unix.ESTALE) })
}

func TestReplacedFileOfInvisibleCallers(t *testing.T) { runWithInvisibleCallers(t, testReplacedFile) }

// runWithInvisibleCallers runs test on two daemons that cannot tell a rename's lookups from others by /proc.
func runWithInvisibleCallers(t *testing.T, test func(*testing.T, *testCluster)) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		cluster.west, cluster.europe = cluster.addMountInPIDNamespace(t, "west"), cluster.addMountInPIDNamespace(t, "europe")
		cluster.runInDirectory(t, "races", test)
	})
}

func startHiddenWithoutFileHandles(command *exec.Cmd) error {
	command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
	return startWithoutFileHandles(command)
}

// requireSameNode compares the handles of two descriptors, which hold their node IDs.
func requireSameNode(t *testing.T, expected, actual *os.File) {
	t.Helper()
	var handles [2][]byte
	for index, file := range []*os.File{expected, actual} {
		handle, _, err := unix.NameToHandleAt(int(file.Fd()), "", unix.AT_EMPTY_PATH)
		require.NoError(t, err)
		handles[index] = handle.Bytes()
	}
	require.Equal(t, handles[0], handles[1], actual.Name())
}

// testRenamedComponents opens a path of which every component is new. The kernel repeats an open only once.
func testRenamedComponents(t *testing.T, cluster *testCluster) {
	require.NoError(t, os.MkdirAll(cluster.east+"/0/0", 0o755))
	writeFile(t, cluster.east+"/0/0/0", nil)
	first := openFile(t, cluster.west+"/0/0/0", os.O_RDONLY)
	for step, flags := range []int{os.O_RDWR, unix.O_PATH, os.O_RDONLY} {
		directory := cluster.east
		for range 3 {
			require.NoError(t, unix.Rename(fmt.Sprint(directory, "/", step), fmt.Sprint(directory, "/", step+1)))
			directory = fmt.Sprint(directory, "/", step+1)
		}
		requireSameNode(t, first, openFile(t, cluster.west+directory[len(cluster.east):], flags))
	}
}

// testDirectoryBelowItself leaves the western kernel with a/b/a/b, and renames the inner b onto the outer one, which is the same entry.
func testDirectoryBelowItself(t *testing.T, cluster *testCluster) {
	require.NoError(t, os.MkdirAll(cluster.east+"/a/b", 0o755))
	outer, child := openFile(t, cluster.west+"/a", os.O_RDONLY), openFile(t, cluster.west+"/a/b", os.O_RDONLY)
	require.NoError(t, errors.Join(unix.Rename(cluster.east+"/a/b", cluster.east+"/b"), unix.Rename(cluster.east+"/a", cluster.east+"/b/a")))
	inner := openFile(t, fmt.Sprintf("/proc/self/fd/%d/a", child.Fd()), os.O_RDONLY)
	require.NoError(t, errors.Join(unix.Rename(cluster.east+"/b/a", cluster.east+"/a"), unix.Rename(cluster.east+"/b", cluster.east+"/a/b")))
	require.NoError(t, unix.Renameat(int(inner.Fd()), "b", int(outer.Fd()), "b"))
	writeFile(t, cluster.west+"/a/b/file", nil)
	require.FileExists(t, cluster.east+"/a/b/file")
	require.FileExists(t, fmt.Sprintf("/proc/self/fd/%d/file", child.Fd()))
}

func testRenamedEndpoints(t *testing.T, cluster *testCluster) {
	// The path of a socket has at most 107 bytes.
	directory := fmt.Sprint("/proc/self/fd/", openFile(t, cluster.west, os.O_RDONLY).Fd())
	listener, err := net.Listen("unix", directory+"/socket.new")
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, unix.Mkfifo(directory+"/fifo.new", 0o644))
	openFile(t, directory+"/fifo.new", os.O_RDONLY|unix.O_NONBLOCK)
	for _, name := range []string{"/socket", "/fifo"} {
		require.NoError(t, unix.Rename(cluster.east+name+".new", cluster.east+name))
	}
	connection, err := net.Dial("unix", directory+"/socket")
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	openFile(t, directory+"/fifo", os.O_WRONLY|unix.O_NONBLOCK)
}

// testRenamedInBusyDirectory keeps writers waiting for the directory lock, so that no probe can get it.
func testRenamedInBusyDirectory(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/0", nil)
	first := openFile(t, cluster.west+"/0", os.O_RDONLY)
	for thread := range 2 {
		path := fmt.Sprint(cluster.west, "/busy", thread)
		defer repeatInBackground(t, func(int) error { return errors.Join(unix.Mkdir(path, 0o755), unix.Rmdir(path)) })()
	}
	for step := range 10 {
		require.NoError(t, unix.Rename(fmt.Sprint(cluster.east, "/", step), fmt.Sprint(cluster.east, "/", step+1)))
		requireSameNode(t, first, openFile(t, fmt.Sprint(cluster.west, "/", step+1), os.O_RDWR))
	}
}

// testChmodInBusyDirectory changes a renamed file through an O_PATH descriptor, whose lookup the kernel cannot repeat.
func testChmodInBusyDirectory(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/0", nil)
	first := openFile(t, cluster.west+"/0", os.O_RDONLY)
	for range 3 {
		// These calls take the directory lock, but send no mutation that would rule out a rename.
		defer repeatInBackground(t, func(int) error {
			if err := unix.Mkdir(cluster.west+"/busy", 0o755); !errors.Is(err, unix.EEXIST) {
				return err
			}
			return nil
		})()
	}
	for step := range 4 {
		require.NoError(t, unix.Rename(fmt.Sprint(cluster.east, "/", step), fmt.Sprint(cluster.east, "/", step+1)))
		path := fmt.Sprint("/proc/self/fd/", openFile(t, fmt.Sprint(cluster.west, "/", step+1), unix.O_PATH).Fd())
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(int(first.Fd()), &status))
		require.NoError(t, errors.Join(unix.Chmod(path, uint32(0o640+step)), unix.Fstat(int(first.Fd()), &status)))
		require.EqualValues(t, unix.S_IFREG|0o640+step, status.Mode)
		require.NoError(t, errors.Join(os.Chtimes(path, time.Time{}, time.Unix(int64(step+1), 0)), unix.Fstat(int(first.Fd()), &status)))
		require.EqualValues(t, step+1, status.Mtim.Sec)
	}
}

func testMovedLockedDirectory(t *testing.T, cluster *testCluster) {
	require.NoError(t, errors.Join(os.MkdirAll(cluster.east+"/old/job", 0o755), os.Mkdir(cluster.east+"/old/new", 0o755)))
	openFile(t, cluster.west+"/old/new", os.O_RDONLY)
	holder := openFile(t, cluster.west+"/old/job", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	require.NoError(t, errors.Join(unix.Rename(cluster.east+"/old/new", cluster.east+"/new"), unix.Rename(cluster.east+"/old/job", cluster.east+"/new/job")))
	second := openFile(t, cluster.west+"/new/job", os.O_RDONLY)
	require.ErrorIs(t, unix.Flock(int(second.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", holder.Fd()))
	require.NoError(t, err)
	require.Equal(t, second.Name(), path)
}

// testReplacedLiveDirectory renames over a directory while another mount moves that away. If the move wins, the directory must stay usable.
func testReplacedLiveDirectory(t *testing.T, cluster *testCluster) {
	for round := range 12 {
		prefix := fmt.Sprint("/", round)
		require.NoError(t, errors.Join(os.Mkdir(cluster.east+prefix+".source", 0o755), os.Mkdir(cluster.east+prefix+".target", 0o755)))
		target := openFile(t, cluster.west+prefix+".target", os.O_RDONLY)
		inode := getStatus(t, target.Name()).Ino
		var mover sync.WaitGroup
		var moveError error
		mover.Go(func() {
			time.Sleep(time.Duration(round) * 300 * time.Microsecond)
			moveError = unix.Rename(cluster.east+prefix+".target", cluster.east+prefix+".moved")
		})
		err := unix.Rename(cluster.west+prefix+".source", cluster.west+prefix+".target")
		mover.Wait()
		require.NoError(t, errors.Join(err, moveError))
		if getStatus(t, cluster.east+prefix+".moved").Ino == inode {
			require.NoError(t, unix.Mkdirat(int(target.Fd()), "child", 0o755), "round %d", round)
		}
	}
}

// testLockedDirectoryBesideRenames keeps the kernel's rename lock busy, so that the kernel cannot move the locked node.
func testLockedDirectoryBesideRenames(t *testing.T, cluster *testCluster) {
	for _, directory := range []string{"/old/job", "/new", "/0", "/1"} {
		require.NoError(t, os.MkdirAll(cluster.east+directory, 0o755))
	}
	holder := openFile(t, cluster.west+"/old/job", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	lockNewPath := func() error {
		descriptor, err := unix.Open(cluster.west+"/new/job", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
	}
	func() {
		for job := range 2 {
			getPath := func(step int) string { return fmt.Sprint(cluster.west, "/", step%2, "/", job) }
			writeFile(t, getPath(0), nil)
			defer repeatInBackground(t, func(step int) error { return unix.Rename(getPath(step), getPath(step+1)) })()
		}
		require.NoError(t, unix.Rename(cluster.east+"/old/job", cluster.east+"/new/job"))
		for range 5 {
			require.Contains(t, []error{unix.EWOULDBLOCK, unix.ESTALE}, lockNewPath())
		}
	}()
	waitUntil(t, "the locked node has moved", func() bool {
		err := lockNewPath()
		require.Error(t, err)
		return errors.Is(err, unix.EWOULDBLOCK)
	})
}

func testRootBelowItsChild(t *testing.T, cluster *testCluster) {
	require.NoError(t, os.MkdirAll(cluster.east+"/root/child", 0o755))
	writeFile(t, cluster.east+"/root/file", nil)
	mountPoint, _ := cluster.addMount(t, "--subdir", "/root")
	child := openFile(t, mountPoint+"/child", os.O_RDONLY)
	require.NoError(t, unix.Rename(cluster.east+"/root/child", cluster.east+"/child"))
	require.NoError(t, unix.Rename(cluster.east+"/root", cluster.east+"/child/root"))
	require.True(t, isPresent(mountPoint+"/file"))
	require.NoError(t, unix.Unlinkat(int(child.Fd()), "root/file", 0))
	require.False(t, isPresent(mountPoint+"/file"))
}
