package posix

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// MaxEntryStepCount bounds the entry steps of one transaction.
const MaxEntryStepCount = 2

// LinkChange is what the entry steps of a transaction do to one inode.
type LinkChange struct {
	Inode volume.InodeID
	// From loses an entry for the inode and To gains one. Either may be 0.
	From, To volume.InodeID
	// FileType is set if To is.
	FileType uint32
}

// IsMove reports whether the inode's entry goes to another directory.
func (change LinkChange) IsMove() bool {
	return change.From != 0 && change.To != 0 && change.From != change.To
}

// IsCheckOnly reports whether step leaves its directory entry unchanged.
func IsCheckOnly(step *metapb.EntryStep) bool { return step.GetInode() == step.GetExpectedInode() }

// DeriveLinkChanges returns the effect of steps on inodes, given that each name holds the expected inode.
func DeriveLinkChanges(steps []*metapb.EntryStep) []LinkChange {
	steps = steps[:min(len(steps), MaxEntryStepCount)]
	var changes []LinkChange
	getChange := func(inode uint64) *LinkChange {
		position := slices.IndexFunc(changes, func(change LinkChange) bool { return change.Inode == volume.InodeID(inode) })
		if position < 0 {
			position, changes = len(changes), append(changes, LinkChange{Inode: volume.InodeID(inode)})
		}
		return &changes[position]
	}
	for _, step := range steps {
		if IsCheckOnly(step) {
			continue
		}
		if step.ExpectedInode != 0 {
			getChange(step.ExpectedInode).From = volume.InodeID(step.Directory)
		}
		if step.Inode != 0 {
			change := getChange(step.Inode)
			change.To, change.FileType = volume.InodeID(step.Directory), step.Type
		}
	}
	return changes
}

// GetParticipants returns the shards that must execute transaction, in ascending order.
func GetParticipants(transaction *metapb.Transaction) []volume.ShardID {
	var shards []volume.ShardID
	for _, step := range transaction.Entries {
		shards = append(shards, volume.InodeID(step.Directory).Shard())
	}
	for _, change := range DeriveLinkChanges(transaction.Entries) {
		shards = append(shards, change.Inode.Shard())
	}
	for _, check := range transaction.ParentChecks {
		shards = append(shards, volume.InodeID(check.GetDirectory()).Shard())
	}
	for _, check := range transaction.PathChecks {
		shards = append(shards, volume.InodeID(check.GetDirectory()).Shard())
	}
	if transaction.GuardedInode != 0 {
		shards = append(shards, volume.InodeID(transaction.GuardedInode).Shard())
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
