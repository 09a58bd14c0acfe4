package shardstate

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// maxIdleEvictionCount bounds the idle write rights that one entry returns to their owners.
const maxIdleEvictionCount = 256

// Transfer is an inode or a subtree whose write right regions have lost. They confirm it once
// the write leases that relied on the right have ended. Until then no other region grants one.
type Transfer struct {
	Key     volume.Key
	Regions volume.RegionSet
	// PreviousChain is set if the inode has moved. It still depends on the transfers of its previous ancestors.
	PreviousChain Chain
}

// GetWriteRight returns the right to grant write leases on the file that chain starts with.
func (state *State) GetWriteRight(chain Chain) lease.WriteRight {
	if right, isStored := state.writeRights.Get(chain[0]); isStored {
		return right
	}
	return lease.NewExclusiveRight(state.GetOwner(chain))
}

// GetNameRight returns the right to add names to the directory that chain starts with. In a shared subtree every region has it.
func (state *State) GetNameRight(chain Chain) lease.WriteRight {
	if state.IsShared(chain) {
		return lease.WriteRight{Mode: lease.ModeAppend, Regions: volume.AllRegions}
	}
	return state.GetWriteRight(chain)
}

func (apply *application) extendWriteRight(inode volume.InodeID, region volume.Region, mode metapb.WriteMode) {
	chain, isFound := apply.GetChain(apply.store, inode)
	if !isFound {
		return
	}
	previous := apply.GetWriteRight(chain)
	next := previous.Extend(region, mode)
	if next == lease.NewExclusiveRight(apply.GetOwner(chain)) {
		apply.writeRights.Remove(apply.store, inode)
	} else {
		apply.writeRights.Set(apply.store, inode, next, apply.index, apply.getTimestamp())
	}
	apply.addTransfer(volume.InodeKey(inode), previous.GetLosers(next))
}

// takeIdleRight counts the entry as its region's confirmation. A region that neither owns nor locks the file also releases its right.
func (apply *application) takeIdleRight(inode volume.InodeID, isLocked bool) {
	if _, isFile := namespace.GetLockScope(apply.store, inode); !isFile {
		return
	}
	for index := range apply.Transfers {
		apply.Transfers[index].Regions = apply.Transfers[index].Regions.Without(apply.origin)
	}
	if right, isStored := apply.writeRights.Get(inode); isStored && !isLocked && right == lease.NewExclusiveRight(apply.origin) {
		apply.writeRights.Set(apply.store, inode, lease.WriteRight{}, apply.index, apply.getTimestamp())
	}
}

func (apply *application) addTransfer(key volume.Key, regions volume.RegionSet) {
	if regions != 0 {
		apply.Transfers = append(apply.Transfers, Transfer{Key: key, Regions: regions})
	}
}

// loseOwnership records that region no longer owns the subtree of root.
func (apply *application) loseOwnership(root volume.InodeID, region volume.Region) {
	apply.addLoss(volume.SubtreeKey(root), volume.RegionSet(0).With(region))
	apply.addTransfer(volume.SubtreeKey(root), volume.RegionSet(0).With(region))
}

// updateWriteRights runs once the namespace is in its new state.
func (apply *application) updateWriteRights() {
	if apply.Version < volume.ClusterVersion2 {
		return
	}
	for _, change := range apply.Changes {
		apply.writeRights.Renew(apply.store, change.Key.Inode, apply.origin, apply.index, apply.getTimestamp())
		if kind := change.Key.Kind; (kind == volume.KindInode || kind == volume.KindSubtree) && len(change.Chain) > 0 && !apply.isFileWrite() {
			apply.followMove(change)
		}
	}
	// The creator has a write lease on its file already, and often goes on to change the file by its path.
	if apply.isFileWrite() && len(apply.Created) > 0 && apply.Created[0].Mode&syscall.S_IFMT == syscall.S_IFREG {
		inode := volume.InodeID(apply.Created[0].Inode)
		if chain, _ := apply.GetChain(apply.store, inode); apply.GetOwner(chain) != apply.origin {
			apply.writeRights.Set(apply.store, inode, lease.NewExclusiveRight(apply.origin), apply.index, apply.getTimestamp())
		}
	}
	if apply.entry.GetRenew() != nil {
		apply.evictWriteRights()
	}
}

// followMove adds a transfer if the inode of change has got another parent.
func (apply *application) followMove(change Change) {
	chain, _ := apply.GetChain(apply.store, change.Key.Inode)
	if chain.GetParent() == change.Chain.GetParent() {
		return
	}
	transfer := Transfer{Key: change.Key, PreviousChain: change.Chain}
	_, isStored := apply.writeRights.Get(change.Key.Inode)
	if owner := apply.GetOwner(change.Chain); owner != apply.GetOwner(chain) && (!isStored || change.Key.Kind == volume.KindSubtree) {
		transfer.Regions = transfer.Regions.With(owner)
	}
	if change.Key.Kind == volume.KindSubtree && apply.Version.HasAcceptedCreates() && apply.IsShared(chain) != apply.IsShared(change.Chain) {
		transfer.Regions = volume.AllRegions
	}
	apply.Transfers = append(apply.Transfers, transfer)
}

func (apply *application) evictWriteRights() {
	apply.writeRights.Evict(apply.store, apply.getTimestamp(), maxIdleEvictionCount, func(inode volume.InodeID, right lease.WriteRight) {
		chain, _ := apply.GetChain(apply.store, inode)
		apply.addTransfer(volume.InodeKey(inode), right.GetLosers(apply.GetWriteRight(chain)))
	})
	slices.SortFunc(apply.Transfers, func(left, right Transfer) int { return cmp.Compare(left.Key.Inode, right.Key.Inode) })
}

func (apply *application) getTimestamp() lease.Timestamp {
	timestamp := lease.Timestamp{Time: apply.getTime()}
	if apply.Version.HasRightClockRegions() {
		timestamp.Region = new(uint32(apply.origin))
	}
	return timestamp
}

func (apply *application) getTime() time.Time { return time.Unix(0, apply.entry.UnixNanoseconds) }
