package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxAcceptanceLag is the time without an applied proposal after which a replica accepts nothing. It proposes a renewal every 250 ms.
	maxAcceptanceLag = 750 * time.Millisecond
	// reclaimDelay is the time after another region's last use of a directory's right at which the owner makes it exclusive again.
	reclaimDelay = 10 * time.Second
)

// tryAcceptance answers the create of name before its proposal, if only a fault can make it fail, and reports whether it has.
// right is that of the name's directory.
func (replica *Replica) tryAcceptance(current *call, name volume.Key, right *nameRight, now time.Time) bool {
	operation, session := current.GetOperation(), current.attachment.connection.GetSession()
	switch {
	case !current.AllowsUncommittedAcceptance || !replica.state.Version.HasAcceptedCreates(),
		!right.isFound || current.isOrdered || operation.Predecessor != 0:
		return false
	case !right.Covers(replica.Region, lease.ModeExclusive):
		replica.reclaimNameRight(current.attachment, right.chain, now)
		return false
	case !replica.isServing() || now.Sub(replica.proposals.progressTime) > maxAcceptanceLag,
		slices.ContainsFunc(right.condition, func(requirement lease.Requirement) bool { return !replica.isTransferApplied(requirement) }),
		replica.claims.isClaimed(name),
		replica.subleases.IsCachedByOthers(name, session), replica.subleases.IsCachedByOthers(volume.ListingKey(name.Inode), session):
		return false
	}
	// The acceptance reveals that the name is absent and that the directory admits the caller.
	pending := waiter{exemption: current.getExemption()}
	replica.release.collectDependencies(name, right.chain, &pending.condition)
	replica.release.tracker.Collect(volume.InodeKey(name.Inode), &pending.condition)
	if !replica.release.isReleased(&pending, replica.getLogView()) {
		return false
	}
	attributes := replica.state.PredictCreate(replica.store, operation, now)
	if attributes == nil || !replica.state.Tenants.HasInodeHeadroom(attributes.Tenant, len(replica.claims.byKey)) {
		return false
	}
	if replica.grantFirstLease(current, now); !current.hasFirstLease {
		return false
	}
	operation.AcceptanceIndex = replica.appliedIndex
	replica.Metrics.acceptedCreates.Inc()
	replica.sendAcceptance(current, operation.AcceptanceIndex, attributes)
	return true
}

func (replica *Replica) sendAcceptance(current *call, index uint64, attributes *metapb.Attributes) {
	acceptance := &metapb.Acceptance{Id: current.Id, Index: index, Attributes: attributes}
	current.attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Acceptance{Acceptance: acceptance}})
}

func (current *call) isAccepted() bool { return current.claim != nil && current.claim.isAccepted }

// isTransferApplied is isTransferConfirmed, once this replica has also applied what the other region proposed under the right.
func (replica *Replica) isTransferApplied(requirement lease.Requirement) bool {
	return replica.isTransferConfirmed(requirement) && (!replica.state.Regions.Get(requirement.Region).IsActive ||
		replica.progress.peers.reports[requirement.Region].GetAppliedIndex() <= replica.appliedIndex)
}

// reclaimNameRight makes the right of an owned directory exclusive again, unless another region has used it within reclaimDelay.
func (replica *Replica) reclaimNameRight(creator *Attachment, chain shardstate.Chain, now time.Time) {
	directory := chain[0]
	if replica.state.IsShared(chain) || replica.state.GetOwner(chain) != replica.Region ||
		now.Before(replica.rights.reclaimTimes[directory]) {
		return
	}
	replica.rights.reclaimTimes[directory] = now.Add(reclaimDelay)
	replica.acquireRight(creator, rightRequest{directory, lease.ModeExclusive}, func(bool, time.Time) {}, now)
}

// observeForeignNames defers the reclaim of the rights that another region's entry acquires, or uses to add a name.
func (replica *Replica) observeForeignNames(entry *appliedEntry) {
	if volume.Region(entry.Region) == replica.Region {
		return
	}
	if request := entry.GetAcquireWriteRight(); request != nil && request.Mode == lease.ModeAppend {
		replica.rights.reclaimTimes[volume.InodeID(request.Inode)] = entry.now.Add(reclaimDelay)
	}
	for _, change := range entry.Changes {
		if change.Key.Kind != volume.KindName || !replica.state.HasStoredRight(change.Key.Inode) {
			continue
		}
		if added, _ := namespace.Lookup(replica.store, change.Key.Inode, change.Key.Name); added.GetInode() != 0 {
			replica.rights.reclaimTimes[change.Key.Inode] = entry.now.Add(reclaimDelay)
		}
	}
}

func (replica *Replica) pruneReclaimTimes(now time.Time) {
	maps.DeleteFunc(replica.rights.reclaimTimes, func(_ volume.InodeID, reclaimTime time.Time) bool { return !now.Before(reclaimTime) })
}
