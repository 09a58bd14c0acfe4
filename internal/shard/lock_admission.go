package shard

import (
	"slices"
	"time"
)

// A lock under a write lease needs no entry, but the write that usually follows it does. If all requests for such leases were granted
// at once, their writes would wait for admission while they hold their locks and leases. So a request waits here instead, where it holds
// nothing, while its own client's calls wait for admission. A lock that the log grants would wait for those too.

const (
	// maxWaitingCountForLock is the number of a client's calls in the admission queue up to which it gets a lease for a lock.
	maxWaitingCountForLock = 1
	// maxAdmissionsPerLock is the number of a client's admitted calls after which it gets one regardless, so that its locks cannot starve.
	maxAdmissionsPerLock = 8
)

// deferredLocks holds one client's waiting requests for leases that cover locks, in order.
type deferredLocks struct {
	calls []*call
	// admittedCount counts the client's admitted calls since the last request was started.
	admittedCount int
	// batchCount is the number of requests that the last tick has started.
	batchCount int
	// isListed means that Replica.deferringAttachments has the client.
	isListed bool
}

func (attachment *Attachment) hasAdmissionBacklog() bool {
	return attachment.waiting.Len() > maxWaitingCountForLock
}

// admitLockLease calls startLockLease, now or once the client's backlog allows it.
func (replica *Replica) admitLockLease(current *call, now time.Time) {
	deferred := &current.attachment.deferredLocks
	if len(deferred.calls) == 0 && !current.attachment.hasAdmissionBacklog() {
		replica.startLockLease(current, now)
		return
	}
	if deferred.calls = append(deferred.calls, current); !deferred.isListed {
		deferred.isListed, replica.deferringAttachments = true, append(replica.deferringAttachments, current.attachment)
	}
}

// observeAdmission follows the admission of a call of attachment that had waited.
func (replica *Replica) observeAdmission(attachment *Attachment, now time.Time) {
	deferred := &attachment.deferredLocks
	if deferred.admittedCount++; !attachment.hasAdmissionBacklog() || deferred.admittedCount >= maxAdmissionsPerLock {
		replica.startDeferredLocks(deferred, 1, now)
	}
}

// resumeDeferredLocks runs once per tick. A client none of whose calls waits for admission gets twice as many leases as at the last one.
func (replica *Replica) resumeDeferredLocks(now time.Time) {
	replica.deferringAttachments = slices.DeleteFunc(replica.deferringAttachments, func(attachment *Attachment) bool {
		deferred := &attachment.deferredLocks
		switch {
		case attachment.isAbandoned() || len(deferred.calls) == 0:
			*deferred = deferredLocks{}
			return true
		case attachment.waiting.Len() > 0:
			deferred.batchCount = 0
		default:
			deferred.batchCount = min(max(1, 2*deferred.batchCount), len(deferred.calls))
			replica.startDeferredLocks(deferred, deferred.batchCount, now)
		}
		return false
	})
}

func (replica *Replica) startDeferredLocks(deferred *deferredLocks, count int, now time.Time) {
	for deferred.admittedCount = 0; count > 0 && len(deferred.calls) > 0; count-- {
		oldest := deferred.calls[0]
		deferred.calls[0], deferred.calls = nil, deferred.calls[1:]
		replica.startLockLease(oldest, now)
	}
}
