package shard

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

// rightState follows the write rights as they move between regions.
//
// A transfer is confirmed apart from changes of keys. Only grants wait for it, so the commits that a recall starts
// never wait for the recall, and neither do readers. The right to add names waits for no lease; see "The order of waits" in docs/design/write-leases.md.
type rightState struct {
	// tracker holds the transfers that are not confirmed yet.
	tracker *lease.Tracker
	// readBarriers holds, for each inode, the last request for its right that this replica confirmed when it appended it.
	readBarriers map[volume.InodeID]readBarrier
	// offered holds the inodes of the entries in flight that say that their right is idle.
	offered map[volume.InodeID]bool
	// withoutBarrier holds the appended requests that this replica confirms only after they have applied.
	withoutBarrier []readBarrier
	// parked holds the claims that wait for the region lease or a read barrier, and acquiring those that wait for an entry.
	parked    []*writeClaim
	acquiring map[rightRequest][]rightWaiter
	// parkedKeys holds the keys of parked.
	parkedKeys lease.KeyMap[struct{}]
	// reclaimTimes holds the time before which this replica does not make a directory's right exclusive.
	reclaimTimes map[volume.InodeID]time.Time
}

func newRightState() rightState {
	return rightState{
		readBarriers: map[volume.InodeID]readBarrier{}, offered: map[volume.InodeID]bool{},
		acquiring: map[rightRequest][]rightWaiter{}, reclaimTimes: map[volume.InodeID]time.Time{},
	}
}

func (rights *rightState) isAcquiring(inode volume.InodeID) bool {
	return slices.ContainsFunc([]metapb.WriteMode{lease.ModeExclusive, lease.ModeAppend, lease.ModeObserve}, func(mode metapb.WriteMode) bool {
		return len(rights.acquiring[rightRequest{inode, mode}]) > 0
	})
}

// restoreRights recalls every write lease, because the snapshot does not say which rights have moved.
func (replica *Replica) restoreRights(now time.Time) {
	replica.rights.tracker = lease.NewTracker(replica.appliedIndex)
	if !replica.holdsGeneration() {
		// The snapshot may cover the Expire entry. Enrolled clients withdraw only when their epoch ends.
		replica.subleases.Reset()
	}
	// A waiting lease that blocked all entries could wait for a region that waits for it.
	replica.writeLeases.CancelWaiting()
	replica.claims.blockTransfer(volume.SubtreeKey(0), lease.AllIndexes, false)
	replica.endObsoleteLeases(now)
	for granted := range replica.writeLeases.All() {
		replica.writeLeases.Recall(granted, lease.AllIndexes, now)
	}
}

// offerIdleRight lets an entry that returns a lock carry this region's confirmation, so that the next holder need not wait for one.
// Without a predecessor, only the first copy of the entry has an effect.
func (replica *Replica) offerIdleRight(entry *metapb.LogEntry, pending *proposal) {
	operation := entry.GetOperation()
	inode, onApplied := volume.InodeID(operation.GetLock().GetInode()), pending.onApplied
	if len(operation.GetLock().GetDowngrades()) == 0 || operation.Predecessor != 0 || replica.rights.offered[inode] || !replica.hasInode(inode) ||
		replica.rights.isAcquiring(inode) || len(replica.writeLeases.Find(inode)) > 0 || replica.writeLeases.IsBlocking(lease.AllIndexes) {
		return
	}
	entry.IsWriteRightIdle, replica.rights.offered[inode] = true, true
	pending.isAbandoned, pending.onApplied = nil, func(applied *appliedEntry) {
		delete(replica.rights.offered, inode)
		onApplied(applied)
	}
}

// getRequestedRight returns the inode whose right entry may move, and the mode that the losers may keep. The inode is 0 for other entries.
func getRequestedRight(entry *metapb.LogEntry) (volume.InodeID, metapb.WriteMode) {
	if request := entry.GetAcquireWriteRight(); request != nil {
		return volume.InodeID(request.Inode), request.Mode
	}
	return volume.InodeID(entry.GetOperation().GetLock().GetInode()), lease.ModeExclusive
}

// addRightBarrier is the early confirmation of a request for a right, and of a lock operation, whose grants move it.
func (replica *Replica) addRightBarrier(entry appendedEntry, now time.Time) {
	inode, mode := getRequestedRight(entry.LogEntry)
	if inode == 0 {
		return
	}
	locking, isOwn, leases := entry.GetOperation().GetLock(), volume.Region(entry.Region) == replica.Region, replica.writeLeases.Find(inode)
	isHandover := len(locking.GetDowngrades()) > 0 && replica.state != nil && lock.HasWaiters(replica.store, inode, locking.Kind)
	if !isOwn || isHandover {
		replica.progress.await(entry.index)
	}
	// A read barrier would keep this region's claims from using the right that an earlier entry gives it, again and again.
	// A create that has not applied here may still give this region the right to its file.
	// Any other lock operation usually leaves the holder in place, so its lease is not recalled in advance.
	if isOwn && !isHandover || replica.rights.isAcquiring(inode) || !replica.hasInode(inode) || locking != nil && !isHandover && len(leases) > 0 {
		replica.rights.withoutBarrier = append(replica.rights.withoutBarrier, entry.readBarrier)
		return
	}
	replica.rights.readBarriers[inode] = entry.readBarrier
	replica.claims.blockTransfer(volume.InodeKey(inode), entry.index, mode == lease.ModeAppend)
	for _, held := range leases {
		if held.Mode != mode || held.Mode == lease.ModeExclusive {
			replica.writeLeases.Recall(held, entry.index, now)
		}
	}
}

func (replica *Replica) hasInode(inode volume.InodeID) (isFound bool) {
	if replica.state != nil {
		_, isFound = replica.state.GetParent(replica.store, inode)
	}
	return isFound
}

// processTransfers records the confirmations that the entry needs, and recalls the leases that this region can no longer grant.
func (replica *Replica) processTransfers(entry *appliedEntry) {
	tracker := replica.rights.tracker
	for _, transfer := range entry.Transfers {
		if transfer.PreviousChain != nil {
			var inherited lease.Condition
			collectAncestors(tracker, transfer.PreviousChain, &inherited)
			tracker.Inherit(transfer.Key, inherited)
		}
		var barrierTerm uint64
		if requested, _ := getRequestedRight(entry.LogEntry); requested != 0 {
			barrierTerm = entry.term
		}
		tracker.RecordIndirect(transfer.Key, transfer.Regions.Without(replica.Region), entry.index, barrierTerm)
		if !transfer.Regions.Has(replica.Region) {
			continue
		}
		replica.claims.blockTransfer(transfer.Key, entry.index, entry.GetAcquireWriteRight().GetMode() == lease.ModeAppend)
		// Only the rare transfer of a subtree may visit every lease.
		var candidates iter.Seq[*lease.WriteLease]
		if transfer.Key.Kind == volume.KindInode {
			candidates = slices.Values(replica.writeLeases.Find(transfer.Key.Inode))
		} else {
			candidates = replica.writeLeases.All()
		}
		for candidate := range candidates {
			if !replica.isCovered(candidate) {
				replica.writeLeases.Recall(candidate, entry.index, entry.now)
			}
		}
		// No request is likely to wait for the eviction of an idle right.
		if replica.progress.markChanged(); entry.GetRenew() == nil {
			replica.progress.await(entry.index)
		}
	}
}

// isCovered reports whether the region still has the right on which held relies.
func (replica *Replica) isCovered(held *lease.WriteLease) bool {
	chain, isFound := replica.state.GetChain(replica.store, held.Key.Inode)
	return !isFound || replica.state.GetWriteRight(chain).Covers(replica.Region, held.Mode)
}

// isTransferConfirmed reports whether requirement is met for a grant. The queues of leases replace this region's own confirmation.
func (replica *Replica) isTransferConfirmed(requirement lease.Requirement) bool {
	return replica.hasConfirmation(requirement, lease.Requirement.IsWriteMetBy)
}

// isNameTransferConfirmed reports whether requirement is met for an operation that needs the right to add names.
func (replica *Replica) isNameTransferConfirmed(requirement lease.Requirement) bool {
	return replica.hasConfirmation(requirement, lease.Requirement.IsNameMetBy)
}

func (replica *Replica) hasConfirmation(requirement lease.Requirement, isMetBy func(lease.Requirement, *metapb.Progress) bool) bool {
	if replica.state == nil {
		return false
	}
	regionLease, progress := replica.state.Regions.Get(requirement.Region), replica.progress.peers.reports[requirement.Region]
	return requirement.Region == replica.Region || !regionLease.IsActive ||
		progress.GetGeneration() == regionLease.Generation && isMetBy(requirement, progress)
}

// observeUnblockedTransfers makes a report due if this region has just confirmed a transfer.
func (replica *Replica) observeUnblockedTransfers() {
	previousCount := len(replica.rights.withoutBarrier)
	replica.rights.withoutBarrier = slices.DeleteFunc(replica.rights.withoutBarrier, func(entry readBarrier) bool {
		return !entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
	})
	isClaimUnblocked := replica.claims.takeUnblocked()
	if replica.writeLeases.TakeUnblocked() || isClaimUnblocked || len(replica.rights.withoutBarrier) < previousCount {
		replica.progress.await(0)
	}
}

// getWriteBlockedIndexes returns the entries whose transfers this region has not confirmed, and those of them that
// wait only for leases of files. Both are in ascending order.
func (replica *Replica) getWriteBlockedIndexes() (indexes, leaseIndexes []uint64) {
	indexes = slices.Collect(replica.claims.listBlockedIndexes())
	for _, entry := range replica.rights.withoutBarrier {
		indexes = append(indexes, entry.index)
	}
	slices.Sort(indexes)
	leaseIndexes = lease.SubtractIndexes(replica.writeLeases.GetBlockedIndexes(), indexes)
	indexes = append(indexes, leaseIndexes...)
	slices.Sort(indexes)
	return indexes, leaseIndexes
}

func (replica *Replica) pruneRights() {
	replica.rights.tracker.Prune(replica.isTransferApplied)
	maps.DeleteFunc(replica.rights.readBarriers, func(_ volume.InodeID, entry readBarrier) bool {
		return !entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
	})
}
