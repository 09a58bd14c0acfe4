package mount

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
)

// replyTickCount is an advance of a thread's CPU ticks that is far above the cost of processing a reply.
const replyTickCount = 3

// recipient is the last reply with timeouts that one thread was sent. The thread itself starts them when it
// wakes, which an overloaded host can delay far beyond replySlack. A notification before then would be undone.
type recipient struct {
	grantTime time.Time
	// keys are names, and inodes with an empty name.
	keys      []client.Name
	isWritten atomic.Bool
}

func (cache *kernelCache) recordRecipientLocked(reply *reply, key client.Name) {
	if reply.threadID == 0 {
		return
	}
	// A thread that makes a request has processed its previous reply.
	last := cache.recipients[reply.threadID]
	if last == nil || !last.grantTime.Equal(reply.firstGrantTime) {
		last = &recipient{grantTime: reply.firstGrantTime}
		cache.recipients[reply.threadID] = last
	}
	reply.recipient = last
	last.keys = append(last.keys, key)
}

// pruneRecipientsLocked forgets the replies whose grants are no longer notified.
func (cache *kernelCache) pruneRecipientsLocked(now time.Time) {
	maps.DeleteFunc(cache.recipients, func(_ uint32, last *recipient) bool {
		return now.Sub(last.grantTime) > maxKernelTimeout+replySlack+retentionTime
	})
}

// checkTransit precedes a notification of key, and reports whether a reply with granted may still be on its way.
// Before it reports false, it waits for the recipients of key, and moves granted.expiry past their timeouts.
func (cache *kernelCache) checkTransit(key client.Name, granted *grant) bool {
	if granted.isInTransit(time.Now()) {
		return true
	}
	cache.waitForRecipients(key, granted)
	return false
}

// waitForEntryReplies returns when no reply can start the timeout of name any more.
// A revalidation holds no lock, so it would undo a notification that only expires the entry.
func (cache *kernelCache) waitForEntryReplies(name client.Name, entry *entryGrant) {
	time.Sleep(time.Until(entry.anonymousTime.Add(replySlack)))
	cache.waitForRecipients(name, &entry.grant)
}

func (cache *kernelCache) waitForRecipients(key client.Name, granted *grant) {
	unconfirmed := map[uint32]*recipient{}
	cache.mutex.Lock()
	for threadID, last := range cache.recipients {
		if !last.grantTime.After(granted.grantTime) && slices.Contains(last.keys, key) {
			unconfirmed[threadID] = last
		}
	}
	cache.mutex.Unlock()
	for threadID, last := range unconfirmed {
		if cache.waitForRecipient(threadID, last) {
			granted.expiry = time.Now().Add(maxKernelTimeout)
		}
	}
}

// waitForRecipient returns when the reply has been written, and the thread has since slept, exited, made
// another request or used enough CPU time. It reports whether the thread was runnable at first.
func (cache *kernelCache) waitForRecipient(threadID uint32, last *recipient) bool {
	isPending := func() bool {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		return cache.recipients[threadID] == last
	}
	transitEnd := last.grantTime.Add(replySlack)
	for !last.isWritten.Load() && time.Now().Before(transitEnd) {
		time.Sleep(firstRetryDelay)
	}
	first := cache.readScheduling(threadID)
	if first.isHidden {
		time.Sleep(time.Until(transitEnd))
	}
	for state, delay := first, firstRetryDelay; state.isRunnable && state.cpuTicks-first.cpuTicks < replyTickCount && isPending(); {
		time.Sleep(delay)
		state, delay = cache.readScheduling(threadID), min(2*delay, time.Millisecond)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.recipients[threadID] == last {
		delete(cache.recipients, threadID)
	}
	return first.isRunnable
}
