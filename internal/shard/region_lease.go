package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// leaseResendTimeout is short because renewals are what reveals the loss of other proposals.
	leaseResendTimeout = 500 * time.Millisecond
	// electionGrace is the time that regions get to renew after an election, which may have kept them from it.
	electionGrace = 400 * time.Millisecond
	// maxJoinLag is the most by which a replica may be behind the log when it joins.
	maxJoinLag = time.Second
	// failbackDelay is the time for which a region holds its lease before its subtrees return to it.
	failbackDelay = 5 * time.Second
	// stallThreshold is the age of the last renewal at which clients are told to try another region.
	stallThreshold = 1500 * time.Millisecond
)

// regionLease times this region's lease and watches the others'.
type regionLease struct {
	// end is when the lease runs out: a term after the last applied renewal was first sent. Read it with getEnd.
	end          time.Time
	lastSendTime time.Time
	// healthyTime is the start of the current period without a lapse.
	healthyTime time.Time
	// caughtUpTime is a time such that the replica has applied every entry committed before it.
	caughtUpTime time.Time
	// isProposing means that a lag measurement, join, renewal, failback or release is in flight. There is one at a time.
	isProposing bool
	// renewalTimes holds when this process first saw each region's last renewal.
	renewalTimes  [volume.RegionCount]time.Time
	isExpiring    [volume.RegionCount]bool
	termStartTime time.Time
}

// getEnd returns end, less the time in suspend, during which the other regions' clocks ran.
func (timers *regionLease) getEnd(now time.Time) time.Time {
	return suspend.AdjustDeadline(timers.end, volume.LeaseTerm, now)
}

func (timers *regionLease) restartTimers(now time.Time) {
	for region := range timers.renewalTimes {
		timers.renewalTimes[region] = now
	}
}

// isRenewalDue aligns the renewals of a node's replicas by the wall clock. A step of that clock can only make one early.
func (timers *regionLease) isRenewalDue(now time.Time) bool {
	const interval = volume.LeaseRenewalInterval
	return now.Sub(timers.lastSendTime) >= interval || !now.Truncate(interval).Equal(timers.lastSendTime.Truncate(interval))
}

// holdsGeneration reports whether other regions wait for this replica's confirmations.
func (replica *Replica) holdsGeneration() bool {
	return replica.state.Regions.IsHeldBy(replica.Region, replica.incarnation)
}

// hasLease reports whether no change of a key that this region holds can be acknowledged without it.
func (replica *Replica) hasLease(now time.Time) bool {
	return replica.holdsGeneration() && now.Before(replica.regionLease.getEnd(now))
}

// maintainRegionLease proposes the next step of this region's own lease.
func (replica *Replica) maintainRegionLease(now time.Time) {
	timers, own := &replica.regionLease, replica.state.Regions.Get(replica.Region)
	if !replica.role.IsAssigned && replica.subleases.Count() > 0 {
		// The replica is about to lose its log, so it cannot wait for its subleases to run out.
		replica.subleases.RecallAll(lease.Cause{}, now)
	}
	if timers.isProposing {
		return
	}
	entry, isExtension := &metapb.LogEntry{}, false
	switch {
	case !own.IsActive && replica.isServing() && now.Sub(timers.caughtUpTime) >= maxJoinLag:
		replica.measureLag(now)
		return
	case !own.IsActive && replica.isServing():
		entry.Kind, isExtension = &metapb.LogEntry_Join{Join: &metapb.Join{Generation: own.Generation}}, true
	case !replica.holdsGeneration():
		return
	case !replica.isServing() && replica.subleases.IsQuiescent(now) && replica.writeLeases.IsQuiescent(now):
		// With the lease released, the other regions do not wait for an unused lease to expire.
		timers.end = time.Time{}
		entry = replica.newExpiry(replica.Region)
	case timers.isRenewalDue(now):
		entry.Kind, isExtension = &metapb.LogEntry_Renew{Renew: &metapb.Renew{Progress: replica.getProgress()}}, true
	case replica.isFailbackDue(now):
		entry.Kind = &metapb.LogEntry_Failback{Failback: &metapb.Failback{Generation: own.Generation}}
	default:
		return
	}
	timers.isProposing = true
	if isExtension {
		timers.lastSendTime = now
	}
	replica.propose(entry, &proposal{timeout: leaseResendTimeout, onApplied: func(applied *appliedEntry) {
		timers.isProposing = false
		if isExtension && applied.Disposition == shardstate.Applied {
			if !applied.now.Before(timers.getEnd(applied.now)) {
				timers.healthyTime = applied.now
			}
			timers.end = now.Add(volume.LeaseTerm)
		}
	}}, now)
}

// measureLag sends an empty entry through the log. A replica that joined while it was still catching up
// would hold up the writes of the keys that it leased before, and then expire again.
func (replica *Replica) measureLag(now time.Time) {
	timers := &replica.regionLease
	timers.isProposing = true
	entry := &metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{}}}
	replica.propose(entry, &proposal{timeout: leaseResendTimeout, onApplied: func(applied *appliedEntry) {
		timers.isProposing, timers.caughtUpTime = false, now
		replica.maintainRegionLease(applied.now)
	}}, now)
}

func (replica *Replica) isFailbackDue(now time.Time) bool {
	// In a new shard the first region to join acts for the others, which have not failed.
	isFirstGeneration := replica.state.Regions.Get(replica.Region).Generation == 1
	return replica.state.Regions.GetOwner(replica.Region) != replica.Region && replica.hasLease(now) &&
		(isFirstGeneration || now.Sub(replica.regionLease.healthyTime) >= failbackDelay)
}

// expirePeers proposes the expiry of each generation, other than this replica's, whose lease has run out.
func (replica *Replica) expirePeers(now time.Time) {
	timers := &replica.regionLease
	for region := range replica.state.Regions.GetActive().All() {
		isOverdue := now.Sub(timers.renewalTimes[region]) > volume.LeaseTerm+volume.LeaseMargin
		if !isOverdue || timers.isExpiring[region] || (region == replica.Region && replica.holdsGeneration()) {
			continue
		}
		// An expiry proposed during an election would race with the renewals that the election held up.
		if replica.role.Leader == 0 || replica.role.Term != replica.appliedTerm || now.Sub(timers.termStartTime) < electionGrace {
			continue
		}
		timers.isExpiring[region] = true
		term := replica.role.Term
		replica.propose(replica.newExpiry(region), &proposal{
			timeout:   leaseResendTimeout,
			onApplied: func(*appliedEntry) { timers.isExpiring[region] = false },
			isAbandoned: func() bool {
				timers.isExpiring[region] = replica.role.Term == term
				return !timers.isExpiring[region]
			},
		}, now)
	}
}

func (replica *Replica) newExpiry(region volume.Region) *metapb.LogEntry {
	return &metapb.LogEntry{Kind: &metapb.LogEntry_Expire{Expire: &metapb.Expire{
		Region:           uint32(region),
		LastRenewalIndex: replica.state.Regions.Get(region).LastRenewalIndex,
		Successor:        uint32(replica.GetNearestRegion(region)),
	}}}
}

// observeRegionLease acts on an applied join, renewal or expiry of any region.
func (replica *Replica) observeRegionLease(entry *appliedEntry) {
	if entry.Disposition != shardstate.Applied {
		return
	}
	switch kind := entry.Kind.(type) {
	case *metapb.LogEntry_Join:
		replica.regionLease.renewalTimes[entry.Region] = entry.now
		replica.progress.await(entry.index)
	case *metapb.LogEntry_Renew:
		replica.regionLease.renewalTimes[entry.Region] = entry.now
		replica.mergeProgress(kind.Renew.Progress, entry.now)
	case *metapb.LogEntry_Expire:
		if volume.Region(kind.Expire.Region) == replica.Region {
			replica.regionLease.end = time.Time{}
			replica.subleases.Reset()
			replica.writeLeases.CancelWaiting()
		}
		if entry.Incarnation == replica.incarnation && volume.Region(kind.Expire.Region) != replica.Region {
			replica.Metrics.takeovers.Inc()
			replica.Logger.Warn("region lease expired", "expired_region", kind.Expire.Region, "index", entry.index)
		}
	}
}

// relinquishExcessLeases keeps this region's logged leases near their target count, giving up unused ones first.
func (replica *Replica) relinquishExcessLeases(now time.Time) {
	const batchSize, sampleSize = 512, 4096
	excess := replica.state.Leases.Count(replica.Region) - lease.TargetRegionLeaseCount
	if excess <= 0 || !replica.hasLease(now) {
		return
	}
	var unused, used []*metapb.Key
	sampledCount := 0
	for key := range replica.state.Leases.GetKeys(replica.Region) {
		if key.Kind != volume.KindSubtree && !replica.subleases.IsLeased(key) {
			unused = append(unused, metapb.EncodeKey(key))
		} else if len(used) < min(excess, batchSize) {
			used = append(used, metapb.EncodeKey(key))
		}
		if sampledCount++; len(unused) == batchSize || sampledCount == sampleSize {
			break
		}
	}
	unused = append(unused, used[:min(len(used), max(0, min(excess, batchSize)-len(unused)))]...)
	replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Relinquish{Relinquish: &metapb.Relinquish{Keys: unused}}}, &proposal{}, now)
}
