package shard

import (
	"slices"

	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/volume"
)

// releaseState holds answers back until the regions that held their keys have confirmed.
type releaseState struct {
	tracker *lease.Tracker
	waiters []*waiter
	// While the recalls of a snapshot at restoredIndex are outstanding, only the entries up to heldIndex are confirmed.
	restoredIndex, heldIndex uint64
}

// waiter is an answer that is computed and not yet released.
type waiter struct {
	condition lease.Condition
	exemption lease.Exemption
	// call is nil if a node asked.
	call   *call
	finish func()
}

func (release *releaseState) restore(confirmedIndex, restoredIndex uint64) {
	release.tracker = lease.NewTracker(restoredIndex)
	release.heldIndex, release.restoredIndex = confirmedIndex, restoredIndex
}

// No name is empty or contains a slash, so these two keys stand for aspects of a directory that only the tracker needs.

// getAllNamesKey returns the key that changes when a region loses the listing that covered every name of directory.
func getAllNamesKey(directory volume.InodeID) volume.Key { return volume.NameKey(directory, "") }

// getAnyNameKey returns the key that changes with each name of directory. Only listings depend
// on it, so a name that is slow to release delays no operation on another name.
func getAnyNameKey(directory volume.InodeID) volume.Key { return volume.NameKey(directory, "/") }

func getLossKey(loss shardstate.Loss) volume.Key {
	if loss.Key.Kind == volume.KindListing {
		return getAllNamesKey(loss.Key.Inode)
	}
	return loss.Key
}

// trackChanges records the confirmations that the entry needs.
func (replica *Replica) trackChanges(entry *appliedEntry) {
	tracker := replica.release.tracker
	for _, loss := range entry.Losses {
		tracker.RecordIndirect(getLossKey(loss), loss.Regions, entry.index, 0)
	}
	for _, change := range entry.Changes {
		var barrierTerm uint64
		if replica.hasBarrierOn(entry, change.Key) {
			barrierTerm = entry.term
		}
		tracker.Record(change.Key, change.Holders, entry.index, barrierTerm)
		switch change.Key.Kind {
		case volume.KindName:
			tracker.RecordIndirect(getAnyNameKey(change.Key.Inode), change.Holders, entry.index, barrierTerm)
		case volume.KindInode, volume.KindSubtree:
			var ancestors lease.Condition
			collectAncestors(tracker, change.Chain, &ancestors)
			tracker.Inherit(change.Key, ancestors)
		default:
		}
	}
}

// collectDependencies adds to condition the unreleased changes that key depends on. chain is that of key.Inode.
func (replica *Replica) collectDependencies(key volume.Key, chain shardstate.Chain, condition *lease.Condition) {
	replica.release.tracker.Collect(key, condition)
	if key.Kind == volume.KindName {
		replica.release.tracker.Collect(getAllNamesKey(key.Inode), condition)
	}
	collectAncestors(replica.release.tracker, chain, condition)
}

func collectAncestors(tracker *lease.Tracker, chain shardstate.Chain, condition *lease.Condition) {
	tracker.Collect(volume.SubtreeKey(ownership.DefaultInode), condition)
	for _, inode := range chain {
		tracker.Collect(volume.SubtreeKey(inode), condition)
	}
}

// getEntryCondition returns the confirmations that release what the entry changed.
func (replica *Replica) getEntryCondition(entry *appliedEntry) lease.Condition {
	var condition lease.Condition
	for _, change := range entry.Changes {
		replica.collectDependencies(change.Key, change.Chain, &condition)
	}
	for _, loss := range entry.Losses {
		replica.release.tracker.Collect(getLossKey(loss), &condition)
	}
	return condition
}

// isMet reports whether requirement is confirmed, for a request with exemption.
func (replica *Replica) isMet(requirement lease.Requirement, exemption lease.Exemption) bool {
	regionLease := replica.state.Regions.Get(requirement.Region)
	switch {
	case !regionLease.IsActive:
		return true
	case requirement.Region == replica.Region:
		return replica.holdsGeneration() && replica.getConfirmedIndex() >= requirement.Index && !replica.subleases.IsBlocking(requirement, exemption)
	default:
		progress := replica.progress.peers[requirement.Region]
		return progress.GetGeneration() == regionLease.Generation && requirement.IsMetBy(progress)
	}
}

// awaitRelease calls finish, under the mutex, once condition is met.
func (replica *Replica) awaitRelease(condition lease.Condition, current *call, finish func()) {
	if pending := (&waiter{condition, current.getExemption(), current, finish}); !replica.tryFinish(pending) {
		replica.release.waiters = append(replica.release.waiters, pending)
	}
}

func (replica *Replica) finishReleased() {
	replica.release.waiters = slices.DeleteFunc(replica.release.waiters, replica.tryFinish)
}

func (replica *Replica) tryFinish(pending *waiter) bool {
	if pending.call != nil && pending.call.attachment.isAbandoned() {
		return true
	}
	// The newest requirements come last and are met last, so a waiter usually costs one check per pass.
	for count := len(pending.condition); count > 0; count-- {
		if !replica.isMet(pending.condition[count-1], pending.exemption) {
			pending.condition = pending.condition[:count]
			return false
		}
	}
	pending.finish()
	return true
}

// getConfirmedIndex returns the index up to which every entry has started its recalls.
func (replica *Replica) getConfirmedIndex() uint64 {
	if replica.subleases.IsBlocking(lease.Requirement{Index: replica.release.restoredIndex}, lease.Exemption{}) {
		return replica.release.heldIndex
	}
	return replica.appliedIndex
}
