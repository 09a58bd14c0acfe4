package lockclient

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

// The log's queue lacks the requests that wait for a local process, and those whose range their session holds. So each
// request has one position for its whole wait. The client compares it with those of other sessions' waiters, and the log queues by it.

// assignPositions follows an operation that applied at version, and was sent after the requests up to lastRequestID had arrived.
func (table *table) assignPositions(lastRequestID, version uint64) {
	for _, request := range table.requests {
		if request.position == 0 && request.id <= lastRequestID {
			request.position = 2 * version
		}
	}
}

// needsPosition reports whether a blocking request can get its position only from an operation.
func (table *table) needsPosition() bool {
	return slices.ContainsFunc(table.requests, func(request *request) bool { return request.isBlocking && request.position == 0 })
}

// updatePriorities decides which requests may be granted although other sessions wait for their ranges.
func (table *table) updatePriorities(now time.Time) {
	for index, request := range table.requests {
		if request.position == 0 && table.log.isHeld(request.target) {
			// Each conflicting waiter has sent this session an event, so the view follows them all.
			request.position = 2*table.log.getView().GetVersion() + 1
		}
		isCovered := table.log.usable.Covers(request.target)
		request.hasPriority = isCovered && (request.hasPriority || !table.isContended(request.target) || request.wasUncovered && table.sharesGrant(index, now))
		request.wasUncovered = !isCovered
	}
}

// sharesGrant reports whether the request at index, whose range the log has just granted, is served before the range returns.
func (table *table) sharesGrant(index int, now time.Time) bool {
	covered := table.requests[index]
	if !covered.isBlocking || !table.hasEarlierContender(covered) {
		return true
	}
	// The log may have let it overtake. That holds only for a request that can be granted at once.
	return table.mayOvertake(covered, now) && !table.hasLocalConflict(covered) && !slices.ContainsFunc(table.requests[:index], func(earlier *request) bool {
		return earlier.hasPriority && earlier.precludes(covered) && !table.hasLocalConflict(earlier)
	})
}

// precludes reports whether a grant of request would block other.
func (request *request) precludes(other *request) bool {
	return request.owner.ID != other.owner.ID && !request.isTest && request.target.ConflictsWith(other.target)
}

func (table *table) isContended(target lockrange.Range) bool {
	return slices.ContainsFunc(table.log.getView().GetContenders(), func(contender *metapb.LockWaiter) bool {
		return lockrange.Decode(contender.GetRequest().GetRange()).ConflictsWith(target)
	})
}

// hasEarlierContender reports whether a conflicting request of another session precedes request. Before cluster version 5, none does.
func (table *table) hasEarlierContender(request *request) bool {
	return slices.ContainsFunc(table.log.getView().GetContenders(), func(contender *metapb.LockWaiter) bool {
		isEarlier := contender.GetPosition() != 0 && (request.position == 0 || contender.GetPosition() < request.position)
		return isEarlier && lockrange.Decode(contender.GetRequest().GetRange()).ConflictsWith(request.target)
	})
}
