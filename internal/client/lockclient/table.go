package lockclient

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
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
	// maxLazyRangeCount is the most logged ranges with which a table keeps unused ones. They count against the file's limit.
	maxLazyRangeCount = 4
	// restartTimeout is how long an interrupted request keeps its position for a repetition, as after a signal with SA_RESTART.
	restartTimeout = 100 * time.Millisecond
)

// table is the client's state of one lock table. It arbitrates among local
// owners, within the ranges that the log has granted to the session. It has no
// clock or I/O: the manager calls reconcile after every change.
//
// The safety invariant is that usable covers the ranges of every owner that is
// not lost, and that the log holds at least usable for the session, unless grant is set.
type table struct {
	target Target
	owners map[uint64]*owner
	// requests is in order of arrival.
	requests []*request
	log      logState
	// grant is set while a write lease replaces the log's grant. usedMode is the strongest mode that a process has had under it.
	grant    *localGrant
	usedMode lockrange.Mode
	// unclaimedSession ended during a grant. It is set until the next owner is granted, so a reclaim can be repeated.
	unclaimedSession volume.SessionID
	// needsLease is set if the file's directory is probably delegated.
	needsLease, isLeaseRequested bool
	// lastUseTime is the time of the last local grant or release.
	lastUseTime time.Time
	// commitCutoff is lastUseTime without the releases whose caller has committed the earlier changes. A handover commits those up to it.
	commitCutoff time.Time
	// timer is set while a check is scheduled.
	timer *time.Timer
}

type owner struct {
	Owner
	ranges lockrange.Set
	// checkTime is the time of the first grant, or of the last ResetCheckTime.
	checkTime time.Time
	grantTime time.Time
	// isLost is set if the ranges could not be reclaimed. They exclude no other owner.
	isLost bool
}

type request struct {
	id          uint64
	owner       Owner
	target      lockrange.Range
	isBlocking  bool
	isTest      bool
	arrivalTime time.Time
	// interruptTime is zero unless the caller has stopped waiting. The request cannot be granted then.
	interruptTime time.Time
	// position orders the request among those of all sessions; see metapb.LockWaiter. It is 0 until it is known, and then constant.
	position uint64
	// hasPriority is set if the request may be granted ahead of other sessions' waiters; see updatePriorities.
	hasPriority  bool
	wasUncovered bool
	// delegatedRefusalCount counts the refusals with IsDelegated.
	delegatedRefusalCount uint32

	// conflict and err are set before done is closed.
	conflict Conflict
	err      error
	done     chan struct{}
}

func (table *table) countRanges() int {
	count := 0
	for _, owner := range table.owners {
		count += len(owner.ranges)
	}
	return count
}

// hasOwners ignores the lost ones.
func (table *table) hasOwners() bool {
	for _, owner := range table.owners {
		if !owner.isLost {
			return true
		}
	}
	return false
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

// isMapping reports whether the table's owners share their lock, as the mappings of one mount share its page cache.
func (table *table) isMapping() bool { return table.target.Kind == metapb.LockKind_LOCK_KIND_MAPPING }

// findLocalConflict returns a lock of another local owner that blocks request.
func (table *table) findLocalConflict(request *request) (Conflict, bool) {
	if table.isMapping() {
		return Conflict{}, false
	}
	return table.findConflict(request.target, table.owners[request.owner.ID])
}

func (table *table) hasLocalConflict(request *request) bool {
	_, isFound := table.findLocalConflict(request)
	return isFound
}

// isLostFor reports whether a request of the owner would extend a lost lock.
func (table *table) isLostFor(ownerID uint64) bool {
	if table.isMapping() {
		for _, owner := range table.owners {
			if owner.isLost {
				return true
			}
		}
	}
	return table.owners[ownerID] != nil && table.owners[ownerID].isLost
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
		switch {
		case index < 0:
		case refusal.GetIsInodeMissing():
			table.finishRequest(table.requests[index], Conflict{}, ErrInodeMissing)
		case refusal.GetIsFree():
			table.finishRequest(table.requests[index], Conflict{}, nil)
		case refusal.GetIsDelegated():
			table.needsLease = true
			table.requests[index].delegatedRefusalCount++
		case refusal.GetConflict() == nil:
			table.finishRequest(table.requests[index], Conflict{}, ErrLimit)
		default:
			table.finishRequest(table.requests[index], Conflict{Range: lockrange.Decode(refusal.GetConflict())}, ErrConflict)
		}
	}
	table.log.adoptView(view)
}

// resumeRequest gives repeated the position of its interrupted predecessor, and reports whether there is one.
func (table *table) resumeRequest(repeated *request) bool {
	for index, earlier := range table.requests {
		if earlier.isInterrupted() && repeated.isBlocking && earlier.owner == repeated.owner && earlier.target == repeated.target {
			*repeated = *earlier
			repeated.interruptTime, repeated.done = time.Time{}, make(chan struct{})
			table.requests[index] = repeated
			return true
		}
	}
	return false
}

func (request *request) isInterrupted() bool { return !request.interruptTime.IsZero() }

func (table *table) dropInterruptedRequests(now time.Time) {
	table.requests = slices.DeleteFunc(table.requests, func(request *request) bool {
		return request.isInterrupted() && now.Sub(request.interruptTime) >= restartTimeout
	})
}

// mayOvertake reports whether request may go ahead of other sessions' waiters. A non-blocking
// request yields too, or a stream of brief shared locks would starve a writer.
func (table *table) mayOvertake(request *request, now time.Time) bool {
	// An owner that holds a lock may be what the earlier requests are waiting for.
	return request.isTest || table.owners[request.owner.ID] != nil || now.Sub(request.arrivalTime) >= overtakeDelay
}

// isBlockedLocally reports whether the request at index waits for another process of this client.
func (table *table) isBlockedLocally(index int, now time.Time) bool {
	waiting := table.requests[index]
	if table.hasLocalConflict(waiting) {
		return true
	}
	return waiting.isBlocking && !table.mayOvertake(waiting, now) && slices.ContainsFunc(table.requests[:index], func(earlier *request) bool {
		return earlier.precludes(waiting)
	})
}

// reconcile decides what it can locally, and returns the operation to send, or
// nil. The session must be alive at now.
//
// Under contention, unused ranges go back to the log before requests that are
// without priority are considered, so local processes cannot starve another client.
func (table *table) reconcile(now time.Time) *metapb.LockOperation {
	table.updatePriorities(now)
	table.grantRequests(now, func(request *request) bool { return request.hasPriority })
	table.returnUnusedRanges(now)
	table.grantRequests(now, func(request *request) bool {
		return table.mayOvertake(request, now) && table.log.usable.Covers(request.target)
	})
	table.refuseNonblockingRequests()
	return table.log.buildOperation(table.listLogRequests(now), table.listRefusals(now), table.needsPosition(), now)
}

func (table *table) grantRequests(now time.Time, isEligible func(*request) bool) {
	for index := 0; index < len(table.requests); index++ {
		request := table.requests[index]
		if request.isInterrupted() || !isEligible(request) || table.isBlockedLocally(index, now) {
			continue
		}
		table.lastUseTime, table.commitCutoff = now, now
		table.finishRequest(request, Conflict{}, nil)
		index--
		if request.isTest {
			continue
		}
		grantee := table.owners[request.owner.ID]
		if grantee == nil {
			grantee = &owner{checkTime: now, grantTime: now}
			table.owners[request.owner.ID] = grantee
		} else if grantee.ranges.Exceeds(request.target) {
			// A downgrade can unblock earlier requests.
			table.log.mayHaveUnused, index = true, -1
		}
		table.unclaimedSession = 0
		grantee.Owner, table.usedMode = request.owner, max(table.usedMode, request.target.Mode)
		grantee.ranges.Assign(request.target)
	}
}

func (table *table) returnUnusedRanges(now time.Time) {
	log := &table.log
	isDue := len(log.getView().GetContenders()) > 0 || now.Sub(table.lastUseTime) >= idleTimeout || len(log.usable) > maxLazyRangeCount
	if !log.mayHaveUnused || !isDue {
		return
	}
	// A downgrade in flight may hide part of a grant. Returning the other part
	// would hide that one next, and the request would never see both.
	if slices.ContainsFunc(table.requests, func(request *request) bool { return request.wasUncovered && log.isHeld(request.target) }) {
		return
	}
	log.mayHaveUnused = false
	used := table.mergeOwnedRanges()
	for _, request := range table.requests {
		if request.isInterrupted() && request.hasPriority && !table.hasLocalConflict(request) {
			// It is the request's turn, and its repetition may be on the way.
			used.Raise(request.target)
			log.mayHaveUnused = true
		}
	}
	for _, excess := range log.usable.ListExcess(used) {
		log.usable.Lower(excess)
		log.deferredDowngrades = append(log.deferredDowngrades, excess)
	}
	for _, request := range table.requests {
		// The next view may hold the range again, and that is the request's turn.
		request.wasUncovered = !log.usable.Covers(request.target)
	}
	if table.isMapping() {
		// Its file was saved before the release, and writing back another mapping of it would wait for this table.
		log.admitDowngrades(len(log.deferredDowngrades))
	}
}

// refuseNonblockingRequests applies the locks of local processes. Against another session, a request
// waits until that one answers or ends: only its client knows whether a process holds the range.
func (table *table) refuseNonblockingRequests() {
	for _, request := range slices.Clone(table.requests) {
		if request.isBlocking {
			continue
		}
		if conflict, isFound := table.findLocalConflict(request); isFound {
			table.finishRequest(request, conflict, ErrConflict)
		}
	}
}

// hasOverdueConflict reports whether a process that blocks target has had a lock on the file for volume.ReadOnlyLockTerm.
func (table *table) hasOverdueConflict(target lockrange.Range, now time.Time) bool {
	for _, owner := range table.owners {
		if _, isFound := owner.ranges.FindConflict(target); isFound && !owner.isLost && now.Sub(owner.grantTime) >= volume.ReadOnlyLockTerm {
			return true
		}
	}
	return false
}

// listRefusals answers the non-blocking contenders that a local process blocks.
func (table *table) listRefusals(now time.Time) (refusals []*metapb.LockRefusal) {
	for _, contender := range table.log.getView().GetContenders() {
		if request := contender.GetRequest(); request.GetIsNonblocking() && !table.log.isRefusalInFlight(contender) {
			if conflict, isFound := table.findConflict(lockrange.Decode(request.GetRange()), nil); isFound {
				refusals = append(refusals, &metapb.LockRefusal{
					Session: contender.GetSession(), RequestId: request.GetId(), Conflict: conflict.Range.Encode(),
					IsConflictOverdue: table.hasOverdueConflict(lockrange.Decode(request.GetRange()), now),
				})
			}
		}
	}
	return refusals
}

// listLogRequests returns the requests that wait only for the log, in order of ID.
func (table *table) listLogRequests(now time.Time) (requests []*metapb.LockRequest) {
	for index, request := range table.requests {
		// Until a deferred downgrade is sent, the log would answer a request for its range with no change.
		isPremature := func() bool { return len(table.log.deferredDowngrades) > 0 && table.log.isHeld(request.target) }
		if !table.log.usable.Covers(request.target) && !table.isBlockedLocally(index, now) && !isPremature() {
			requests = append(requests, &metapb.LockRequest{
				Id: request.id, Range: request.target.Encode(), IsNonblocking: !request.isBlocking, MayOvertake: table.mayOvertake(request, now),
				IsTest: request.isTest, ConfirmsTakeover: true, Position: request.position, IsFirstLock: table.owners[request.owner.ID] == nil,
			})
		}
	}
	return requests
}

// needsTimer reports whether the passing of time alone can change what reconcile does.
func (table *table) needsTimer(now time.Time) bool {
	return len(table.requests) > 0 || table.grant != nil || table.log.mayHaveUnused || now.Before(table.log.retryTime)
}

// isEmpty reports whether neither a process nor the log needs the table.
func (table *table) isEmpty() bool {
	view := table.log.getView()
	return len(table.owners)+len(table.requests)+len(view.GetHeld())+len(view.GetWaitingRequestIds()) == 0 && len(table.log.inFlight) == 0 &&
		table.grant == nil && !table.isLeaseRequested
}
