package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

const (
	// waitTimeout only bounds a test that has failed.
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	nobodyID     = 65534
	// visibleCreateFlags create a file that other regions see when open returns. Without O_EXCL, promise 7 lets them miss it until close.
	visibleCreateFlags = os.O_CREATE | os.O_EXCL
)

// testCluster is a dev cluster with one mount per region.
type testCluster struct {
	*devtest.Cluster
	east, west, europe string
}

// runOnCluster runs test in parallel with others.
func runOnCluster(t *testing.T, test func(*testCluster)) {
	t.Parallel()
	devtest.Run(t, func(cluster *devtest.Cluster) {
		test(&testCluster{cluster, cluster.GetMountPath("east-0"), cluster.GetMountPath("west-0"), cluster.GetMountPath("europe-0")})
	}, "--shards", "4", "--rtt", "east-west=3ms,east-europe=7ms,west-europe=8ms")
}

// runInDirectory runs a subtest with paths that lead to a new directory.
func (cluster *testCluster) runInDirectory(t *testing.T, name string, test func(*testing.T, *testCluster)) {
	t.Run(name, func(t *testing.T) {
		inner := &testCluster{cluster.Cluster, filepath.Join(cluster.east, name), filepath.Join(cluster.west, name), filepath.Join(cluster.europe, name)}
		require.NoError(t, os.Mkdir(inner.east, 0o755))
		test(t, inner)
	})
}

// addMount runs kivo mount --detach in the west.
func (cluster *testCluster) addMount(t *testing.T, flags ...string) (mountPoint, stateFile string) {
	directory := t.TempDir()
	mountPoint, stateFile = filepath.Join(directory, "mount"), filepath.Join(directory, "state")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	t.Cleanup(func() {
		assert.NoError(t, supervisor.ForceUnmount(mountPoint))
		waitUntil(t, "the supervisor has exited", func() bool { return !isPresent(stateFile) })
	})
	flags = append(flags, devcluster.GetMountFlags()...)
	cluster.Run(append([]string{
		"mount", mountPoint, "--detach", "--config", cluster.ClientConfigs["west"], "--state-file", stateFile, "--log-file", filepath.Join(directory, "log"),
	}, flags...)...)
	return mountPoint, stateFile
}

// addMountInPIDNamespace runs a mount whose daemon cannot see its callers in /proc.
func (cluster *testCluster) addMountInPIDNamespace(t *testing.T, region string) string {
	return cluster.addForegroundMount(t, region, startInPIDNamespace)
}

func startInPIDNamespace(command *exec.Cmd) error {
	command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
	return command.Start()
}

// addMountWithoutFileHandles runs a mount that lacks CAP_DAC_READ_SEARCH.
func (cluster *testCluster) addMountWithoutFileHandles(t *testing.T, region string) string {
	return cluster.addForegroundMount(t, region, startWithoutFileHandles)
}

func startWithoutFileHandles(command *exec.Cmd) error {
	return startWithoutCapability(command, unix.CAP_DAC_READ_SEARCH)
}

func startWithoutCapability(command *exec.Cmd, capability uintptr) error {
	return runOnOwnThread(func() error { return unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) }, command.Start)
}

// addForegroundMount runs a mount that serves hidden callers.
func (cluster *testCluster) addForegroundMount(t *testing.T, region string, start func(*exec.Cmd) error) string {
	mountPoint, stateFile := t.TempDir(), filepath.Join(t.TempDir(), "state")
	command := exec.Command(cluster.Executable, "mount", mountPoint, "--config", cluster.ClientConfigs[region], "--state-file", stateFile,
		"--allow-hidden-callers")
	require.NoError(t, start(command))
	t.Cleanup(func() { assert.NoError(t, errors.Join(command.Process.Signal(unix.SIGTERM), command.Wait())) })
	waitUntil(t, "the mount is ready", func() bool { return isPresent(stateFile) })
	return mountPoint
}

func (cluster *testCluster) getWestMount() devcluster.Member {
	return cluster.Mounts[slices.IndexFunc(cluster.Mounts, func(mount devcluster.Member) bool { return mount.Name == "west-0" })]
}

// sumMetric returns the sum of the western mount's samples whose name and labels match pattern.
func (cluster *testCluster) sumMetric(t *testing.T, pattern string) (sum int) {
	response, err := http.Get("http://" + cluster.getWestMount().HTTPAddress + "/metrics")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	for _, match := range regexp.MustCompile(`(?m)^`+pattern+` (\S+)$`).FindAllSubmatch(body, -1) {
		value, err := strconv.ParseFloat(string(match[len(match)-1]), 64)
		require.NoError(t, err)
		sum += int(value)
	}
	return sum
}

func (cluster *testCluster) countRequests(t *testing.T, operation string) int {
	return cluster.sumMetric(t, fmt.Sprintf(`kivo_mount_request_duration_seconds_count\{operation="%s"\}`, operation))
}

var waitUntil = poll.Poller{Interval: pollInterval, Timeout: waitTimeout}.WaitUntil

// repeatInBackground calls step with increasing numbers until stop is called.
func repeatInBackground(t *testing.T, step func(number int) error) (stop func()) {
	var isStopping atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for number := 0; !isStopping.Load() && assert.NoError(t, step(number)); {
			number++
		}
	})
	return func() {
		isStopping.Store(true)
		group.Wait()
	}
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func generateData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writeFile(t *testing.T, path string, data []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

func requireContent(t *testing.T, path string, expected []byte) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	requireEqualData(t, expected, actual, path)
}

func requireEqualData(t *testing.T, expected, actual []byte, description string) {
	t.Helper()
	require.True(t, bytes.Equal(expected, actual), "%s: expected %d bytes %.24q, got %d bytes %.24q", description, len(expected), expected, len(actual), actual)
}

// openFile returns a file that is closed at the end of the test.
func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func getStatus(t *testing.T, path string) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(path, &status))
	return status
}

func mapFile(t *testing.T, file *os.File, size, protection int) []byte {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	return mapping
}

// captureOutput returns what produce writes to a descriptor.
func captureOutput(produce func(descriptor int) (int, error)) ([]byte, error) {
	descriptor, err := unix.MemfdCreate("output", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	size, err := produce(descriptor)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = unix.Pread(descriptor, data, 0)
	return data, err
}

// readMapping faults inside a system call, where a failure is EFAULT instead of SIGBUS.
func readMapping(mapping []byte) ([]byte, error) {
	return captureOutput(func(output int) (int, error) { return unix.Write(output, mapping) })
}

// readWithSendfile makes one call. It blocks signals, because splice_from_pipe_next ends the call after any 64 KiB if one is pending.
func readWithSendfile(file *os.File) ([]byte, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = ^blocked.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return nil, err
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }() // The same call has just succeeded.
	return captureOutput(func(output int) (int, error) { return unix.Sendfile(output, int(file.Fd()), new(int64), 1<<30) })
}

func readFromStart(file *os.File) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
}

// runAsNobody runs call on a thread whose file system user has no privileges.
// Paths must be relative to a descriptor, because that user cannot traverse the temporary directory.
func runAsNobody(t *testing.T, call func() error) error {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, errors.Join(unix.Setfsgid(nobodyID), unix.Setfsuid(nobodyID)))
	err := call()
	require.NoError(t, errors.Join(unix.Setfsuid(0), unix.Setfsgid(0)))
	return err
}
