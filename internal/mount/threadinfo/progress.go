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
