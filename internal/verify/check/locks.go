package check

import (
	"github.com/kivane/kivo/internal/verify/history"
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
			if rival := successors[landed.Previous]; rival != nil {
				finding.addViolation([]*operation{writes[landed.Previous], rival, landed, o},
					"two updates of value %v both landed, so one was lost", landed.Previous)
			}
			successors[landed.Previous] = landed
		}
	}
}
