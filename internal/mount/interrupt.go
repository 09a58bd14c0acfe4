package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// signalPollInterval is the time between checks of an interrupted caller's signals.
const signalPollInterval = 50 * time.Millisecond

// errCallerKilled ends the waits of a killed caller, but not a change that was already sent, as client.ErrAbandoned would.
// The process exits and its locks are released after the reply, so the change must be decided before it.
var errCallerKilled = errors.New("the caller was killed")

// errDaemonExiting is errCallerKilled for a write(2) during the daemon's exit. Its change must not apply after its error.
var errDaemonExiting = errors.New("the mount daemon is exiting")

// killSignals is pending on every thread of a process that a signal terminates.
const killSignals threadinfo.SignalSet = 1 << (unix.SIGKILL - 1)

// interruptibleCall is a request in progress, with the policy for its caller's signals.
//
// As on a local disk, a lock wait ends on any signal, and the kernel restarts it for a handler with SA_RESTART.
// It restarts no other call, and refuses ERESTARTSYS in a reply, so those end only when their caller is killed.
// The kernel sends one INTERRUPT for the first signal, whichever it is, and none
// for a later SIGKILL. So the daemon reads the pending signals itself.
type interruptibleCall struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	unique    uint64
	opcode    uint32
	threadID  uint32
	class     fusedev.OperationClass
	startTime time.Time
	// exitCause cancels a READ or WRITE when the daemon exits.
	exitCause error
	// fillSize is 0 unless the request is a READ that fills pages.
	fillSize    uint32
	isWriteBack bool
	// holdsBackgroundSlot belongs to the [backgroundQueue].
	holdsBackgroundSlot atomic.Bool
}

// newInterruptibleCall needs the body of the request after header.
func newInterruptibleCall(prefix *supervisor.RequestPrefix, header *fuse.InHeader) *interruptibleCall {
	class := fusedev.GetOperation(header.Opcode).Class
	// An error from a READ that fills a page would become SIGBUS in a mapping. An unlock waits only for its commit.
	if prefix.IsPageRead() || class == fusedev.ClassLockWait && (*fuse.LkIn)(unsafe.Pointer(header)).Lk.Typ == unix.F_UNLCK {
		class = fusedev.ClassMutation
	}
	call := &interruptibleCall{unique: header.Unique, opcode: header.Opcode, threadID: header.Pid, class: class, startTime: time.Now()}
	if call.isWriteBack = prefix.IsWriteBack(); prefix.IsPageRead() {
		call.fillSize = prefix.Size
	}
	if call.exitCause = client.ErrAbandoned; header.Opcode == fusedev.OpcodeWrite && !call.isWriteBack {
		call.exitCause = errDaemonExiting
	}
	call.ctx, call.cancel = context.WithCancelCause(context.Background())
	return call
}

// handleInterrupt returns when the call has ended or has been cancelled.
func (call *interruptibleCall) handleInterrupt() {
	if call.class == fusedev.ClassLockWait {
		call.cancel(nil)
		return
	}
	for {
		if isKilled(threadinfo.ReadStatus(call.threadID)) {
			call.cancel(errCallerKilled)
			return
		}
		select {
		case <-call.ctx.Done():
			return
		case <-time.After(signalPollInterval):
		}
	}
}

// isKilled reports false for a hidden caller, whose call therefore runs to its end.
func isKilled(caller threadinfo.Status) bool {
	pending, _ := caller.GetPendingSignals()
	return pending&killSignals != 0
}

// getFinalStatus keeps an abandoned call from claiming that it had no effect, and a failed LOOKUP from detaching mounts.
func (call *interruptibleCall) getFinalStatus(status fuse.Status) fuse.Status {
	isLookup, cause := call.opcode == fusedev.OpcodeLookup, context.Cause(call.ctx)
	switch {
	case isLookup && status == fuse.EIO && !threadinfo.IsFirstLookupStack(threadinfo.ReadStack(call.threadID)):
		// Unless the kernel is in its first lookup of the name, it has an entry.
		return fuse.Status(supervisor.ErrRevalidation)
	case !isLookup && status == fuse.EINTR && (errors.Is(cause, client.ErrAbandoned) || errors.Is(cause, errCallerKilled) || errors.Is(cause, errDaemonExiting)):
		return fuse.EIO
	default:
		return status
	}
}
