package lockclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

// maxInFlightCount bounds the unanswered operations of one table. Further changes share the next operation.
const maxInFlightCount = 4

// logState is what the current session knows of one table in the log.
type logState struct {
	// view is the newest that has arrived. Until isConfirmed, it may be a late
	// event from before the table was last forgotten, and is not used.
	view        *metapb.LockView
	isConfirmed bool
	// usable is the view's held ranges less the downgrades that it may not reflect.
	usable lockrange.Set
	// mayHaveUnused is set if usable may exceed the owners' ranges.
	mayHaveUnused bool
	// deferredDowngrades become unsentDowngrades once the changes that were buffered under them are committed.
	deferredDowngrades, unsentDowngrades []lockrange.Range
	// isCommitting is set while the manager commits changes for a prefix of deferredDowngrades.
	isCommitting bool
	// inFlight holds the unanswered operations in order. Each applies after the one before it.
	inFlight []*metapb.Operation
	sendTime time.Time
	// retryTime delays the next operation after a failed one.
	retryTime time.Time
}

func (log *logState) getView() *metapb.LockView {
	if !log.isConfirmed {
		return nil
	}
	return log.view
}

func (log *logState) adoptView(view *metapb.LockView) {
	if view.GetVersion() > log.view.GetVersion() {
		log.view = view
	}
	log.usable, log.mayHaveUnused = lockrange.DecodeAll(log.getView().GetHeld()), true
	for _, downgrade := range slices.Concat(log.deferredDowngrades, log.unsentDowngrades) {
		log.usable.Lower(downgrade)
	}
	for _, operation := range log.inFlight {
		for _, downgrade := range operation.GetLock().GetDowngrades() {
			log.usable.Lower(lockrange.Decode(downgrade))
		}
	}
}

// admitDowngrades lets the first count deferred downgrades be sent.
func (log *logState) admitDowngrades(count int) {
	log.unsentDowngrades = append(log.unsentDowngrades, log.deferredDowngrades[:count]...)
	log.deferredDowngrades = log.deferredDowngrades[count:]
}

// isHeld reports whether the log has granted all of target, whatever downgrades have yet to apply.
func (log *logState) isHeld(target lockrange.Range) bool {
	return lockrange.Set(lockrange.DecodeAll(log.getView().GetHeld())).Covers(target)
}

// coversAll reports whether every range of owned is usable.
func (log *logState) coversAll(owned lockrange.Set) bool {
	return !slices.ContainsFunc(owned, func(held lockrange.Range) bool { return !log.usable.Covers(held) })
}

// isBlank reports whether the session has nothing in the log's table, and nothing to send.
func (log *logState) isBlank() bool {
	view := log.getView()
	return len(view.GetHeld())+len(view.GetWaitingRequestIds())+len(log.inFlight)+len(log.deferredDowngrades)+len(log.unsentDowngrades) == 0 && !log.isCommitting
}

// getLastInFlight returns nil if every operation is answered.
func (log *logState) getLastInFlight() *metapb.Operation {
	if len(log.inFlight) == 0 {
		return nil
	}
	return log.inFlight[len(log.inFlight)-1]
}

func (log *logState) isRefusalInFlight(contender *metapb.LockWaiter) bool {
	return slices.ContainsFunc(log.inFlight, func(operation *metapb.Operation) bool {
		return slices.ContainsFunc(operation.GetLock().GetRefusals(), func(refusal *metapb.LockRefusal) bool {
			return refusal.GetSession() == contender.GetSession() && refusal.GetRequestId() == contender.GetRequest().GetId()
		})
	})
}

// isQueueUpdateDue reports whether requests, which are in order of ID, need an
// operation. A new request is sent at once. Cancellations and polls wait for the answers in flight.
func (log *logState) isQueueUpdateDue(requests []*metapb.LockRequest, now time.Time) bool {
	if last := log.getLastInFlight(); last != nil {
		return slices.ContainsFunc(requests, func(request *metapb.LockRequest) bool {
			_, isSent := slices.BinarySearchFunc(last.GetLock().GetRequests(), request.GetId(), func(sent *metapb.LockRequest, id uint64) int {
				return cmp.Compare(sent.GetId(), id)
			})
			return !isSent
		})
	}
	queuedIDs := slices.Sorted(slices.Values(log.getView().GetWaitingRequestIds()))
	isCurrent := slices.EqualFunc(requests, queuedIDs, func(request *metapb.LockRequest, id uint64) bool { return request.GetId() == id })
	return !isCurrent || (len(requests) > 0 && now.Sub(log.sendTime) >= pollInterval)
}

// buildOperation returns the operation that is due, or nil. The caller passes it to startOperation.
func (log *logState) buildOperation(requests []*metapb.LockRequest, refusals []*metapb.LockRefusal, needsPosition bool, now time.Time) *metapb.LockOperation {
	if len(log.inFlight) >= maxInFlightCount || now.Before(log.retryTime) {
		return nil
	}
	// An answer in flight may bring the range, and with it a position.
	isPositionDue := needsPosition && len(log.inFlight) == 0
	if len(log.unsentDowngrades) == 0 && len(refusals) == 0 && !isPositionDue && !log.isQueueUpdateDue(requests, now) {
		return nil
	}
	count := min(len(log.unsentDowngrades), posix.MaxLockRangeCount)
	downgrades := lockrange.EncodeAll(log.unsentDowngrades[:count])
	log.unsentDowngrades, log.sendTime = log.unsentDowngrades[count:], now
	return &metapb.LockOperation{Downgrades: downgrades, Refusals: refusals, Requests: requests}
}

func (log *logState) startOperation(change *metapb.LockOperation) *metapb.Operation {
	operation := &metapb.Operation{Predecessor: log.getLastInFlight().GetSequence(), Kind: &metapb.Operation_Lock{Lock: change}}
	log.inFlight = append(log.inFlight, operation)
	return operation
}

// finishOperation is followed by adoptView if the operation applied. Otherwise its downgrades are sent again later.
func (log *logState) finishOperation(finished *metapb.Operation, isApplied bool, now time.Time) {
	log.inFlight = slices.DeleteFunc(log.inFlight, func(operation *metapb.Operation) bool { return operation == finished })
	if isApplied {
		log.isConfirmed = true
		return
	}
	log.unsentDowngrades = append(log.unsentDowngrades, lockrange.DecodeAll(finished.GetLock().GetDowngrades())...)
	log.retryTime = now.Add(pollInterval)
}
