package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// An operation that could make an accepted create fail is proposed only while its region has the right to the directory, and
// after the creates that this replica has accepted. The region confirms the loss of that right only when the proposal has applied.
// So the replica with the exclusive right knows of every such operation that can precede its next proposal in the log.
//
// The operations that can leave an intent on the keys of a create are among them. An accepted create therefore meets no
// intent, a transfer waits only for the log, and a prepare can wait for a right while its transaction holds other intents.

// claimNames precedes each proposal of an operation. If it reports false, it has arranged a later attempt.
func (replica *Replica) claimNames(current *call, now time.Time) bool {
	if current.isAccepted() {
		return true
	}
	if replica.state == nil {
		replica.parkForNameRight(current)
		return false
	}
	keys := namespace.ListCreateConflicts(replica.store, replica.id, current.GetOperation().GetNamespace())
	var right nameRight
	for index, key := range keys {
		if index > 0 && keys[index-1].Inode == key.Inode {
			continue
		}
		if right = replica.getNameRight(key.Inode, now); !replica.requireNameRight(current, &right, now) {
			return false
		}
	}
	if len(keys) == 0 {
		replica.endClaim(current)
		return true
	}
	if current.claim == nil {
		// The claim of an operation on a directory stops further acceptances, which would otherwise starve it.
		current.claim = replica.claims.addClaim(keys, replica.tryAcceptance(current, keys[0], &right, now))
	}
	if !current.isAccepted() && replica.parkBehindConflicts(current, keys) {
		return false
	}
	current.claim.isProposed = true
	return true
}

// nameRight is the state of this region's right to add names to one directory.
type nameRight struct {
	lease.WriteRight
	chain   shardstate.Chain
	isFound bool
	// mayUse is false while other regions would not wait for this one's proposals.
	mayUse bool
	// condition holds the confirmations of the regions that had the right before.
	condition lease.Condition
}

func (replica *Replica) getNameRight(directory volume.InodeID, now time.Time) (right nameRight) {
	right.chain, right.isFound = replica.state.GetChain(replica.store, directory)
	right.WriteRight, right.mayUse = replica.state.GetNameRight(right.chain), replica.mayGrant(directory, now)
	replica.collectTransfers(right.chain, &right.condition)
	return right
}

// requireNameRight reports whether the operation can be proposed under right. If not, it arranges a later attempt.
func (replica *Replica) requireNameRight(current *call, right *nameRight, now time.Time) bool {
	request := rightRequest{right.chain[0], lease.ModeAppend}
	switch {
	case !right.isFound && namespace.IsBlocked(replica.store, volume.InodeKey(request.inode)):
		// The transaction that creates the directory has committed, so its resolution waits for nothing.
		replica.parkForNameRight(current)
	case !right.isFound && current.isOrdered:
		return true
	case !right.mayUse:
		replica.parkForNameRight(current)
	case !right.isFound || !right.Covers(replica.Region, request.mode):
		replica.endClaim(current)
		replica.acquireRight(current.attachment, request, func(isOrdered bool, now time.Time) {
			current.isOrdered = current.isOrdered || isOrdered
			replica.queueOperation(current, now)
		}, now)
	case slices.ContainsFunc(right.condition, func(requirement lease.Requirement) bool { return !replica.isNameTransferConfirmed(requirement) }):
		replica.parkForNameRight(current)
	default:
		return true
	}
	return false
}

// parkForNameRight repeats the admission of the operation after the next confirmation or tick.
func (replica *Replica) parkForNameRight(current *call) {
	replica.endClaim(current)
	replica.claims.dueWaiters = append(replica.claims.dueWaiters, func(now time.Time) { replica.queueOperation(current, now) })
}

// parkBehindConflicts reports whether the operation must first wait for an accepted create that changes one of keys.
func (replica *Replica) parkBehindConflicts(current *call, keys []volume.Key) bool {
	for _, key := range keys {
		if accepted := replica.claims.findAcceptedCreate(key, replica.claims.lastNumber); accepted != nil {
			accepted.waiters = append(accepted.waiters, func(now time.Time) { replica.retryOperation(current, now) })
			return true
		}
	}
	return false
}

// dropIfAbandoned reports whether an operation that is not in the log needs no further proposal, and then ends its claim.
// The client of an accepted create may have left after its open returned.
func (replica *Replica) dropIfAbandoned(current *call) bool {
	if !current.attachment.isAbandoned() || current.isAccepted() {
		return false
	}
	replica.endClaim(current)
	return true
}

// updateClaim follows each apply of the operation.
func (replica *Replica) updateClaim(current *call, disposition shardstate.Disposition) {
	if current.isOrdered = true; disposition != shardstate.Blocked {
		replica.endClaim(current)
	} else if current.claim != nil && !current.claim.isAccepted {
		replica.claims.unblockTransfers(current.claim)
	}
}

func (replica *Replica) endClaim(current *call) {
	if current.claim != nil {
		replica.claims.removeClaim(current.claim)
		current.claim = nil
	}
}

// parkBehindAcceptedCreates reports whether a read must first wait for a create that changes its name or listing,
// and whose claim is at most lastNumber. It then dispatches the read again.
func (replica *Replica) parkBehindAcceptedCreates(current *call, lastNumber uint64) bool {
	var key volume.Key
	if lookup := current.GetLookup(); lookup != nil && replica.claims.byDirectory[volume.InodeID(lookup.Directory)].acceptedCount > 0 {
		key = volume.NameKey(volume.InodeID(lookup.Directory), string(lookup.Name))
	} else if listing := current.GetReadDirectory(); listing != nil && len(listing.AfterName) == 0 {
		key = volume.ListingKey(volume.InodeID(listing.Directory))
	}
	accepted := replica.claims.findAcceptedCreate(key, lastNumber)
	if accepted == nil {
		return false
	}
	accepted.waiters = append(accepted.waiters, func(now time.Time) {
		if !current.attachment.isAbandoned() && !replica.parkBehindAcceptedCreates(current, lastNumber) {
			replica.dispatchCall(current, now)
		}
	})
	return true
}
