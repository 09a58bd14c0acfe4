package mount_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// daemonDeviceDescriptor is the FUSE descriptor in a daemon.
const daemonDeviceDescriptor = 3

// tracedCall is struct ptrace_syscall_info at the entry of a call.
type tracedCall struct {
	phase     uint8
	_         [23]byte
	number    uint64
	arguments [6]uint64
}

// daemonTracer stops a daemon at exact instructions. Its methods must run on the goroutine that created it.
type daemonTracer struct {
	t         *testing.T
	processID int
	// isStopped has a key for each traced thread.
	isStopped map[int]bool
	// writerID is the thread that is stopped in the write of a reply.
	writerID int
}

func traceDaemon(t *testing.T, processID int) *daemonTracer {
	runtime.LockOSThread()
	tracer := &daemonTracer{t: t, processID: processID, isStopped: make(map[int]bool)}
	t.Cleanup(tracer.detach)
	tracer.stopThreads()
	return tracer
}

func callPtrace(request, threadID int, address, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(threadID), address, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// stopThreads attaches to new threads, and returns when all are stopped.
func (tracer *daemonTracer) stopThreads() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", tracer.processID))
		require.NoError(tracer.t, err)
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if _, isTraced := tracer.isStopped[threadID]; !isTraced {
				// EPERM also means that the thread was attached when it was cloned.
				_ = callPtrace(unix.PTRACE_SEIZE, threadID, 0, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE)
			}
			if !tracer.isStopped[threadID] {
				require.NoError(tracer.t, unix.PtraceInterrupt(threadID))
				tracer.waitForStop(threadID)
				hasChanged = true
			}
		}
	}
}

// waitForStop returns the thread, and the call that it is entering, if any. Only the runtime's SIGURG is discarded.
func (tracer *daemonTracer) waitForStop(threadID int) (int, tracedCall) {
	threadID, err := unix.Wait4(threadID, nil, unix.WALL|unix.WNOTHREAD, nil)
	require.NoError(tracer.t, err)
	tracer.isStopped[threadID] = true
	var call tracedCall
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(threadID), unsafe.Sizeof(call), uintptr(unsafe.Pointer(&call)), 0, 0)
	require.Zero(tracer.t, errno)
	return threadID, call
}

func (tracer *daemonTracer) runUntilSystemCall(threadID int) {
	require.NoError(tracer.t, unix.PtraceSyscall(threadID, 0))
	tracer.isStopped[threadID] = false
}

// stopBeforeReply runs the daemon until it enters a write to the device, and stops all its threads.
func (tracer *daemonTracer) stopBeforeReply() {
	for threadID := range tracer.isStopped {
		tracer.runUntilSystemCall(threadID)
	}
	for {
		threadID, call := tracer.waitForStop(-1)
		isWrite := call.number == unix.SYS_WRITE || call.number == unix.SYS_WRITEV
		if call.phase == unix.PTRACE_SYSCALL_INFO_ENTRY && isWrite && call.arguments[0] == daemonDeviceDescriptor {
			tracer.writerID = threadID
			tracer.stopThreads()
			return
		}
		tracer.runUntilSystemCall(threadID)
	}
}

// completeWrite runs the write, and no instruction after it.
func (tracer *daemonTracer) completeWrite() {
	tracer.runUntilSystemCall(tracer.writerID)
	tracer.waitForStop(tracer.writerID)
}

func (tracer *daemonTracer) detach() {
	for threadID := range tracer.isStopped {
		assert.NoError(tracer.t, unix.PtraceDetach(threadID))
	}
	clear(tracer.isStopped)
}

// backgroundCall is a call on a thread of its own.
type backgroundCall struct {
	threadID int
	result   chan error
}

func startCall(call func() error) backgroundCall {
	threadID, result := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		threadID <- unix.Gettid()
		result <- call()
	}()
	return backgroundCall{<-threadID, result}
}

func (call backgroundCall) waitUntilDoneOrBlocked(t *testing.T) {
	waitUntil(t, "the call has returned or waits in the kernel", func() bool {
		function, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/wchan", call.threadID))
		isBlocked := func(name string) bool { return strings.Contains(string(function), name) }
		return len(call.result) > 0 || isBlocked("request_wait_answer") || isBlocked("fuse") || isBlocked("folio_wait") || isBlocked("d_alloc_parallel")
	})
}

// delayReply pauses the western daemon and its supervisor after the daemon's last check of the reply to request.
// It makes change, lets the daemon write that reply, and returns the result of a verify that starts before the daemon does anything else.
func delayReply(t *testing.T, cluster *testCluster, request, change, verify func() error) error {
	mount := cluster.getWestMount()
	tracer := traceDaemon(t, mount.PID)
	delayed := startCall(request)
	tracer.stopBeforeReply()
	require.NoError(t, unix.Kill(mount.SupervisorPID, unix.SIGSTOP))
	// This returns when the lease of the paused mount has ended.
	require.NoError(t, change())
	tracer.completeWrite()
	delayed.waitUntilDoneOrBlocked(t)
	later := startCall(verify)
	later.waitUntilDoneOrBlocked(t)
	require.NoError(t, unix.Kill(mount.SupervisorPID, unix.SIGCONT))
	tracer.detach()
	return errors.Join(<-delayed.result, <-later.result)
}

func TestLateReplyStartsNoAttributeTimeout(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		var status unix.Stat_t
		require.NoError(t, delayReply(t, cluster,
			func() error {
				return unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &unix.Statx_t{})
			},
			func() error { return os.Chmod(cluster.east+"/file", 0o600) },
			func() error { return unix.Fstat(int(file.Fd()), &status) },
		))
		assert.EqualValues(t, unix.S_IFREG|0o600, status.Mode)
	})
}

func TestLateReplyFillsNoPage(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		file := newCachedFile(t, cluster, "file")
		require.NoError(t, unix.Madvise(file.mapping, unix.MADV_DONTNEED))
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		expected := generateData(2, len(file.data))
		var actual []byte
		require.NoError(t, delayReply(t, cluster,
			func() error { return unix.Fadvise(int(file.Fd()), 0, int64(len(expected)), unix.FADV_WILLNEED) },
			func() error { return os.WriteFile(cluster.east+"/file", expected, 0o644) },
			func() (err error) {
				actual, err = readMapping(file.mapping)
				return err
			},
		))
		requireEqualData(t, expected, actual, "mapping")
	})
}
