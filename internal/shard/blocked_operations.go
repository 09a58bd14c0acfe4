package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// An operation that apply has blocked, or would block, waits here. It is proposed again only when the applied state no longer has
// the cause of its wait, and then passes admission. So neither the length of a wait nor an event of another cause adds an entry.
//
// Apply alone decides an operation, so a wrong prediction costs one entry or one check interval, and changes no result.

const (
	// ticksPerBlockedCheck is the period at which every cause is checked, whether or not an event has announced its end.
	ticksPerBlockedCheck = 4
	// unknownCauseRetryInterval is the time between two attempts of an operation with causeUnknown.
	unknownCauseRetryInterval = time.Second
)

type blockCause uint8

const (
	// causeUnknown covers the full result table of a client that does not bound its operations.
	causeUnknown blockCause = iota
	causeFreeze
	// causePredecessor means that Operation.predecessor has no result.
	causePredecessor
	// causeClaim means an intent, an unconfirmed upload or an earlier waiter.
	causeClaim
	causeSoleWriter
	causeQuota
)

type blockedOperation struct {
	*call
	cause blockCause
	// waiter is set for causeClaim.
	waiter *metapb.Waiter
	// excludedInode and soleWriterToken are set for causeSoleWriter.
	excludedInode   volume.InodeID
	soleWriterToken uint64
	// retryTime is set for causeUnknown.
	retryTime time.Time
	isResumed bool
}

// operationID names an operation of one attachment.
type operationID struct {
	attachment *Attachment
	sequence   uint64
}

func (current *call) getOperationID() operationID {
	return operationID{current.attachment, current.GetOperation().Sequence}
}

func (current *call) getPredecessorID() operationID {
	return operationID{current.attachment, current.GetOperation().Predecessor}
}

type blockedTable struct {
	// waiters holds the operations with causeClaim, which any entry can end. others holds the rest.
	waiters, others []*blockedOperation
	// successors indexes the operations with causePredecessor by their predecessors.
	successors map[operationID][]*blockedOperation
	// excludedInodes holds at least the inodes of the operations with causeSoleWriter.
	excludedInodes map[volume.InodeID]bool
	// isCheckDue means that the cause of one of others may have ended.
	isCheckDue bool
}

func newBlockedTable() blockedTable {
	return blockedTable{successors: map[operationID][]*blockedOperation{}, excludedInodes: map[volume.InodeID]bool{}}
}

func (table *blockedTable) add(blocked *blockedOperation) {
	switch blocked.cause {
	case causeClaim:
		table.waiters = append(table.waiters, blocked)
		return
	case causePredecessor:
		table.successors[blocked.getPredecessorID()] = append(table.successors[blocked.getPredecessorID()], blocked)
	case causeSoleWriter:
		table.excludedInodes[blocked.excludedInode] = true
	default:
	}
	table.others = append(table.others, blocked)
}

// isPredecessorUndecided reports whether the operation names a predecessor that can still apply.
func (replica *Replica) isPredecessorUndecided(current *call) bool {
	operation := current.GetOperation()
	return operation.Predecessor != 0 && replica.state.MayApply(volume.SessionID(operation.Session), operation.Predecessor)
}

func (replica *Replica) isFrozen(current *call) bool {
	change := current.GetOperation().GetNamespace()
	return replica.state.Snapshots.IsFrozen() && change != nil && change.GetConfirmUpload() == nil
}

// parkBeforeProposal parks an operation whose entry would be blocked by a freeze or its predecessor, and reports whether it did.
func (replica *Replica) parkBeforeProposal(current *call) bool {
	switch {
	case replica.state == nil || !replica.mayApply(current):
		return false
	case replica.isPredecessorUndecided(current) && !current.attachment.proposedSequences[current.GetOperation().Predecessor]:
		replica.blocked.add(&blockedOperation{call: current, cause: causePredecessor})
	case replica.isFrozen(current):
		replica.blocked.add(&blockedOperation{call: current, cause: causeFreeze})
	default:
		return false
	}
	return true
}

// mayApply is false once the operation has a result or its session is fenced. Any further entry then yields its answer.
func (replica *Replica) mayApply(current *call) bool {
	return replica.state.MayApply(volume.SessionID(current.GetOperation().Session), current.GetOperation().Sequence)
}

// parkBlockedOperation runs in the state right after entry, which has blocked the operation.
func (replica *Replica) parkBlockedOperation(current *call, entry *appliedEntry) {
	current.firstBlockedIndex = cmp.Or(current.firstBlockedIndex, entry.index)
	if replica.isPredecessorUndecided(current) || replica.isFrozen(current) {
		if !replica.parkBeforeProposal(current) {
			// The predecessor has been proposed again since this entry.
			replica.retryOperation(current, entry.now)
		}
		return
	}
	operation := current.GetOperation()
	blocked := &blockedOperation{call: current, waiter: namespace.GetWaiter(replica.store, volume.SessionID(operation.Session), operation.Sequence)}
	switch {
	case blocked.waiter != nil:
		blocked.cause = causeClaim
	case entry.ExcludedInode != 0:
		blocked.cause, blocked.excludedInode = causeSoleWriter, entry.ExcludedInode
		blocked.soleWriterToken = namespace.GetSoleWriter(replica.store, entry.ExcludedInode).GetToken()
	case replica.state.PredictQuota(replica.store, operation, current.firstBlockedIndex, namespace.QuotaForecast{}) != namespace.QuotaDecides:
		blocked.cause = causeQuota
	default:
		blocked.retryTime = entry.now.Add(unknownCauseRetryInterval)
	}
	replica.blocked.add(blocked)
}

// retryOperation proposes an operation again when the window has room.
func (replica *Replica) retryOperation(current *call, now time.Time) {
	replica.admitContinuation(current.attachment, getOperationWork(current.GetOperation().GetNamespace()), func(now time.Time) {
		if !replica.dropIfAbandoned(current) {
			replica.proposeOperation(current, now)
		}
	}, now)
}

// resumeSuccessors follows the proposal or the result of predecessor.
func (replica *Replica) resumeSuccessors(predecessor operationID, now time.Time) {
	successors := replica.blocked.successors[predecessor]
	if successors == nil {
		return
	}
	delete(replica.blocked.successors, predecessor)
	for _, successor := range successors {
		if !successor.isResumed {
			replica.resumeBlockedOperation(successor, now)
		}
	}
}

func (replica *Replica) resumeBlockedOperation(blocked *blockedOperation, now time.Time) {
	switch blocked.isResumed = true; {
	case replica.dropIfAbandoned(blocked.call):
	case blocked.cause == causePredecessor && getConfirmedUpload(blocked.call) != nil:
		replica.startUploadConfirmation(blocked.call, now)
	default:
		replica.retryOperation(blocked.call, now)
	}
}

// retryBlockedOperations follows each batch of applied entries, and each tick.
func (replica *Replica) retryBlockedOperations(isTick bool, now time.Time) {
	table := &replica.blocked
	table.isCheckDue = table.isCheckDue || isTick && replica.schedule.tickCount%ticksPerBlockedCheck == 0
	if len(table.waiters)+len(table.others) == 0 || replica.state.Snapshots.IsFrozen() {
		return
	}
	var due []*blockedOperation
	usage, forecast := namespace.GetUsage(replica.store), namespace.QuotaForecast{}
	takeIfDue := func(blocked *blockedOperation) bool {
		if blocked.isResumed {
			return true
		}
		isDue := blocked.attachment.isAbandoned() && !blocked.isAccepted() || !replica.mayApply(blocked.call)
		if !isDue {
			isDue, blocked.isRefresh = replica.checkBlockCause(blocked, usage, forecast, now)
		}
		if isDue {
			blocked.isResumed, due = true, append(due, blocked)
		}
		return isDue
	}
	if table.waiters = slices.DeleteFunc(table.waiters, takeIfDue); table.isCheckDue {
		table.others, table.isCheckDue = slices.DeleteFunc(table.others, takeIfDue), false
		clear(table.excludedInodes)
		for _, blocked := range table.others {
			if blocked.cause == causeSoleWriter {
				table.excludedInodes[blocked.excludedInode] = true
			}
		}
	}
	// A freeze parks the operations that were in the log after those that arrived later.
	slices.SortStableFunc(due, func(left, right *blockedOperation) int { return left.startTime.Compare(right.startTime) })
	for _, blocked := range due {
		if blocked.cause == causePredecessor {
			table.removeSuccessor(blocked)
		}
		replica.resumeBlockedOperation(blocked, now)
	}
}

func (table *blockedTable) removeSuccessor(removed *blockedOperation) {
	predecessor := removed.getPredecessorID()
	if remaining := slices.DeleteFunc(table.successors[predecessor], func(other *blockedOperation) bool { return other == removed }); len(remaining) > 0 {
		table.successors[predecessor] = remaining
	} else {
		delete(table.successors, predecessor)
	}
}

// checkBlockCause reports whether the operation must be proposed again. isRefresh is the value for call.isRefresh.
func (replica *Replica) checkBlockCause(blocked *blockedOperation, usage *metapb.Usage, forecast namespace.QuotaForecast, now time.Time) (isDue, isRefresh bool) {
	switch operation := blocked.GetOperation(); blocked.cause {
	case causeFreeze:
		return true, false
	case causePredecessor:
		return !replica.isPredecessorUndecided(blocked.call), false
	case causeClaim:
		isBlocked := namespace.IsStillBlocked(replica.store, usage, volume.SessionID(operation.Session), blocked.waiter)
		isRefresh = isBlocked && namespace.IsWaiterRefreshDue(usage, blocked.waiter)
		return !isBlocked || isRefresh, isRefresh
	case causeSoleWriter:
		sole := namespace.GetSoleWriter(replica.store, blocked.excludedInode)
		return sole.GetToken() != blocked.soleWriterToken || replica.state.IsFenced(volume.SessionID(sole.GetSession())), false
	case causeQuota:
		prediction := replica.state.PredictQuota(replica.store, operation, blocked.firstBlockedIndex, forecast)
		return prediction != namespace.QuotaBlocks, prediction == namespace.QuotaRecordsDemand
	default:
		return !now.Before(blocked.retryTime), false
	}
}
