package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// ownRecallTimeout bounds an operation's wait for its own mount, whose kernel may hold a lock until the operation is answered.
// The entry then waits for that recall as usual.
const ownRecallTimeout = TickInterval

// recallingOperation waits for the recalls that recallBeforeQueueChange has started.
type recallingOperation struct {
	*call
	recalls []*lease.Recall
	// ownDeadline ends the wait for the recalls of the call's own session.
	ownDeadline time.Time
}

// recallBeforeQueueChange parks a change of a shared queue until this replica's clients have dropped its keys, and reports whether it did.
//
// Every listing waits for every logged change of its directory, and the change for its holders. A mount holds the job that it
// delivers, so one that died during the commit would stop all consumers for a lease term.
// Before the proposal it delays only this operation.
func (replica *Replica) recallBeforeQueueChange(current *call, now time.Time) (isParked bool) {
	operation := current.GetOperation()
	isSharedQueue := func(name volume.Key) bool {
		return replica.leasePolicy.IsQueue(name.Inode) && replica.leasePolicy.IsChangedByOthers(name.Inode, volume.SessionID(operation.Session), now)
	}
	if !slices.ContainsFunc(getChangedNames(operation.GetNamespace().GetTransaction()), isSharedQueue) {
		return false
	}
	recalls := replica.subleases.RecallEarly(getBarrierKeys(replica.id, operation), newCause(0, operation), now)
	if len(recalls) > 0 {
		replica.Metrics.earlyRecalls.Inc()
		replica.parked.recalling = append(replica.parked.recalling, recallingOperation{current, recalls, now.Add(ownRecallTimeout)})
	}
	return len(recalls) > 0
}

func (waiting recallingOperation) isWaiting(now time.Time) bool {
	return slices.ContainsFunc(waiting.recalls, func(recall *lease.Recall) bool {
		return recall.IsOutstanding() && (now.Before(waiting.ownDeadline) || recall.GetSession() != waiting.attachment.connection.GetSession())
	})
}

// resumeRecallingOperations continues, in order, the operations whose recalls have ended.
func (replica *Replica) resumeRecallingOperations(now time.Time) {
	replica.parked.recalling = slices.DeleteFunc(replica.parked.recalling, func(waiting recallingOperation) bool {
		if waiting.attachment.isAbandoned() {
			return true
		}
		if waiting.isWaiting(now) {
			return false
		}
		replica.admitOperation(waiting.call, now)
		return true
	})
}
