package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// MayHoldRegionLease reports whether the replica holds a generation, or has an entry in flight that may start one.
func (replica *Replica) MayHoldRegionLease() bool {
	return replica.state != nil && (replica.holdsGeneration() || replica.regionLease.step != stepNone)
}

func (replica *Replica) getService(now time.Time) service {
	switch {
	case replica.isServing():
		return serviceActive
	case replica.subleases.IsQuiescent(now) && replica.writeLeases.IsQuiescent(now):
		return serviceEnded
	default:
		return serviceDraining
	}
}

// maintainRegionLease proposes the next step of this region's own lease.
func (replica *Replica) maintainRegionLease(now time.Time) {
	if !replica.isUsable() && replica.subleases.Count() > 0 {
		// The replica is about to lose its log or delays others, so it cannot wait for its subleases to run out.
		replica.subleases.RecallAll(lease.Cause{}, now)
	}
	replica.regionLease.isFailbackSlow = replica.isFailbackSlow()
	step := replica.regionLease.startStep(replica.state.Regions, replica.getService(now), now)
	if step == stepNone {
		return
	}
	replica.propose(replica.newLeaseEntry(step), &proposal{timeout: leaseResendTimeout, onApplied: func(applied *appliedEntry) {
		replica.regionLease.finishStep(applied.Disposition == shardstate.Applied, applied.now)
		if step == stepMeasureLag {
			replica.schedule.add(triggerRegionLease)
		}
	}}, now)
}

func (replica *Replica) newLeaseEntry(step leaseStep) *metapb.LogEntry {
	generation := replica.state.Regions.Get(replica.Region).Generation
	switch step {
	case stepJoin:
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Join{Join: &metapb.Join{Generation: generation}}}
	case stepRenew:
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Renew{Renew: &metapb.Renew{Progress: replica.getProgress()}}}
	case stepFailback:
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Failback{Failback: &metapb.Failback{Generation: generation}}}
	case stepRelease:
		return replica.newExpiry(replica.Region)
	default:
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{}}}
	}
}

// expirePeers proposes the expiry of each generation, other than this replica's, whose lease has run out.
func (replica *Replica) expirePeers(now time.Time) {
	term := replica.role.Term
	for region := range replica.regionLease.startExpiries(replica.state.Regions, replica.role, replica.appliedTerm, now).All() {
		replica.propose(replica.newExpiry(region), &proposal{
			timeout:   leaseResendTimeout,
			onApplied: func(*appliedEntry) { replica.regionLease.finishExpiry(region) },
			isAbandoned: func() bool {
				if replica.role.Term == term {
					return false
				}
				replica.regionLease.finishExpiry(region)
				return true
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
		replica.regionLease.observeRenewal(volume.Region(entry.Region), entry.precedesStart, entry.now)
		replica.regionLease.joinTimes[entry.Region] = time.Unix(0, entry.UnixNanoseconds)
		replica.progress.await(entry.index)
	case *metapb.LogEntry_Renew:
		replica.regionLease.observeRenewal(volume.Region(entry.Region), entry.precedesStart, entry.now)
		replica.progress.peers.merge(kind.Renew.Progress, entry.now)
	case *metapb.LogEntry_Expire:
		if volume.Region(kind.Expire.Region) == replica.Region {
			replica.regionLease.observeOwnExpiry()
			replica.subleases.Reset()
			replica.writeLeases.CancelWaiting()
		}
		if entry.Incarnation == replica.self.incarnation && volume.Region(kind.Expire.Region) != replica.Region {
			replica.Metrics.takeovers.Inc()
			replica.Logger.Warn("region lease expired", "expired_region", kind.Expire.Region, "index", entry.index)
		}
	}
}

// relinquishExcessLeases keeps this region's logged leases near their target count, giving up unused ones first, and pinned ones never.
func (replica *Replica) relinquishExcessLeases(now time.Time) {
	const batchSize, sampleSize, maxSkippedCount = 512, 4096, 32 << 10
	pinnedCount := replica.getPinnedLeaseCount()
	excess := replica.state.Leases.Count(replica.Region) - pinnedCount - lease.TargetRegionLeaseCount
	if excess <= 0 || !replica.hasLease(now) {
		return
	}
	var unused, used []*metapb.Key
	sampledCount, skippedCount := 0, 0
	for key := range replica.state.Leases.GetKeys(replica.Region) {
		if pinnedCount > 0 && replica.subleases.IsPinned(key) {
			if skippedCount++; skippedCount == maxSkippedCount {
				break
			}
			continue
		}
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
