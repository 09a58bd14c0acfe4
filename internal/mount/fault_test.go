package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
)

// cachedFile is an open, mapped file in the west whose pages the kernel holds.
type cachedFile struct {
	*os.File
	mapping []byte
	data    []byte
}

func newCachedFile(t *testing.T, cluster *testCluster, name string) cachedFile {
	data := generateData(1, 64<<10)
	writeFile(t, cluster.east+"/"+name, data)
	waitUntilCached(t, cluster, cluster.west+"/"+name)
	file := openFile(t, cluster.west+"/"+name, os.O_RDONLY)
	cached := cachedFile{file, mapFile(t, file, len(data), unix.PROT_READ), data}
	for method, result := range cached.startReads() {
		requireEqualData(t, data, (<-result).data, method)
	}
	return cached
}

type readResult struct {
	data []byte
	err  error
}

// startReads reads the file by each method, concurrently.
func (file cachedFile) startReads() map[string]chan readResult {
	results := make(map[string]chan readResult)
	for method, read := range map[string]func() ([]byte, error){
		"read":     func() ([]byte, error) { return readFromStart(file.File) },
		"sendfile": func() ([]byte, error) { return readWithSendfile(file.File) },
		"mmap":     func() ([]byte, error) { return readMapping(file.mapping) },
	} {
		result := make(chan readResult, 1)
		results[method] = result
		go func() {
			data, err := read()
			result <- readResult{data, err}
		}()
	}
	return results
}

// countResidentPages asks the kernel without causing a request.
func (file cachedFile) countResidentPages(t *testing.T) int {
	residency := make([]byte, len(file.mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&file.mapping[0])), uintptr(len(file.mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	return bytes.Count(residency, []byte{1})
}

func TestKilledDaemonIsRestarted(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		clean := newCachedFile(t, cluster, "clean")
		unused := openFile(t, cluster.west+"/clean", os.O_RDONLY)
		writeFile(t, cluster.west+"/dirty", []byte("saved"))
		dirty := openFile(t, cluster.west+"/dirty", os.O_RDWR)

		stopProbing := repeatInBackground(t, func(int) error {
			// The next daemon answers the request that the dying one had read. The bare directory never shows.
			_, err := os.Stat(cluster.west + "/clean")
			return err
		})
		_, err := dirty.WriteString("never")
		require.NoError(t, err)
		cluster.Fault(devcluster.Kill, "west-0")
		requireContent(t, cluster.west+"/clean", clean.data)
		stopProbing()

		_, err = dirty.WriteString("later")
		require.ErrorIs(t, err, unix.EIO)
		require.ErrorIs(t, dirty.Sync(), unix.EIO)
		require.ErrorIs(t, dirty.Close(), unix.EIO)
		assert.Equal(t, 1, cluster.sumMetric(t, "kivo_mount_failed_closes_total"))
		log, err := os.ReadFile(cluster.getWestMount().Log)
		require.NoError(t, err)
		assert.Contains(t, string(log), "close failed")
		// The kernel must not keep a write that the volume lost.
		remote, err := os.ReadFile(cluster.east + "/dirty")
		require.NoError(t, err)
		requireContent(t, cluster.west+"/dirty", remote)

		// A descriptor that lost nothing keeps working, and stays coherent.
		expected := generateData(2, len(clean.data))
		overwriteFile(t, cluster.east+"/clean", expected)
		actual, err := readFromStart(clean.File)
		require.NoError(t, err)
		requireEqualData(t, expected, actual, "old descriptor")

		// Closing a descriptor of the previous daemon releases the POSIX locks of the process.
		holder, remoteHolder := openFile(t, cluster.west+"/clean", os.O_RDWR), openFile(t, cluster.east+"/clean", os.O_RDWR)
		require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		require.NoError(t, unused.Close())
		require.NoError(t, unix.FcntlFlock(remoteHolder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		require.NoError(t, holder.Close())

		// The descriptor of a directory that another mount has moved while it was open outlives the daemon.
		require.NoError(t, os.MkdirAll(cluster.east+"/parent/moved", 0o755))
		openFile(t, cluster.west+"/parent/moved", os.O_RDONLY)
		require.NoError(t, os.Rename(cluster.east+"/parent/moved", cluster.east+"/moved"))
		moved := openFile(t, cluster.west+"/moved", os.O_RDONLY)

		// The holder of a lost lock must not write any file.
		require.NoError(t, unix.Flock(int(clean.Fd()), unix.LOCK_EX))
		cluster.Fault(devcluster.Kill, "west-0")
		require.ErrorIs(t, os.WriteFile(cluster.west+"/guarded", nil, 0o644), unix.EIO)
		require.ErrorIs(t, unix.Flock(int(clean.Fd()), unix.LOCK_UN), unix.EIO)
		writeFile(t, cluster.west+"/guarded", nil)
		require.NoError(t, unix.Mkdirat(int(moved.Fd()), "child", 0o755))
		assert.DirExists(t, cluster.west+"/moved/child")
	})
}

func TestPausedDaemonServesNothingPastItsLease(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		// The read of a page in the middle stays locked while the daemon is paused, and the kernel drops pages in order.
		pageSize := os.Getpagesize()
		require.NoError(t, unix.Madvise(file.mapping, unix.MADV_DONTNEED))
		descriptor := int(file.Fd())
		require.NoError(t, unix.Fadvise(descriptor, int64(pageSize), int64(pageSize), unix.FADV_DONTNEED))
		cluster.Fault(devcluster.Pause, "west-0")
		require.NoError(t, unix.Fadvise(descriptor, int64(pageSize), int64(pageSize), unix.FADV_WILLNEED))
		require.Equal(t, len(file.data)/pageSize-1, file.countResidentPages(t))
		expected := generateData(2, len(file.data))
		// This returns when the lease of the paused mount has ended.
		overwriteFile(t, cluster.east+"/file", expected)
		assert.Zero(t, file.countResidentPages(t))

		results := file.startReads()
		cluster.Fault(devcluster.Resume, "west-0")
		assert.Regexp(t, `mount "west-0"\) never acknowledged the recall of "/file"`, cluster.Run("status"))
		for method, result := range results {
			actual := <-result
			require.NoError(t, actual.err, method)
			requireEqualData(t, expected, actual.data, method)
		}
	})
}

func TestCutOffMountFailsAndRecovers(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		dirty := openFile(t, cluster.west+"/dirty", os.O_WRONLY|visibleCreateFlags)
		cluster.Fault(devcluster.Partition, "west")
		_, err := dirty.WriteString("never")
		require.NoError(t, err)
		expected := generateData(2, len(file.data))
		overwriteFile(t, cluster.east+"/file", expected)

		for method, result := range file.startReads() {
			assert.Error(t, (<-result).err, method)
		}
		_, err = os.Stat(cluster.west + "/file")
		require.ErrorIs(t, err, unix.EIO)
		require.ErrorIs(t, dirty.Close(), unix.EIO)

		// The cluster ends the session after the mount does. Until then, a write that west's node holds can still commit.
		waitUntil(t, "the session is fenced", func() bool { return !strings.Contains(cluster.Run("sessions"), "west-0") })
		cluster.Fault(devcluster.Heal, "west")
		waitUntil(t, "the mount has recovered", func() bool { return os.WriteFile(cluster.west+"/new", nil, 0o644) == nil })
		for method, result := range file.startReads() {
			actual := <-result
			require.NoError(t, actual.err, method)
			requireEqualData(t, expected, actual.data, method)
		}
		requireContent(t, cluster.east+"/dirty", nil)
		_, err = os.ReadFile(dirty.Name())
		require.ErrorIs(t, err, unix.EIO, "the file lost writes before its first save")
	})
}

func TestCutOffMountIsInterruptedAndUnmounted(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		mountPoint, stateFile := cluster.addMount(t)
		cluster.Fault(devcluster.Partition, "west")
		// The other mount of the west restarts its daemon meanwhile. The fault would wait until that is ready.
		require.NoError(t, unix.Kill(cluster.getWestMount().PID, unix.SIGKILL))

		// The session outlives these steps, so without signals the calls would still be waiting.
		command := exec.Command("mkdir", mountPoint+"/directory")
		require.NoError(t, command.Start())
		waitUntil(t, "mkdir waits for the mount", func() bool {
			function, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", command.Process.Pid))
			return regexp.MustCompile("request_wait_answer|fuse").Match(function)
		})
		require.NoError(t, command.Process.Signal(unix.SIGTERM))
		require.ErrorContains(t, command.Wait(), "signal: terminated")

		output, err := exec.Command("fusermount3", "-u", mountPoint).CombinedOutput()
		require.NoError(t, err, "%s", output)
		assert.False(t, supervisor.IsMountPoint(mountPoint))
		waitUntil(t, "the supervisor has exited", func() bool { return !isPresent(stateFile) })

		require.ErrorIs(t, os.Mkdir(cluster.west+"/new", 0o755), unix.EIO)
		cluster.Fault(devcluster.Heal, "west")
		waitUntil(t, "the restarted daemon has a session", func() bool { return os.Mkdir(cluster.west+"/new", 0o755) == nil })
		messages, err := os.ReadFile(cluster.getWestMount().Log)
		require.NoError(t, err)
		assert.Equal(t, 1, bytes.Count(messages, []byte("daemon exited")))
	})
}

func TestUnmountedMountServesNoStaleAttributes(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		getStatus(t, file.Name())
		require.NoError(t, unix.Kill(cluster.getWestMount().SupervisorPID, unix.SIGTERM))
		waitUntil(t, "the mount is detached", func() bool { return !supervisor.IsMountPoint(cluster.west) })
		require.NoError(t, os.Chmod(cluster.east+"/file", 0o600))
		require.ErrorIs(t, unix.Fstat(int(file.Fd()), &unix.Stat_t{}), unix.ENOTCONN)
		assert.Zero(t, file.countResidentPages(t))
	})
}

func TestMountWithoutSupervisorServesNoStalePages(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		require.NoError(t, unix.Kill(cluster.getWestMount().SupervisorPID, unix.SIGKILL))
		waitUntil(t, "the daemon has exited", func() bool { return supervisor.IsDeadMount(cluster.west) })
		for method, result := range file.startReads() {
			assert.Error(t, (<-result).err, method)
		}
	})
}
