package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Requirement is one region's confirmation of one entry.
type Requirement struct {
	Region volume.Region
	Index  uint64
	// BarrierTerm is the entry's term if its leader could predict the changed key, and otherwise 0.
	BarrierTerm uint64
	// IsCumulative also requires the confirmation of every earlier entry.
	IsCumulative bool
}

// IsMetBy reports whether a replica with this progress has confirmed the entry.
func (requirement Requirement) IsMetBy(progress *metapb.Progress) bool {
	return requirement.isMetDespite(progress, progress.GetBlockedIndexes())
}

// IsWriteMetBy reports whether a replica with this progress has no write lease left whose right the entry ended.
func (requirement Requirement) IsWriteMetBy(progress *metapb.Progress) bool {
	blocked := progress.GetWriteBlockedIndexes()
	return (len(blocked) == 0 || blocked[0] != AllIndexes) && requirement.isMetDespite(progress, blocked)
}

func (requirement Requirement) isMetDespite(progress *metapb.Progress, blockedIndexes []uint64) bool {
	hasBarrier := requirement.BarrierTerm != 0 && progress.GetBarrierTerm() == requirement.BarrierTerm &&
		progress.GetBarrierIndex() >= requirement.Index
	if progress.GetAppliedIndex() < requirement.Index && !hasBarrier {
		return false
	}
	position, isBlocked := slices.BinarySearch(blockedIndexes, requirement.Index)
	return !isBlocked && (position == 0 || !requirement.IsCumulative)
}

// Condition is the set of confirmations that an answer waits for.
type Condition []Requirement

// Add includes requirement in the condition.
func (condition *Condition) Add(requirement Requirement) {
	if !slices.Contains(*condition, requirement) {
		*condition = append(*condition, requirement)
	}
}

// AddCumulative includes the confirmation, by every region, of all entries up to index.
func (condition *Condition) AddCumulative(index uint64) {
	for region := range volume.AllRegions.All() {
		condition.Add(Requirement{Region: region, Index: index, IsCumulative: true})
	}
}

// Tracker remembers the changes that are not released yet.
type Tracker struct {
	// changes keeps only the last change of a key for each region. That suffices because
	// a region does not confirm a change while an earlier recall of the key is outstanding.
	changes map[volume.Key][volume.RegionCount]Requirement
	// inherited keeps every requirement that a key takes from changes of other keys, since none implies another.
	inherited map[volume.Key]Condition
	// unknown represents the changes before the restored index, whose keys this replica never saw.
	unknown Condition
}

// NewTracker returns a tracker for a replica that restored its state at restoredIndex.
func NewTracker(restoredIndex uint64) *Tracker {
	tracker := &Tracker{changes: map[volume.Key][volume.RegionCount]Requirement{}, inherited: map[volume.Key]Condition{}}
	tracker.unknown.AddCumulative(restoredIndex)
	return tracker
}

// Record notes that the entry at index changed key while holders held it.
func (tracker *Tracker) Record(key volume.Key, holders volume.RegionSet, index, barrierTerm uint64) {
	if holders == 0 {
		return
	}
	requirements := tracker.changes[key]
	for region := range holders.All() {
		requirements[region] = Requirement{Region: region, Index: index, BarrierTerm: barrierTerm}
	}
	tracker.changes[key] = requirements
}

// RecordIndirect is Record for a key that represents others, and is not recalled itself.
func (tracker *Tracker) RecordIndirect(key volume.Key, holders volume.RegionSet, index, barrierTerm uint64) {
	for region := range holders.All() {
		tracker.inherited[key] = append(tracker.inherited[key], Requirement{Region: region, Index: index, BarrierTerm: barrierTerm})
	}
}

// Inherit makes key depend on condition. An inode that moves needs this, because
// it no longer depends on the subtrees that it left, whose holders may still cache it.
func (tracker *Tracker) Inherit(key volume.Key, condition Condition) {
	for _, requirement := range condition {
		if inherited := tracker.inherited[key]; !requirement.IsCumulative {
			inherited.Add(requirement)
			tracker.inherited[key] = inherited
		}
	}
}

// Collect adds to condition the confirmations that release the changes of key.
func (tracker *Tracker) Collect(key volume.Key, condition *Condition) {
	for _, requirement := range tracker.unknown {
		condition.Add(requirement)
	}
	*condition = append(*condition, tracker.inherited[key]...)
	for _, requirement := range tracker.changes[key] {
		if requirement.Index != 0 {
			condition.Add(requirement)
		}
	}
}

// Prune forgets the requirements that are met.
func (tracker *Tracker) Prune(isMet func(Requirement) bool) {
	tracker.unknown = slices.DeleteFunc(tracker.unknown, isMet)
	for key, condition := range tracker.inherited {
		if tracker.inherited[key] = slices.DeleteFunc(condition, isMet); len(tracker.inherited[key]) == 0 {
			delete(tracker.inherited, key)
		}
	}
	isPending := func(requirement Requirement) bool { return requirement.Index != 0 && !isMet(requirement) }
	for key, requirements := range tracker.changes {
		if !slices.ContainsFunc(requirements[:], isPending) {
			delete(tracker.changes, key)
		}
	}
}
