package check

import (
	"github.com/kivane/kivo/internal/tools/verify/history"
)

var isLockRequest = isKind(history.LockExclusive, history.LockShared)

// checkLockExclusion checks that no lock is granted while a conflicting one is held.
//
// A lock is known to be held from its grant until the start of the last
// operation under it. A fault may take the lock from an impaired mount, so
// there only a write that was saved proves that it was still held.
func checkLockExclusion(finding *Finding, run *history.History) {
	lastUses := make(map[history.Value]*operation)
	for _, o := range run.Operations {
		if o.LockID != history.NoValue && o.IsCompleted() {
			lastUses[o.LockID] = o
		}
	}
	for _, operations := range groupByKey(run.Operations) {
		grants := filterOperations(filterOperations(operations, isLockRequest), (*operation).IsSuccessful)
		for index, holder := range grants {
			use := lastUses[holder.ID]
			if use == nil || use.Kind != history.Write && isImpaired(run.Faults, holder, holder.Start, use.End) {
				continue
			}
			finding.EvidenceCount++
			for otherIndex, other := range grants {
				if otherIndex != index && (holder.Kind == history.LockExclusive || other.Kind == history.LockExclusive) {
					checkGrantOverlap(finding, run.Faults, holder, use, other, lastUses[other.ID])
				}
			}
		}
	}
}

// checkGrantOverlap compares the grant other with a lock that was held from holder until use.
func checkGrantOverlap(finding *Finding, faults []*history.Fault, holder, use, other, otherUse *operation) {
	if other.End <= holder.End || other.End >= use.Start {
		return
	}
	isRequestedDuringHold := other.Start > holder.End
	// On an impaired mount, the reply to an earlier request may be late news of a lock that has since been lost.
	isHeldAtReply := otherUse != nil && otherUse.Start > other.End &&
		(otherUse.Kind == history.Write || !isImpaired(faults, other, other.Start, other.End))
	if isRequestedDuringHold || isHeldAtReply {
		finding.addViolation([]*operation{holder, other, use}, "a lock was granted while a conflicting lock was held")
	}
}

// checkLockedUpdates checks a register that is updated only by read and write
// under a lock. Its writes must form one chain. Two that landed on the same
// predecessor mean a stale read, two holders, or a late write by a fenced client.
func checkLockedUpdates(finding *Finding, operations []*operation) {
	checkOverwrite(finding, operations)
	writes := indexWrites(operations)
	successors := make(map[history.Value]*operation)
	isVisited := make(map[history.Value]bool)
	for _, o := range operations {
		var landed *operation
		if o.Kind == history.Write && o.IsCompleted() {
			landed = o
		} else if o.IsAudit {
			landed = writes[o.Result.GetValue()]
		}
		for ; landed != nil && !isVisited[landed.Value]; landed = writes[landed.Previous] {
			isVisited[landed.Value] = true
			if sibling := successors[landed.Previous]; sibling != nil {
				finding.addViolation([]*operation{writes[landed.Previous], sibling, landed, o},
					"two updates of value %v both landed, so one was lost", landed.Previous)
			}
			successors[landed.Previous] = landed
		}
	}
}

// listLockedReads returns the successful reads under a lock that no fault can have taken away, and the grant of each lock.
func listLockedReads(run *history.History) (reads []*operation, grants map[history.Value]*operation) {
	grants = make(map[history.Value]*operation)
	for _, grant := range filterOperations(run.Operations, isLockRequest) {
		grants[grant.ID] = grant
	}
	return filterOperations(run.Operations, func(o *operation) bool {
		grant := grants[o.LockID]
		return grant != nil && isObservation(o) && o.IsSuccessful() && !isImpaired(run.Faults, o, grant.Start, o.End)
	}), grants
}

// checkLockHandover checks that the next holder of a lock sees a write that the last one had not yet closed or synced.
func checkLockHandover(finding *Finding, run *history.History) {
	type version struct {
		key   string
		value history.Value
	}
	writes, successors := indexWrites(run.Operations), make(map[version]*operation)
	for _, write := range filterOperations(run.Operations, isCompletedKind(history.Write)) {
		successors[version{write.Key, write.Previous}] = write
	}
	reads, grants := listLockedReads(run)
	for _, read := range reads {
		value := read.Result.GetValue()
		if write := writes[value]; write != nil && write.Method == history.MethodUnlock && write.Mount != read.Mount {
			finding.EvidenceCount++
		}
		// The write was saved, so its lock was still held when it started.
		if write := successors[version{read.Key, value}]; write != nil && write.LockID != read.LockID && write.Start < grants[read.LockID].End {
			finding.addViolation([]*operation{write, grants[read.LockID], read}, "the next holder of a lock did not see a write of the previous holder")
		}
	}
}

// checkFencing checks registers whose lock may be in another shard. A write of a holder that has lost
// its lock lands before the next holder reads, or never.
func checkFencing(finding *Finding, run *history.History) {
	for _, operations := range groupByKey(run.Operations) {
		checkLockedUpdates(finding, operations)
	}
	writes, firstReads := indexWrites(run.Operations), make(map[history.Value]*operation)
	reads, _ := listLockedReads(run)
	for _, read := range reads {
		if first := firstReads[read.LockID]; first == nil {
			firstReads[read.LockID] = read
		} else if value := read.Result.GetValue(); value != first.Result.GetValue() {
			finding.addViolation([]*operation{writes[value], first, read}, "a write landed while another client held the lock")
		}
	}
}
