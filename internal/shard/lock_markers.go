package shard

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

// Invariant: the age of locks adds log entries at no more than a fixed rate per replica, because a backlog makes every lock old.
//
// A client reports a lock that it has held for 250 ms. The replica logs markers for all such leases in one entry per tick, which
// keeps them reclaimable. It recalls them for their age, which gets the locks claimed and listed, only at that fixed rate.
// Neither affects mutual exclusion, and a lease that anything waits for is recalled and claimed at once.
const (
	// claimsPerSecond and maxClaimBurstCount bound the claims by age.
	claimsPerSecond, maxClaimBurstCount = 10, 100
	// Locks that are older than longLockAge, which no request's latency explains, get longLockClaimsPerTick more.
	longLockAge, longLockClaimsPerTick = 30 * time.Second, 10
	// maxMarkerChangeCount bounds one entry.
	maxMarkerChangeCount = 4096
)

// heldLockTable holds the leases whose locks a replica has yet to get claimed.
type heldLockTable struct {
	// reported is in order of the reports. A lease leaves it when it has ended and no change of its marker is due.
	reported     []heldLock
	claimLimiter *rate.Limiter
	isProposing  bool
}

type heldLock struct {
	*lease.WriteLease
	reportTime time.Time
	hasMarker  bool
}

// ReportHeldLocks takes the IDs of the client's leases under which a lock has been held for 250 ms.
func (replica *Replica) ReportHeldLocks(attachment *Attachment, ids []uint64, now time.Time) {
	for _, id := range ids {
		if granted := replica.writeLeases.GetGranted(attachment.holder, id); granted != nil && granted.LockEnrollment != 0 && !granted.IsLockHeld {
			granted.IsLockHeld = true
			replica.locks.held.reported = append(replica.locks.held.reported, heldLock{WriteLease: granted, reportTime: now})
		}
	}
}

// requestDueClaims runs once per tick.
func (replica *Replica) requestDueClaims(now time.Time) {
	held := &replica.locks.held
	longLockCount := 0
	for _, reported := range held.reported {
		if reported.HasEnded || reported.IsRecalled() {
			continue
		}
		if now.Sub(reported.reportTime) >= longLockAge && longLockCount < longLockClaimsPerTick {
			longLockCount++
		} else if !held.claimLimiter.AllowN(now, 1) {
			return
		}
		replica.writeLeases.RecallLease(reported.WriteLease, now)
	}
}

// proposeLockMarkers runs once per tick, and has at most one entry in flight.
//
// Only the return of a lease shows that its locks are released or claimed. After any other end, such as the region's expiry, its marker stays.
func (replica *Replica) proposeLockMarkers(now time.Time) {
	held := &replica.locks.held
	if held.isProposing {
		return
	}
	var changes []*metapb.LockMarkerChange
	remaining := held.reported[:0]
	for _, reported := range held.reported {
		if reported.hasMarker == reported.IsReturned && len(changes) < maxMarkerChangeCount {
			marker := &metapb.LockMarker{Session: uint64(reported.GetSession()), Token: reported.Token}
			changes = append(changes, &metapb.LockMarkerChange{Inode: uint64(reported.Key.Inode), Kind: reported.LockKind, Marker: marker, IsRemoval: reported.IsReturned})
			reported.hasMarker = !reported.IsReturned
		}
		if reported.hasMarker == reported.IsReturned || !reported.HasEnded {
			remaining = append(remaining, reported)
		}
	}
	clear(held.reported[len(remaining):])
	if held.reported, held.isProposing = remaining, len(changes) > 0; held.isProposing {
		entry := &metapb.LogEntry{Kind: &metapb.LogEntry_UpdateLockMarkers{UpdateLockMarkers: &metapb.UpdateLockMarkers{Changes: changes}}}
		replica.propose(entry, &proposal{work: len(changes) / keysPerWork, onApplied: func(*appliedEntry) { held.isProposing = false }}, now)
	}
}

// proveAbandonedMarker lets entry, which this replica is about to propose, replace the abandoned marker of its lock's file.
// No replica grants a lease with those locks while the marker exists, so the proof holds however late the entry applies.
func (replica *Replica) proveAbandonedMarker(entry *metapb.LogEntry) {
	operation := entry.GetOperation().GetLock()
	if !lock.IsDelegable(operation) || replica.state == nil {
		return
	}
	file := volume.InodeID(operation.Inode)
	_, session := lock.GetSummary(replica.store, file, operation.Kind)
	if session == 0 || !replica.state.IsLockSessionPurged(session) {
		return
	}
	if scope, isFound := replica.findLockScope(file); isFound && replica.isOwnScope(scope) && !replica.hasLockLease(file, operation.Kind) {
		entry.AbandonedMarkerSession = uint64(session)
	}
}

// hasLockLease reports whether a lease of this replica covers the locks of kind on file.
func (replica *Replica) hasLockLease(file volume.InodeID, kind metapb.LockKind) bool {
	return slices.ContainsFunc(replica.writeLeases.Find(file), func(granted *lease.WriteLease) bool {
		return granted.LockEnrollment != 0 && granted.LockKind == kind
	})
}
