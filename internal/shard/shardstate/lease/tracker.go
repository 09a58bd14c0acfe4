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
	return requirement.isTransferMetDespite(progress, progress.GetWriteBlockedIndexes())
}

// IsNameMetBy reports whether a replica with this progress has no proposal left that relies on a right to add names which the entry ended.
// It ignores the leases of files, because the return of one may wait for an operation that needs such a right.
func (requirement Requirement) IsNameMetBy(progress *metapb.Progress) bool {
	return requirement.isTransferMetDespite(progress, SubtractIndexes(progress.GetWriteBlockedIndexes(), progress.GetLeaseBlockedIndexes()))
}

// SubtractIndexes returns the elements of indexes that are not in excluded, which must be in ascending order.
func SubtractIndexes(indexes, excluded []uint64) (remaining []uint64) {
	for _, index := range indexes {
		if _, isExcluded := slices.BinarySearch(excluded, index); !isExcluded {
			remaining = append(remaining, index)
		}
	}
	return remaining
}

func (requirement Requirement) isTransferMetDespite(progress *metapb.Progress, blocked []uint64) bool {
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
	// Every answer looks up the subtrees above its keys, which rarely have changes, so subtrees has those keys apart.
	keys, subtrees KeyMap[keyChanges]
	// unknown represents the changes before the restored index, whose keys this replica never saw.
	unknown Condition
}

// keyChanges holds the requirements of one key.
type keyChanges struct {
	// last keeps only the last change of the key for each region. That suffices because
	// a region does not confirm a change while an earlier recall of the key is outstanding.
	last [volume.RegionCount]Requirement
	// inherited keeps every requirement that the key takes from changes of other keys, since none implies another.
	inherited Condition
}

func (tracker *Tracker) selectMap(key volume.Key) *KeyMap[keyChanges] {
	if key.Kind == volume.KindSubtree {
		return &tracker.subtrees
	}
	return &tracker.keys
}

// NewTracker returns a tracker for a replica that restored its state at restoredIndex.
func NewTracker(restoredIndex uint64) *Tracker {
	tracker := &Tracker{}
	tracker.unknown.AddCumulative(restoredIndex)
	return tracker
}

// Record notes that the entry at index changed key while holders held it.
func (tracker *Tracker) Record(key volume.Key, holders volume.RegionSet, index, barrierTerm uint64) {
	if holders == 0 {
		return
	}
	changes := tracker.selectMap(key).FindOrAdd(key)
	for region := range holders.All() {
		changes.last[region] = Requirement{Region: region, Index: index, BarrierTerm: barrierTerm}
	}
}

// RecordIndirect is Record for a key that represents others, and is not recalled itself.
func (tracker *Tracker) RecordIndirect(key volume.Key, holders volume.RegionSet, index, barrierTerm uint64) {
	for region := range holders.All() {
		changes := tracker.selectMap(key).FindOrAdd(key)
		changes.inherited = append(changes.inherited, Requirement{Region: region, Index: index, BarrierTerm: barrierTerm})
	}
}

// Inherit makes key depend on condition. An inode that moves needs this, because
// it no longer depends on the subtrees that it left, whose holders may still cache it.
func (tracker *Tracker) Inherit(key volume.Key, condition Condition) {
	for _, requirement := range condition {
		if !requirement.IsCumulative {
			tracker.selectMap(key).FindOrAdd(key).inherited.Add(requirement)
		}
	}
}

// Collect adds to condition the confirmations that release the changes of key.
func (tracker *Tracker) Collect(key volume.Key, condition *Condition) {
	for _, requirement := range tracker.unknown {
		condition.Add(requirement)
	}
	changes := tracker.selectMap(key).Find(key)
	if changes == nil {
		return
	}
	*condition = append(*condition, changes.inherited...)
	for _, requirement := range &changes.last {
		if requirement.Index != 0 {
			condition.Add(requirement)
		}
	}
}

// CollectAll returns the confirmations that release every recorded change.
func (tracker *Tracker) CollectAll() Condition {
	condition := slices.Clone(tracker.unknown)
	for _, keys := range []*KeyMap[keyChanges]{&tracker.keys, &tracker.subtrees} {
		for key := range keys.Keys() {
			changes := keys.Find(key)
			condition = append(append(condition, changes.inherited...), changes.last[:]...)
		}
	}
	return slices.DeleteFunc(condition, func(requirement Requirement) bool { return requirement.Index == 0 })
}

// Prune forgets the requirements that are met.
func (tracker *Tracker) Prune(isMet func(Requirement) bool) {
	tracker.unknown = slices.DeleteFunc(tracker.unknown, isMet)
	isPending := func(requirement Requirement) bool { return requirement.Index != 0 && !isMet(requirement) }
	isReleased := func(changes *keyChanges) bool {
		changes.inherited = slices.DeleteFunc(changes.inherited, isMet)
		if slices.ContainsFunc(changes.last[:], isPending) {
			return false
		}
		clear(changes.last[:])
		return len(changes.inherited) == 0
	}
	tracker.keys.DeleteFunc(isReleased)
	tracker.subtrees.DeleteFunc(isReleased)
}
