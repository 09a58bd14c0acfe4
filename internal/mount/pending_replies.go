package mount

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// pendingReply is the last reply with timeouts that one thread was sent. The thread itself starts them when it
// wakes, which an overloaded host can delay far beyond replyProcessingTimeout. A notification before then would be undone.
type pendingReply struct {
	grantTime time.Time
	// keys are names, and inodes with an empty name.
	keys      []client.Name
	isWritten atomic.Bool
	// isProcessed is set once the thread is known to have started the timeouts.
	isProcessed bool
	// firstState is that of the thread at the first check of extendStalledGrants, or the zero value.
	firstState threadinfo.SchedulingState
}

// pendingReplyTable holds the last timeouts that each thread was sent, until it is known to have processed them.
type pendingReplyTable map[uint32]*pendingReply

func (table pendingReplyTable) addKey(reply *reply, key client.Name) {
	if reply.threadID == 0 {
		return
	}
	// A thread that makes a request has processed its previous reply.
	last := table[reply.threadID]
	if last == nil || !last.grantTime.Equal(reply.firstGrantTime) {
		last = &pendingReply{grantTime: reply.firstGrantTime}
		table[reply.threadID] = last
	}
	reply.pendingReply = last
	last.keys = append(last.keys, key)
}

// removeExpired forgets the replies whose grants are no longer notified.
func (table pendingReplyTable) removeExpired(now time.Time) {
	maps.DeleteFunc(table, func(_ uint32, last *pendingReply) bool {
		return last.isProcessed && now.Sub(last.grantTime) > maxKernelTimeout+replyProcessingTimeout+notificationGracePeriod
	})
}

// extendStalledGrants keeps the record of a timeout for as long as its thread may have yet to start it. It runs every maintenanceInterval.
// notificationGracePeriod covers a thread that starts its timeouts before its first check, or between two.
func (cache *kernelCache) extendStalledGrants() {
	due := pendingReplyTable{}
	cache.mu.Lock()
	for threadID, last := range cache.pendingReplies {
		if !last.isProcessed && time.Since(last.grantTime) >= notificationGracePeriod-maintenanceInterval {
			due[threadID] = last
		}
	}
	cache.mu.Unlock()
	for threadID, last := range due {
		state := cache.readScheduling(threadID)
		cache.mu.Lock()
		if !last.firstState.IsRunnable {
			last.firstState = state
		}
		if last.isProcessed = !state.IsRunnable || state.CPUTicks-last.firstState.CPUTicks >= replyTickCount; !last.isProcessed {
			for _, key := range last.keys {
				cache.extendGrantLocked(key, time.Now().Add(maxKernelTimeout+replyProcessingTimeout))
			}
		}
		cache.mu.Unlock()
	}
}

// extendGrantLocked sets the expiry of key, unless that has been revoked.
func (cache *kernelCache) extendGrantLocked(key client.Name, expiry time.Time) {
	if entry, isGranted := cache.names.entries.grants[key]; isGranted && !entry.isEnding {
		entry.expiry = expiry
		cache.names.entries.grants[key] = entry
	} else if node := cache.nodes.active[key.Directory]; key.Name == "" && node != nil && node.attributes != (grant{}) {
		node.attributes.expiry = expiry
	}
}

// checkTransit precedes a notification of key, and reports whether a reply with granted may still be on its way.
// Before it reports false, it waits for the pending replies of key, and moves granted.expiry past their timeouts.
func (cache *cacheCore) checkTransit(key client.Name, granted *grant) bool {
	if granted.isInTransit(time.Now()) {
		return true
	}
	cache.waitForPendingReplies(key, granted)
	return false
}

func (cache *cacheCore) waitForPendingReplies(key client.Name, granted *grant) {
	unconfirmed := map[uint32]*pendingReply{}
	cache.mu.Lock()
	for threadID, last := range cache.pendingReplies {
		if !last.grantTime.After(granted.grantTime) && slices.Contains(last.keys, key) {
			unconfirmed[threadID] = last
		}
	}
	cache.mu.Unlock()
	for threadID, last := range unconfirmed {
		if cache.waitForPendingReply(threadID, last) {
			granted.expiry = time.Now().Add(maxKernelTimeout)
		}
	}
}

// waitForPendingReply returns when the reply has been written, and the thread has since slept, exited, made
// another request or used enough CPU time. It reports whether the thread was runnable at first.
func (cache *cacheCore) waitForPendingReply(threadID uint32, last *pendingReply) bool {
	isPending := func() bool {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		return cache.pendingReplies[threadID] == last
	}
	transitEnd := last.grantTime.Add(replyProcessingTimeout)
	for !last.isWritten.Load() && time.Now().Before(transitEnd) {
		time.Sleep(firstRetryDelay)
	}
	first := cache.readScheduling(threadID)
	if first.IsHidden {
		time.Sleep(time.Until(transitEnd))
	}
	cache.waitWhileRunnable(threadID, first, isPending)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.pendingReplies[threadID] == last {
		delete(cache.pendingReplies, threadID)
	}
	return first.IsRunnable
}

// waitWhileRunnable returns when a thread that was in the state first has slept, exited or used enough CPU time, or isPending reports false.
func (cache *cacheCore) waitWhileRunnable(threadID uint32, first threadinfo.SchedulingState, isPending func() bool) {
	backoff := wait.Backoff{Min: firstRetryDelay, Max: time.Millisecond}
	for state := first; state.IsRunnable && state.CPUTicks-first.CPUTicks < replyTickCount && isPending(); {
		time.Sleep(backoff.Next())
		state = cache.readScheduling(threadID)
	}
}
