package threadinfo

import (
	"errors"
	"strings"
	"syscall"
)

// HasLeftFileSystem reports whether a thread has provably finished the page cache operations that follow a reply, which must have
// been written before the call. Those sleep only uninterruptibly, so the proof is an interruptible sleep, a stop or an exit.
func HasLeftFileSystem(threadID uint32) bool {
	if threadID == 0 {
		return false
	}
	// A thread that is preempted inside request_wait_answer also has state S. The kernel shows a call only for one that is off the run queue.
	if call, _ := PeekSystemCall(threadID); !call.IsKnown {
		return errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH)
	}
	state := ReadStatus(threadID).getField("State")
	return strings.IndexAny(state, "STtZX") == 0
}

// IsWaitingForReply reports whether a thread sleeps in a synchronous FUSE request. That is unknown for one that is runnable or hidden.
func IsWaitingForReply(threadID uint32) (isWaiting, isKnown bool) {
	switch function := readThreadFile(threadID, "wchan"); {
	case function == "":
		return false, threadID != 0 && errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH)
	case strings.HasPrefix(function, "request_wait_answer"):
		return true, true
	default:
		// The compiler may have inlined request_wait_answer.
		return false, function != "0" && !strings.Contains(function, "fuse")
	}
}
