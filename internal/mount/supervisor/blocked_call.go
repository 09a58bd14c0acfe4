package supervisor

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	blockedPollInterval = 200 * time.Microsecond
	// assumedBlockedTime is the time after which a notification counts as blocked if /proc does not tell.
	assumedBlockedTime = 20 * time.Millisecond
)

// lockingSyscalls are those in which a watched call takes a page or directory lock.
var lockingSyscalls = []int{unix.SYS_WRITEV, unix.SYS_OPENAT2, unix.SYS_GETDENTS64}

// runWatched runs call, and calls onBlocked at most once if that waits for a lock in one of lockingSyscalls.
func runWatched(onBlocked func(), call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// After any signal, such as the runtime's for preemption, request_wait_answer sleeps in the same state as a wait for a lock.
	var allSignals, previousMask unix.Sigset_t
	allSignals.Val[0] = ^allSignals.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &allSignals, &previousMask); err != nil {
		return err
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil) }() // Fails only for invalid arguments.
	// This link is right in any PID namespace.
	thread, _ := os.Readlink("/proc/thread-self")
	done, startTime := make(chan struct{}), time.Now()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer close(done)
	watcher.Go(func() {
		for !wait.UntilClosed(done, blockedPollInterval) {
			if isBlocked, isKnown := isThreadBlocked(thread); isBlocked || !isKnown && time.Since(startTime) > assumedBlockedTime {
				onBlocked()
				return
			}
		}
	})
	return call()
}

// isThreadBlocked reports whether the thread at a path in /proc sleeps uninterruptibly in one of lockingSyscalls.
// It also sleeps so in a page fault or an allocation before that call, so the call is read before the state.
func isThreadBlocked(thread string) (isBlocked, isKnown bool) {
	// An unprivileged process that is not dumpable can read only its status.
	number, err := readSyscallNumber("/proc/" + thread)
	if errors.Is(err, strconv.ErrSyntax) || err == nil && !slices.Contains(lockingSyscalls, number) {
		return false, true
	}
	status, err := os.ReadFile("/proc/" + thread + "/status")
	return bytes.Contains(status, []byte("\nState:\tD")), err == nil
}
