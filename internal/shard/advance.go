package shard

import "time"

// TickInterval is the period of a replica's timers.
const TickInterval = 50 * time.Millisecond

// trigger is a set of the kinds of events that have happened since the last Advance.
// It only lets Advance skip steps: any step is correct at any time, and a tick runs all of them.
type trigger uint8

const (
	// triggerConfirmation means that an entry was appended or applied, or that a client or a region has confirmed one.
	triggerConfirmation trigger = 1 << iota
	// triggerApply means that entries were applied.
	triggerApply
	// triggerRegionLease means that the region lease may have a next step.
	triggerRegionLease
	// triggerWatch means that a poll of a directory watch has arrived.
	triggerWatch
	triggerTick

	allTriggers = triggerConfirmation | triggerApply | triggerRegionLease | triggerWatch | triggerTick
)

// schedule decides which steps the next Advance runs.
type schedule struct {
	pending      trigger
	nextTickTime time.Time
	tickCount    int
}

func (steps *schedule) add(added trigger) { steps.pending |= added }

// take returns the triggers that are due at now, and clears them.
func (steps *schedule) take(now time.Time) (due trigger) {
	due, steps.pending = steps.pending, 0
	if now.Before(steps.nextTickTime) {
		return due
	}
	// The replicas of a node tick together, so their renewals share packets and syncs.
	steps.nextTickTime = now.Add(TickInterval - time.Duration(now.UnixNano())%TickInterval)
	steps.tickCount++
	return allTriggers
}

// GetNextTickTime returns the time at which Advance must be called if no event comes first.
func (replica *Replica) GetNextTickTime() time.Time { return replica.schedule.nextTickTime }

// IsAdvanceDue reports whether the events since the last Advance have left work for it.
func (replica *Replica) IsAdvanceDue() bool { return replica.schedule.pending != 0 }

// Advance does all the work that the preceding events and the time have made possible.
func (replica *Replica) Advance(now time.Time) {
	replica.now = now
	due := replica.schedule.take(now)
	replica.publishLeaseStatus()
	if replica.state == nil {
		return
	}
	if due&triggerTick != 0 {
		replica.progress.observeTick()
		replica.release.waiters.wakeAll()
		replica.expireSubleases(now)
		replica.expireWriteLeases(now)
		replica.yieldDelegations(now)
		replica.requestDueClaims(now)
		replica.proposeLockMarkers(now)
		replica.expirePeers(now)
		replica.updateFailbackDeferral(now)
		replica.detectSlowReplica(now)
		replica.sendProposals(replica.proposals.resendLost(now)...)
	}
	if due&triggerRegionLease != 0 {
		replica.maintainRegionLease(now)
	}
	if due&triggerConfirmation != 0 {
		replica.resumeRecallingOperations(now)
		replica.advanceWriteLeases(now)
		replica.sendDueProgress(now)
		replica.finishReleased()
	}
	if due&triggerTick != 0 {
		replica.window.observePeers(replica.appliedIndex, replica.state.Regions.GetActive().Without(replica.Region), &replica.progress.peers, now)
		replica.maintainRetentions(now)
		replica.resumeThrottledReads(now)
	}
	if due&triggerApply != 0 {
		replica.resumeReads(due&triggerTick != 0, now)
		replica.retryBlockedOperations(due&triggerTick != 0, now)
		replica.admitWaiting(now)
	}
	if due&triggerTick != 0 {
		replica.resumeDeferredLocks(now)
		replica.pruneTables(now)
		replica.uploadConfirmations.observeTick()
		replica.watches.observeTick(now)
	}
	replica.proposeOrderedReads(now)
	replica.proposeDueConfirmations(now)
	replica.watches.runPass(now, replica.answerPolls)
}

// pruneTables runs once per tick, and keeps the replica's memory bounded.
func (replica *Replica) pruneTables(now time.Time) {
	const ticksPerRelinquish, ticksPerPrune, ticksPerRefresh = 2, 10, 100
	tickCount := replica.schedule.tickCount
	replica.release.prune(replica.getLogView())
	replica.pruneRights()
	replica.irrevocableWrites.prune(now)
	replica.readBarriers.prune(replica.appliedIndex, replica.appliedTerm)
	if tickCount%ticksPerPrune == 0 {
		replica.leasePolicy.ObserveStalls(replica.hasUnreleasedNames, now)
		replica.leasePolicy.Prune(now)
		replica.pruneReclaimTimes(now)
		replica.report.prune(now)
		replica.queues.prune(replica.leasePolicy)
		replica.listingHistories.prune(now)
	}
	if tickCount%ticksPerRelinquish == 0 {
		replica.acquirePinnedLeases(now)
		replica.relinquishExcessLeases(now)
	}
	if tickCount%ticksPerRefresh == 0 {
		replica.refreshResidentRanges()
	}
}
