package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/supervisor"
)

const (
	// stallThreshold is the age from which a handled signal can interrupt a request.
	// Programs do not expect EINTR from a file system that answers normally.
	stallThreshold = time.Second
	// signalPollInterval is the time between checks of an interrupted caller's signals.
	signalPollInterval = 50 * time.Millisecond
)

// signalSet has bit n-1 set for signal n, as in /proc/PID/status.
type signalSet uint64

const (
	// killSignals is pending on every thread of a process that a signal terminates.
	killSignals signalSet = 1 << (unix.SIGKILL - 1)
	// terminationSignals ask a process that handles them to exit.
	terminationSignals signalSet = 1<<(unix.SIGINT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGQUIT-1)
	// routineSignals come from runtimes, profilers and job control, and never mean to end a wait.
	routineSignals signalSet = 1<<(unix.SIGURG-1) | 1<<(unix.SIGPROF-1) | 1<<(unix.SIGVTALRM-1) |
		1<<(unix.SIGCHLD-1) | 1<<(unix.SIGWINCH-1) | 1<<(unix.SIGIO-1) | 1<<(unix.SIGCONT-1) |
		1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)
)

// interruptibleCall is a request in progress, with the policy for its caller's signals.
//
// The kernel sends one INTERRUPT for the first signal, whichever it is, and
// none for a later SIGKILL. So the daemon reads the pending signals itself:
//
//   - A lock wait ends on any signal, as on a local file system.
//   - Any request ends at once when its caller is killed.
//   - A stalled repeatable request fails with EINTR on a signal that is not routine.
//   - A stalled mutation fails with EIO on a termination signal, because its outcome is unknown.
type interruptibleCall struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	unique    uint64
	opcode    uint32
	threadID  uint32
	class     operationClass
	startTime time.Time
}

func newInterruptibleCall(prefix *supervisor.RequestPrefix, class operationClass) *interruptibleCall {
	header := &prefix.Header
	// An error from a READ that fills a page would become SIGBUS in a mapping.
	if prefix.IsPageRead() {
		class = classMutation
	}
	call := &interruptibleCall{unique: header.Unique, opcode: header.Opcode, threadID: header.Pid, class: class, startTime: time.Now()}
	call.ctx, call.cancel = context.WithCancelCause(context.Background())
	return call
}

// handleInterrupt returns when the call has ended or has been cancelled.
func (call *interruptibleCall) handleInterrupt() {
	if call.class == classLockWait {
		call.cancel(nil)
		return
	}
	for {
		pending, err := readThreadStatus(call.threadID).getPendingSignals()
		if err != nil {
			// The caller is in a PID namespace that the daemon cannot see.
			pending = ^(killSignals | terminationSignals)
		}
		if cause := getInterruptCause(call.class, pending, time.Since(call.startTime)); cause != nil {
			call.cancel(cause)
			return
		}
		select {
		case <-call.ctx.Done():
			return
		case <-time.After(signalPollInterval):
		}
	}
}

// getInterruptCause returns the cause with which to cancel a request of the given age, or nil to keep waiting.
func getInterruptCause(class operationClass, pending signalSet, age time.Duration) error {
	switch {
	case pending&killSignals != 0:
		return client.ErrAbandoned
	case age < stallThreshold:
		return nil
	case class == classRepeatable && pending&^routineSignals != 0:
		return context.Canceled
	case pending&terminationSignals != 0:
		return client.ErrAbandoned
	default:
		return nil
	}
}

// getFinalStatus keeps an abandoned call from claiming that it had no effect.
func (call *interruptibleCall) getFinalStatus(status fuse.Status) fuse.Status {
	if status == fuse.EINTR && errors.Is(context.Cause(call.ctx), client.ErrAbandoned) {
		return fuse.EIO
	}
	return status
}
