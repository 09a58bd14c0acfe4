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

// recallingOperation waits for the recalls that recallBeforeQueueChange or recallBeforeAcceptance has started.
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
		return replica.isSharedQueue(name.Inode, volume.SessionID(operation.Session), operation.GetNamespace(), now)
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

// recallBeforeAcceptance parks a create until other clients have dropped the listing of its directory, and reports whether it did.
//
// Its open would wait for these recalls in any case. Before the proposal they let it be accepted, which saves a commit.
func (replica *Replica) recallBeforeAcceptance(current *call, now time.Time) (isParked bool) {
	operation := current.GetOperation()
	create := operation.GetNamespace().GetWrite().GetCreate()
	if create == nil || create.IsExclusive || !current.AllowsUncommittedAcceptance || !replica.state.Version.HasAcceptedCreates() || operation.Predecessor != 0 {
		return false
	}
	listing := volume.ListingKey(volume.InodeID(create.Directory))
	if !replica.subleases.IsCachedByOthers(listing, volume.SessionID(operation.Session)) {
		return false
	}
	if right := replica.getNameRight(listing.Inode, now); !right.isFound || !right.Covers(replica.Region, lease.ModeExclusive) {
		return false
	}
	recalls := replica.subleases.RecallEarly([]volume.Key{listing}, newCause(0, operation), now)
	replica.Metrics.earlyRecalls.Inc()
	replica.parked.recalling = append(replica.parked.recalling, recallingOperation{current, recalls, now})
	replica.schedule.add(triggerConfirmation)
	return true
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
