package shard

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// ticksPerLockRetry is the period at which a parked request is repeated although its scope is still
// blocked. Its file may have been deleted, or have got a lock in the log or another scope.
const ticksPerLockRetry = 10

// parkedLockRequests holds, by scope and in order, the requests for leases with locks that wait for a yield or for the end of a freeze.
// A freeze ends only after one entry of each enrolled session, so those entries must not visit the requests.
type parkedLockRequests struct {
	byScope map[volume.InodeID][]*call
	// retryTick is the tick from which all requests are due.
	retryTick int
}

func (parked *parkedLockRequests) add(scope volume.InodeID, current *call) {
	if parked.byScope == nil {
		parked.byScope = map[volume.InodeID][]*call{}
	}
	parked.byScope[scope] = append(parked.byScope[scope], current)
}

// takeDue removes and returns the requests that may proceed.
func (parked *parkedLockRequests) takeDue(tickCount int, isBlocked func(scope volume.InodeID) bool) (due []*call) {
	isRetryDue := tickCount >= parked.retryTick
	if isRetryDue {
		parked.retryTick = tickCount + ticksPerLockRetry
	}
	var scopes []volume.InodeID
	for scope := range parked.byScope {
		if isRetryDue || !isBlocked(scope) {
			scopes = append(scopes, scope)
		}
	}
	slices.Sort(scopes)
	for _, scope := range scopes {
		due = append(due, parked.byScope[scope]...)
		delete(parked.byScope, scope)
	}
	return due
}
