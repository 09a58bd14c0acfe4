package lock

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/volume"
)

type tableID struct {
	inode volume.InodeID
	kind  metapb.LockKind
}

// table is one lock table while an entry applies. The ranges of its live
// holders never conflict, and every waiter's session has a holder.
type table struct {
	id      tableID
	holders []*holder
	waiters []*metapb.LockWaiter
	// marker is dropped when the table is stored with a holder.
	marker *metapb.LockMarker
	// indexedSessions had an index key when the table was loaded.
	indexedSessions map[volume.SessionID]bool
	// hadReadOnlyBlocker is set if the table had a key with blockerPrefix when it was loaded.
	hadReadOnlyBlocker bool
	// grantedModes holds the modes of the requests that the entry has granted; see lastGrantPrefix.
	grantedModes []lockrange.Mode
}

type holder struct {
	session     volume.SessionID
	clientID    uint64
	ranges      lockrange.Set
	isAbandoned bool
	// abandonUnixNanoseconds is 0 before cluster version 5.
	abandonUnixNanoseconds int64
	isReadOnly, isOverdue  bool

	// isChanged and refusals are not stored. They become the session's event.
	isChanged bool
	refusals  []*metapb.LockRefusal
}

func getWaiterRange(waiter *metapb.LockWaiter) lockrange.Range {
	return lockrange.Decode(waiter.GetRequest().GetRange())
}

func (holder *holder) blocks(waiter *metapb.LockWaiter) bool {
	if holder.isAbandoned || uint64(holder.session) == waiter.GetSession() {
		return false
	}
	_, isFound := holder.ranges.FindConflict(getWaiterRange(waiter))
	return isFound
}

func (table *table) ensureHolder(session volume.SessionID) *holder {
	for _, holder := range table.holders {
		if holder.session == session {
			return holder
		}
	}
	added := &holder{session: session}
	table.holders = append(table.holders, added)
	return added
}

// abandonHolder keeps the abandoned holders in the order in which their sessions ended.
func (table *table) abandonHolder(ctx Context, session volume.SessionID) *holder {
	ended := table.ensureHolder(session)
	if ended.isAbandoned = true; ctx.Version.KeepsAbandonedLocks() {
		ended.abandonUnixNanoseconds = ctx.Time.UnixNano()
	}
	table.holders = append(slices.DeleteFunc(table.holders, func(other *holder) bool { return other == ended }), ended)
	abandonedCount := 0
	for _, holder := range slices.Backward(table.holders) {
		if holder.isAbandoned {
			// A time in the future is what a stepped wall clock leaves behind.
			isRecent := holder.abandonUnixNanoseconds != 0 && ctx.Time.Sub(time.Unix(0, holder.abandonUnixNanoseconds)).Abs() < minAbandonedTime
			if abandonedCount++; abandonedCount > maxAbandonedHolderCount && !isRecent {
				holder.ranges = nil
			}
		}
	}
	return ended
}

func (table *table) countRanges() int {
	count := 0
	for _, holder := range table.holders {
		if !holder.isAbandoned {
			count += len(holder.ranges)
		}
	}
	return count
}

// reclaim needs no conflict check: a conflicting grant would have erased the abandoned range.
// The client's ended session, unclaimedSession, also counts as having held the whole file in unclaimedMode.
func (table *table) reclaim(actor *holder, ranges []lockrange.Range, isPartial bool, unclaimedSession volume.SessionID, unclaimedMode lockrange.Mode) {
	if len(ranges) == 0 {
		return
	}
	var abandoned lockrange.Set
	if unclaimed := lockrange.WholeFile(unclaimedMode); unclaimedMode != lockrange.None && !table.isBlocked(actor, unclaimed) {
		abandoned.Raise(unclaimed)
	}
	for _, holder := range table.holders {
		if holder.isAbandoned && (holder.clientID == actor.clientID || holder.session == unclaimedSession) {
			for _, held := range holder.ranges {
				abandoned.Raise(held)
			}
			holder.ranges = nil
		}
	}
	var reclaimed lockrange.Set
	for _, target := range ranges {
		reclaimed.Raise(target)
	}
	lost := reclaimed.ListExcess(abandoned)
	if len(lost) > 0 && !isPartial {
		return
	}
	for _, ceiling := range lost {
		reclaimed.Lower(ceiling)
	}
	for _, target := range reclaimed {
		table.grantRange(actor, target)
	}
}

// isTakeover reports whether a grant of target would erase a range that can be reclaimed.
func (table *table) isTakeover(target lockrange.Range) bool {
	return slices.ContainsFunc(table.holders, func(holder *holder) bool {
		_, isFound := holder.ranges.FindConflict(target)
		return holder.isAbandoned && isFound
	})
}

// isBlocked reports whether a live session other than actor holds a range that conflicts with target.
func (table *table) isBlocked(actor *holder, target lockrange.Range) bool {
	request := &metapb.LockWaiter{Session: uint64(actor.session), Request: &metapb.LockRequest{Range: target.Encode()}}
	return slices.ContainsFunc(table.holders, func(holder *holder) bool { return holder.blocks(request) })
}

func (table *table) claim(actor *holder, target lockrange.Range) {
	if !table.isBlocked(actor, target) {
		table.grantRange(actor, target)
	}
}

func (table *table) grantRange(grantee *holder, target lockrange.Range) {
	grantee.ranges.Raise(target)
	grantee.isChanged = true
	// An abandoned range that a reader has overlapped can still be reclaimed as a shared one.
	ceiling := lockrange.Range{Start: target.Start, End: target.End, Mode: lockrange.Exclusive - target.Mode}
	for _, holder := range table.holders {
		if holder.isAbandoned {
			holder.ranges.Lower(ceiling)
		}
	}
}

// refuseWaiter returns the refusal, to which the caller may add its reason. Without one, the table is full.
func (table *table) refuseWaiter(waiter *metapb.LockWaiter) *metapb.LockRefusal {
	requester := table.ensureHolder(volume.SessionID(waiter.GetSession()))
	refusal := &metapb.LockRefusal{Session: waiter.GetSession(), RequestId: waiter.GetRequest().GetId()}
	requester.isChanged, requester.refusals = true, append(requester.refusals, refusal)
	return refusal
}

// refuseNonblocking ignores a refusal unless actor still blocks the request.
func (table *table) refuseNonblocking(actor *holder, refusal *metapb.LockRefusal) {
	index := slices.IndexFunc(table.waiters, func(waiter *metapb.LockWaiter) bool {
		return waiter.GetSession() == refusal.GetSession() && waiter.GetRequest().GetId() == refusal.GetRequestId()
	})
	if index >= 0 && table.waiters[index].GetRequest().GetIsNonblocking() && actor.blocks(table.waiters[index]) {
		actor.isOverdue = actor.isOverdue || actor.isReadOnly && refusal.GetIsConflictOverdue() && table.isBlockedOnlyByReadOnly(table.waiters[index])
		table.refuseWaiter(table.waiters[index]).Conflict = refusal.GetConflict()
		table.waiters = slices.Delete(table.waiters, index, index+1)
	}
}

// replaceRequests keeps the waiters in order of position. lastPosition is that of a request without one, or 0 before cluster version 5.
func (table *table) replaceRequests(session volume.SessionID, region volume.Region, requests []*metapb.LockRequest, lastPosition uint64) {
	unqueued := make(map[uint64]*metapb.LockRequest, len(requests))
	for _, request := range requests {
		unqueued[request.GetId()] = request
	}
	table.waiters = slices.DeleteFunc(table.waiters, func(waiter *metapb.LockWaiter) bool {
		if waiter.GetSession() != uint64(session) {
			return false
		}
		id := waiter.GetRequest().GetId()
		waiter.Request = unqueued[id]
		delete(unqueued, id)
		return waiter.Request == nil
	})
	for _, request := range requests {
		if unqueued[request.GetId()] != request {
			continue
		}
		position := min(cmp.Or(request.GetPosition(), lastPosition), lastPosition)
		waiter := &metapb.LockWaiter{Session: uint64(session), Request: request, Region: uint32(region), Position: position}
		if len(table.waiters) < posix.MaxLockWaiterCount {
			index := sort.Search(len(table.waiters), func(index int) bool { return table.waiters[index].GetPosition() > position })
			table.waiters = slices.Insert(table.waiters, index, waiter)
		} else {
			table.refuseWaiter(waiter)
		}
	}
}

// grantWaiters grants, in order of arrival, each request that conflicts with no
// holder and, unless it may overtake, with no earlier request of another session.
// actor is the session whose operation or purge applies.
func (table *table) grantWaiters(ctx Context, actor volume.SessionID) {
	hasVersion3 := ctx.Version >= volume.ClusterVersion3
	isTest := func(waiter *metapb.LockWaiter) bool { return hasVersion3 && waiter.GetRequest().GetIsTest() }
	// unconfirmed is the part of remaining that waits only for an operation of its session.
	var remaining, unconfirmed []*metapb.LockWaiter
	for _, waiter := range table.waiters {
		if slices.ContainsFunc(table.holders, func(holder *holder) bool { return holder.blocks(waiter) }) {
			remaining = append(remaining, waiter)
			continue
		}
		grantee, target := table.ensureHolder(volume.SessionID(waiter.GetSession())), getWaiterRange(waiter)
		isBehind := func(earlier *metapb.LockWaiter) bool {
			return earlier.GetSession() != waiter.GetSession() && !isTest(earlier) && getWaiterRange(earlier).ConflictsWith(target)
		}
		// A first lock must wait for its own session's conflicting range, like an earlier request that this range blocks.
		sharesBlocker := func(earlier *metapb.LockWaiter) bool {
			_, hasConflict := grantee.ranges.FindConflict(target)
			return hasConflict && waiter.GetRequest().GetIsFirstLock() && isBehind(earlier) && grantee.blocks(earlier)
		}
		// Read-only sessions could take turns to keep a writer out. The wait behind it is bounded, because they are evicted otherwise.
		isStarved := func(earlier *metapb.LockWaiter) bool {
			return isBehind(earlier) && table.isBlockedOnlyByReadOnly(earlier)
		}
		switch {
		case isTest(waiter):
			table.refuseWaiter(waiter).IsFree = true
		case grantee.ranges.Covers(target):
			grantee.isChanged = true
		case hasVersion3 && waiter.GetRequest().GetConfirmsTakeover() && grantee.session != actor && table.isTakeover(target):
			// The fault that ended the holder's session may have cut off the waiter too.
			remaining, unconfirmed = append(remaining, waiter), append(unconfirmed, waiter)
		case ctx.Version.HasLockPositions() && (slices.ContainsFunc(unconfirmed, isBehind) || slices.ContainsFunc(remaining, sharesBlocker)),
			grantee.isReadOnly && len(grantee.ranges) == 0 && slices.ContainsFunc(remaining, isStarved),
			!waiter.GetRequest().GetMayOvertake() && slices.ContainsFunc(remaining, isBehind):
			remaining = append(remaining, waiter)
		case table.countRanges() >= posix.MaxLockRangeCount:
			table.refuseWaiter(waiter)
		default:
			if table.id.kind == metapb.LockKind_LOCK_KIND_RECORD && len(table.holders) == 1 {
				// No other session uses the file, so the grantee's next ranges need no round trip.
				target = lockrange.WholeFile(target.Mode)
			}
			table.grantRange(grantee, target)
			isAdvisory := table.id.kind != metapb.LockKind_LOCK_KIND_MAPPING
			if isAdvisory && ctx.Version.ReclaimsUnclaimedLocks() && !slices.Contains(table.grantedModes, target.Mode) {
				table.grantedModes = append(table.grantedModes, target.Mode)
			}
			if ctx.OnGrant != nil && isAdvisory {
				ctx.OnGrant(table.id.inode, volume.Region(waiter.GetRegion()), target.Mode)
			}
		}
	}
	table.waiters = remaining
}

// markBlockersChanged marks the holders that block a request of session.
func (table *table) markBlockersChanged(session volume.SessionID) {
	for _, waiter := range table.waiters {
		if waiter.GetSession() == uint64(session) {
			for _, holder := range table.holders {
				holder.isChanged = holder.isChanged || holder.blocks(waiter)
			}
		}
	}
}

func (table *table) buildView(viewer *holder, version uint64) *metapb.LockView {
	view := &metapb.LockView{Version: version, Held: lockrange.EncodeAll(viewer.ranges), Refusals: viewer.refusals}
	isListed := make(map[lockrange.Range]bool)
	for _, waiter := range table.waiters {
		if waiter.GetSession() == uint64(viewer.session) {
			view.WaitingRequestIds = append(view.WaitingRequestIds, waiter.GetRequest().GetId())
		} else if target := getWaiterRange(waiter); viewer.blocks(waiter) && (waiter.GetRequest().GetIsNonblocking() || !isListed[target]) {
			isListed[target] = true
			view.Contenders = append(view.Contenders, waiter)
		}
	}
	return view
}

func (table *table) notifyChanged(version uint64, actor volume.SessionID, notify Notify) {
	for _, holder := range table.holders {
		if holder.isChanged && holder.session != actor {
			notify(holder.session, &metapb.LockEvent{Inode: uint64(table.id.inode), Kind: table.id.kind, View: table.buildView(holder, version)})
		}
	}
}
