package shardstate

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/volume"
)

// MaxRecordCount is the number of records in a shard at which only pins add more.
const MaxRecordCount = 256 << 10

// applySetRecord hands off a subtree. The previous owner's loss makes
// everything below wait until that region has stopped serving it.
func (apply *application) applySetRecord(request *metapb.SetRecord) syscall.Errno {
	inode := volume.InodeID(request.Inode)
	var chain Chain
	if inode != ownership.DefaultInode {
		var isFound bool
		if chain, isFound = apply.GetChain(apply.store, inode); !isFound {
			return syscall.ESTALE
		}
	}
	_, previous := apply.Records.Find(chain)
	previousOwner := apply.GetOwner(chain)
	switch {
	case request.Record.GetAssignedRegion() >= volume.RegionCount:
		return syscall.EINVAL
	case previous.Version != request.ExpectedVersion:
		return syscall.EAGAIN
	case request.Record == nil:
		apply.Records.Remove(apply.store, inode)
	case apply.Records.Get(inode) == nil && apply.Records.Len() >= MaxRecordCount && !request.Record.IsPinned:
		return syscall.ENOSPC
	default:
		record := request.Record.CloneVT()
		record.Epoch, record.Version, record.ChangedUnixNanoseconds = previous.Epoch, apply.index, apply.entry.UnixNanoseconds
		if record.AssignedRegion != previous.AssignedRegion {
			record.Epoch++
		}
		apply.Records.Set(apply.store, inode, record)
	}
	if apply.GetOwner(chain) != previousOwner {
		apply.loseOwnership(inode, previousOwner)
	}
	if apply.Version.HasAcceptedCreates() && apply.IsShared(chain) != (previous.Reason == metapb.Reason_REASON_SHARED) {
		apply.addTransfer(volume.SubtreeKey(inode), volume.AllRegions)
	}
	return 0
}

func (apply *application) applyFailback(failback *metapb.Failback) bool {
	previousOwner, isChanged := apply.Regions.Failback(apply.store, apply.origin, failback.Generation)
	if isChanged {
		apply.loseOwnership(ownership.DefaultInode, previousOwner)
	}
	return isChanged
}

// GetClientRegion returns the region of the client whose operation entry carries. After a failover, it is not the proposer's.
func (state *State) GetClientRegion(entry *metapb.LogEntry) volume.Region {
	if entry.ClientRegion != nil && state.Version >= volume.ClusterVersion2 {
		return volume.Region(*entry.ClientRegion)
	}
	return volume.Region(entry.Region)
}

// assignNewDirectory starts a directory in its creator's region, unless its parent is
// shared or pinned. No region holds a new inode, so this needs no confirmation.
// The policy revises the assigned region of a directory whose parent is in another shard.
func (apply *application) assignNewDirectory(directory, parent volume.InodeID) {
	record := &metapb.OwnershipRecord{
		AssignedRegion: uint32(apply.GetClientRegion(apply.entry)), Epoch: 1, Reason: metapb.Reason_REASON_CREATED,
		Version: apply.index, ChangedUnixNanoseconds: apply.entry.UnixNanoseconds,
	}
	if parent.Shard() == apply.shard {
		chain, _ := apply.GetChain(apply.store, parent)
		_, inherited := apply.Records.Find(chain)
		if inherited.AssignedRegion == record.AssignedRegion || inherited.IsPinned || inherited.Reason == metapb.Reason_REASON_SHARED {
			return
		}
	}
	if apply.Records.Len() < MaxRecordCount {
		apply.Records.Set(apply.store, directory, record)
	}
}
