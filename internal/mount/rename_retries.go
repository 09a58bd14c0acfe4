package mount

import (
	"maps"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

const (
	// renameRetryTimeout is the shortest time for which a retry is expected.
	renameRetryTimeout = time.Minute
	// maxOverdueRetryCount bounds the records that outlive that time. A retry that fails in a lookup leaves one behind.
	maxOverdueRetryCount = 1 << 16
)

// renameCall identifies a rename across the kernel's retry, whose path may lead to another directory.
type renameCall struct {
	// threadID is 0 for all threads outside the daemon's PID namespace.
	threadID   uint32
	sourceName string
}

// spentRetry records that a call may be in the kernel's one retry. It says nothing about other calls of its thread.
type spentRetry struct {
	call     threadinfo.PathCall
	deadline time.Time
	// isForMove is set if retryAfterMove has spent it.
	isForMove bool
}

// renameRetries keeps the kernel from moving a timeout to a name that no lease covers.
//
// The kernel moves an entry with its timeout, and a notification cannot reliably follow,
// because the next mutation in the directory blocks it. So a rename of names with a timeout
// fails once with ESTALE. The kernel then looks them up again, gets no timeout, and repeats the
// rename. If it has not done so, the rename must wait until expiry.
//
// The kernel retries once, so no call may be refused twice. Other threads can rename and create
// the source meanwhile, so only the refused thread's return, or the deadline, ends a refusal.
type renameRetries struct {
	// sources holds the names whose rename the kernel is repeating, and the deadline of that retry.
	sources map[client.Name]time.Time
	// calls holds the same deadlines by caller.
	calls map[renameCall]time.Time
	// spentThreads holds, by thread, the last call whose retry another request may have used.
	spentThreads map[uint32]spentRetry
	// inheritedDeadline is the deadline for retries of the renames that previous daemons refused.
	// Their names are unknown, so no present name gets a timeout until then.
	inheritedDeadline time.Time
	// activeCount counts the renames between directories that are in progress, and endTime is when the last one ended.
	activeCount int
	endTime     time.Time
}

// refuse reports whether a rename of names that have a timeout must fail, which it does unless it is a retry.
func (retries *renameRetries) refuse(threadID uint32, names []client.Name, now time.Time) bool {
	call := renameCall{threadID, names[0].Name}
	if _, isRetry := retries.calls[call]; isRetry || now.Before(retries.spentThreads[threadID].deadline) {
		return false
	}
	retries.calls[call] = now.Add(renameRetryTimeout)
	for _, name := range names {
		retries.sources[name] = now.Add(renameRetryTimeout)
	}
	return true
}

func (retries *renameRetries) endRefusal(threadID uint32, names []client.Name) {
	call := renameCall{threadID, names[0].Name}
	if _, isRetry := retries.calls[call]; !isRetry || threadID == 0 {
		return
	}
	delete(retries.calls, call)
	for _, name := range names {
		delete(retries.sources, name)
	}
}

func (retries *renameRetries) isSource(name client.Name) bool {
	_, isSource := retries.sources[name]
	return isSource
}

// countMutation adds delta to the requests in progress that change names.
func (retries *renameRetries) countMutation(names []client.Name, delta int, now time.Time) {
	if len(names) > 1 && names[0].Directory != names[1].Directory {
		retries.activeCount, retries.endTime = retries.activeCount+delta, now
	}
}

// removeExpired waits until the kernel's rename lock is idle. A retry queues
// behind every other rename between directories, and each of those can block for a whole failover.
func (retries *renameRetries) removeExpired(now time.Time) {
	isBusy := retries.activeCount > 0 || now.Sub(retries.endTime) < replyProcessingTimeout
	if isBusy && len(retries.sources)+len(retries.spentThreads)+len(retries.calls) <= maxOverdueRetryCount {
		return
	}
	maps.DeleteFunc(retries.sources, func(_ client.Name, deadline time.Time) bool { return now.After(deadline) })
	maps.DeleteFunc(retries.spentThreads, func(_ uint32, spent spentRetry) bool { return now.After(spent.deadline) })
	maps.DeleteFunc(retries.calls, func(_ renameCall, deadline time.Time) bool { return now.After(deadline) })
}
