package ownership

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// mergeDelay is the idle time after which a record that agrees with its parent is removed.
	mergeDelay = historyLength * BucketDuration
	// followDelay is the idle time after which any unpinned record follows its parent.
	followDelay = 10 * time.Minute
)

// Child is a record together with the one that governs the parent of its inode.
type Child struct {
	Inode          volume.InodeID
	Record, Parent *metapb.OwnershipRecord
	// IsTop means that the parent is in another shard, so the inode keeps a record and copies the parent's.
	IsTop bool
	// IdleTime is how long the subtree is known to have had no writes.
	IdleTime time.Duration
}

// PlanFollow returns the change that makes child follow its parent, or nil if it should stay.
func (traffic *Traffic) PlanFollow(child Child) *metapb.SetRecord {
	if !traffic.shouldFollow(child) {
		return nil
	}
	change := &metapb.SetRecord{Inode: uint64(child.Inode), ExpectedVersion: child.Record.Version}
	if !child.IsTop {
		return change
	}
	if child.Record.AssignedRegion == child.Parent.AssignedRegion && child.Record.IsPinned == child.Parent.IsPinned {
		return nil
	}
	change.Record = NewFollowingRecord(child.Parent)
	return change
}

// NewFollowingRecord returns a record with the assignment of parent.
func NewFollowingRecord(parent *metapb.OwnershipRecord) *metapb.OwnershipRecord {
	record := &metapb.OwnershipRecord{AssignedRegion: parent.AssignedRegion, IsPinned: parent.IsPinned, Reason: metapb.Reason_REASON_PARENT}
	if parent.Reason == metapb.Reason_REASON_SHARED && !parent.IsPinned {
		record.Reason = metapb.Reason_REASON_SHARED
	}
	return record
}

func (traffic *Traffic) shouldFollow(child Child) bool {
	record, parent := child.Record, child.Parent
	recent := traffic.getRecent(traffic.nodes[child.Inode], baseWindow)
	isUsedInAssignedRegion := recent.hasShare(volume.Region(record.AssignedRegion), majorityPercent)
	switch {
	case record.IsPinned:
		// Only an operator's own pin is independent of the parent.
		return record.Reason == metapb.Reason_REASON_PARENT
	case parent.IsPinned || child.IdleTime >= followDelay:
		return true
	case record.AssignedRegion == parent.AssignedRegion:
		return child.IdleTime >= mergeDelay
	case isUsedInAssignedRegion:
		return false
	case parent.Reason == metapb.Reason_REASON_SHARED:
		return record.Reason == metapb.Reason_REASON_CREATED && recent.GetTotal() > 0
	default:
		// The parent has moved since this record was set. Wall clocks only order two guesses here.
		isMoved := parent.Reason != metapb.Reason_REASON_DEFAULT && parent.ChangedUnixNanoseconds > record.ChangedUnixNanoseconds
		return isMoved && (recent.GetTotal() < minWriteCount || recent.hasShare(volume.Region(parent.AssignedRegion), majorityPercent))
	}
}
