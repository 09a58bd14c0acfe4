package lockclient

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/lock"
	"github.com/kivane/kivo/internal/lockrange"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// idleTimeout is how long the session keeps logged ranges that no process holds.
	idleTimeout = time.Second
	// pollInterval is the time between repetitions of a waiting request, which recover from lost events.
	pollInterval = time.Second
	// overtakeDelay is how long a request yields to earlier ones when no holder
	// blocks it. Yielding forever would deadlock programs that are correct on a local disk.
	overtakeDelay = time.Second
	// nonblockingTimeout is how long a non-blocking request waits for a holder that does not answer.
	nonblockingTimeout = volume.LeaseTerm
	// maxLazyRangeCount bounds the logged ranges of a table that is never idle.
	maxLazyRangeCount = 2 * MaxRangeCount
)

// table is the client's state of one lock table. It arbitrates among local
// owners, within the ranges that the log has granted to the session. It has no
// clock or I/O: the manager calls reconcile after every change.
//
// The safety invariant is that usable covers the ranges of every owner that is
// not lost, and that the log holds at least usable for the session.
type table struct {
	target Target
	owners map[uint64]*owner
	// requests is in order of arrival.
	requests    []*request
	log         logState
	lastUseTime time.Time
	// timer is set while a check is scheduled.
	timer *time.Timer
}

type owner struct {
	Owner
	ranges lockrange.Set
	// isLost is set if the ranges could not be reclaimed. They exclude nobody.
	isLost bool
}

type request struct {
	id          uint64
	owner       Owner
	target      lockrange.Range
	isBlocking  bool
	isTest      bool
	arrivalTime time.Time
	// queueTime is when the log first reported the request as waiting.
	queueTime time.Time
	// isEntitled is set if the request may be granted ahead of other sessions'
	// waiters: it preceded them, or was waiting when the log granted its range.
	isEntitled   bool
	wasUncovered bool

	// conflict and err are set before done is closed.
	conflict Conflict
	err      error
	done     chan struct{}
}

// logState is what the current session knows of the table in the log.
type logState struct {
	// view is the newest that has arrived. Until isConfirmed, it may be a late
	// event from before the table was last forgotten, and is not used.
	view        *metapb.LockView
	isConfirmed bool
	// usable is the view's held ranges less the downgrades that it may not reflect.
	usable                           lockrange.Set
	unsentDowngrades, sentDowngrades []lockrange.Range
	// mayHaveUnused is set if usable may exceed the owners' ranges.
	mayHaveUnused bool
	// At most one operation is in flight.
	isInFlight bool
	sendTime   time.Time
	// retryTime delays the next operation after a failed one.
	retryTime time.Time
}

func (log *logState) getView() *metapb.LockView {
	if !log.isConfirmed {
		return nil
	}
	return log.view
}

func (table *table) countRanges() int {
	count := 0
	for _, owner := range table.owners {
		count += len(owner.ranges)
	}
	return count
}

// mergeOwnedRanges returns the strongest mode in which an owner holds each byte.
func (table *table) mergeOwnedRanges() lockrange.Set {
	var merged lockrange.Set
	for _, owner := range table.owners {
		if !owner.isLost {
			for _, held := range owner.ranges {
				merged.Raise(held)
			}
		}
	}
	return merged
}

// findConflict returns a lock that conflicts with target, of any owner but exempt.
func (table *table) findConflict(target lockrange.Range, exempt *owner) (Conflict, bool) {
	for _, owner := range table.owners {
		if owner != exempt && !owner.isLost {
			if conflict, isFound := owner.ranges.FindConflict(target); isFound {
				return Conflict{Range: conflict, PID: owner.PID}, true
			}
		}
	}
	return Conflict{}, false
}

func (table *table) finishRequest(finished *request, conflict Conflict, err error) {
	table.requests = slices.DeleteFunc(table.requests, func(other *request) bool { return other == finished })
	finished.conflict, finished.err = conflict, err
	close(finished.done)
}

// acceptView takes a result or an event.
func (table *table) acceptView(view *metapb.LockView) {
	for _, refusal := range view.GetRefusals() {
		index := slices.IndexFunc(table.requests, func(request *request) bool { return request.id == refusal.GetRequestId() })
		if index >= 0 && refusal.GetConflict() == nil {
			table.finishRequest(table.requests[index], Conflict{}, ErrLimit)
		} else if index >= 0 {
			table.finishRequest(table.requests[index], Conflict{Range: lockrange.Decode(refusal.GetConflict())}, ErrConflict)
		}
	}
	log := &table.log
	if view.GetVersion() > log.view.GetVersion() {
		log.view = view
	}
	log.usable, log.mayHaveUnused = lockrange.DecodeAll(log.getView().GetHeld()), true
	for _, downgrade := range slices.Concat(log.sentDowngrades, log.unsentDowngrades) {
		log.usable.Lower(downgrade)
	}
}

func (table *table) acceptResult(view *metapb.LockView) {
	table.log.isInFlight, table.log.isConfirmed, table.log.sentDowngrades = false, true, nil
	table.acceptView(view)
}

// postponeOperation undoes the start of an operation that changed nothing.
func (table *table) postponeOperation(now time.Time) {
	log := &table.log
	log.unsentDowngrades = slices.Concat(log.sentDowngrades, log.unsentDowngrades)
	log.isInFlight, log.sentDowngrades, log.retryTime = false, nil, now.Add(pollInterval)
}

func (table *table) mayOvertake(request *request, now time.Time) bool {
	// An owner that holds a lock may be what the earlier requests are waiting for.
	return !request.isBlocking || table.owners[request.owner.ID] != nil || now.Sub(request.arrivalTime) >= overtakeDelay
}

// isBlockedLocally reports whether the request at index waits for another process of this client.
func (table *table) isBlockedLocally(index int, now time.Time) bool {
	waiting := table.requests[index]
	if _, isFound := table.findConflict(waiting.target, table.owners[waiting.owner.ID]); isFound {
		return true
	}
	return !table.mayOvertake(waiting, now) && slices.ContainsFunc(table.requests[:index], func(earlier *request) bool {
		return earlier.owner.ID != waiting.owner.ID && earlier.target.ConflictsWith(waiting.target)
	})
}

func (table *table) isContended(target lockrange.Range) bool {
	return slices.ContainsFunc(table.log.getView().GetContenders(), func(contender *metapb.LockWaiter) bool {
		return lockrange.Decode(contender.GetRequest().GetRange()).ConflictsWith(target)
	})
}

// reconcile decides what it can locally, and returns the operation to send, or
// nil. The session must be alive at now.
//
// Under contention, unused ranges go back to the log before requests that are
// not entitled are considered, so local processes cannot starve another client.
func (table *table) reconcile(now time.Time) *metapb.LockOperation {
	for _, request := range table.requests {
		isCovered := table.log.usable.Covers(request.target)
		request.isEntitled = isCovered && (request.isEntitled || request.wasUncovered || !table.isContended(request.target))
		request.wasUncovered = !isCovered
	}
	table.grantRequests(now, func(request *request) bool { return request.isEntitled })
	table.returnUnusedRanges(now)
	table.grantRequests(now, func(request *request) bool {
		return table.mayOvertake(request, now) && table.log.usable.Covers(request.target)
	})
	table.refuseNonblockingRequests(now)
	return table.startOperation(now)
}

func (table *table) grantRequests(now time.Time, isEligible func(*request) bool) {
	for index := 0; index < len(table.requests); index++ {
		request := table.requests[index]
		if !isEligible(request) || table.isBlockedLocally(index, now) {
			continue
		}
		table.lastUseTime = now
		table.finishRequest(request, Conflict{}, nil)
		index--
		if request.isTest {
			continue
		}
		grantee := table.owners[request.owner.ID]
		if grantee == nil {
			grantee = &owner{}
			table.owners[request.owner.ID] = grantee
		} else if grantee.ranges.Exceeds(request.target) {
			// A downgrade can unblock earlier requests.
			table.log.mayHaveUnused, index = true, -1
		}
		grantee.Owner = request.owner
		grantee.ranges.Assign(request.target)
	}
}

func (table *table) returnUnusedRanges(now time.Time) {
	log := &table.log
	isDue := len(log.getView().GetContenders()) > 0 || now.Sub(table.lastUseTime) >= idleTimeout || len(log.usable) > maxLazyRangeCount
	if !log.mayHaveUnused || !isDue {
		return
	}
	log.mayHaveUnused = false
	for _, excess := range log.usable.ListExcess(table.mergeOwnedRanges()) {
		log.usable.Lower(excess)
		log.unsentDowngrades = append(log.unsentDowngrades, excess)
	}
}

func (table *table) refuseNonblockingRequests(now time.Time) {
	for _, request := range slices.Clone(table.requests) {
		if request.isBlocking {
			continue
		}
		if request.queueTime.IsZero() && slices.Contains(table.log.getView().GetWaitingRequestIds(), request.id) {
			request.queueTime = now
		}
		// The timeout counts answered polls, so that an election does not cause a refusal.
		isOverdue := !request.queueTime.IsZero() && !table.log.isInFlight && table.log.sendTime.Sub(request.queueTime) >= nonblockingTimeout
		if conflict, isFound := table.findConflict(request.target, table.owners[request.owner.ID]); isFound {
			table.finishRequest(request, conflict, ErrConflict)
		} else if isOverdue {
			unknown := lockrange.Range{Start: request.target.Start, End: request.target.End, Mode: lockrange.Exclusive}
			table.finishRequest(request, Conflict{Range: unknown}, ErrConflict)
		}
	}
}

func (table *table) startOperation(now time.Time) *metapb.LockOperation {
	log := &table.log
	if log.isInFlight || now.Before(log.retryTime) {
		return nil
	}
	var refusals []*metapb.LockRefusal
	for _, contender := range log.getView().GetContenders() {
		if request := contender.GetRequest(); request.GetIsNonblocking() {
			if conflict, isFound := table.findConflict(lockrange.Decode(request.GetRange()), nil); isFound {
				refusals = append(refusals, &metapb.LockRefusal{Session: contender.GetSession(), RequestId: request.GetId(), Conflict: conflict.Range.Encode()})
			}
		}
	}
	var requests []*metapb.LockRequest
	var requestIDs []uint64
	for index, request := range table.requests {
		if !log.usable.Covers(request.target) && !table.isBlockedLocally(index, now) {
			requestIDs = append(requestIDs, request.id)
			requests = append(requests, &metapb.LockRequest{
				Id: request.id, Range: request.target.Encode(), IsNonblocking: !request.isBlocking, MayOvertake: table.mayOvertake(request, now),
			})
		}
	}
	isQueueCurrent := slices.Equal(requestIDs, slices.Sorted(slices.Values(log.getView().GetWaitingRequestIds())))
	isPollDue := len(requests) > 0 && now.Sub(log.sendTime) >= pollInterval
	if len(log.unsentDowngrades) == 0 && len(refusals) == 0 && isQueueCurrent && !isPollDue {
		return nil
	}
	count := min(len(log.unsentDowngrades), lock.MaxRangeCount)
	log.sentDowngrades, log.unsentDowngrades = log.unsentDowngrades[:count:count], log.unsentDowngrades[count:]
	log.isInFlight, log.sendTime = true, now
	return &metapb.LockOperation{Downgrades: lockrange.EncodeAll(log.sentDowngrades), Refusals: refusals, Requests: requests}
}

// needsTimer reports whether the passing of time alone can change what reconcile does.
func (table *table) needsTimer(now time.Time) bool {
	return len(table.requests) > 0 || table.log.mayHaveUnused || now.Before(table.log.retryTime)
}

// isEmpty reports whether neither a process nor the log needs the table.
func (table *table) isEmpty() bool {
	view := table.log.getView()
	return len(table.owners)+len(table.requests)+len(view.GetHeld())+len(view.GetWaitingRequestIds()) == 0 && !table.log.isInFlight
}
