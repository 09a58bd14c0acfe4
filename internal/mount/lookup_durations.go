package mount

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

// maxPathWalkGap is the longest time between two requests of a thread that still count as one path walk.
const maxPathWalkGap = 10 * time.Millisecond

// lookupDurations sums the LOOKUP and GETATTR requests that each thread has just made, for the metrics of a save.
// A request does not name its system call, so the sum can include an earlier stat. Threads that share a slot reset each other's sums.
type lookupDurations struct {
	mu    sync.Mutex
	slots [64]lookupDuration
}

type lookupDuration struct {
	threadID  uint32
	replyTime time.Time
	total     time.Duration
}

func (slot *lookupDuration) getTotal(threadID uint32, requestTime time.Time) time.Duration {
	if slot.threadID != threadID || requestTime.Sub(slot.replyTime) > maxPathWalkGap {
		return 0
	}
	return slot.total
}

// recordRequest adds an answered LOOKUP or GETATTR. Any other request ends the thread's sum.
func (durations *lookupDurations) recordRequest(call *interruptibleCall, replyTime time.Time) {
	durations.mu.Lock()
	defer durations.mu.Unlock()
	slot := &durations.slots[call.threadID%uint32(len(durations.slots))]
	if call.opcode == fusedev.OpcodeLookup || call.opcode == fusedev.OpcodeGetAttr {
		*slot = lookupDuration{call.threadID, replyTime, slot.getTotal(call.threadID, call.startTime) + replyTime.Sub(call.startTime)}
	} else if slot.threadID == call.threadID {
		slot.total = 0
	}
}

// getTotal returns the sum that precedes the thread's request of requestTime.
func (durations *lookupDurations) getTotal(threadID uint32, requestTime time.Time) time.Duration {
	durations.mu.Lock()
	defer durations.mu.Unlock()
	return durations.slots[threadID%uint32(len(durations.slots))].getTotal(threadID, requestTime)
}
