package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// writeClaim is a request for a write lease that waits for the region to have the right to grant it.
type writeClaim struct {
	*call
	// request lacks what depends on the state: Right, Condition and OnCancel.
	request lease.WriteRequest
	// onUnneeded is called instead of OnGrant if the inode takes no leases: it is absent, or not a regular file.
	onUnneeded func()
	// isOrdered is set once an entry of this claim has applied, so that an absent inode is really absent.
	isOrdered bool
}

func (claim *writeClaim) hasSameKey(other *writeClaim) bool {
	return claim.request.Key == other.request.Key
}

// rightRequest identifies an AcquireWriteRight entry in flight.
type rightRequest struct {
	inode volume.InodeID
	mode  metapb.WriteMode
}

// startWriteLease serves an AcquireWriteLease request.
func (replica *Replica) startWriteLease(current *call, now time.Time) {
	if current.GetAcquireWriteLease().LockKind != nil {
		replica.startLockLease(current, now)
	} else {
		replica.claimWriteLease(current, now)
	}
}

func (replica *Replica) claimWriteLease(current *call, now time.Time) {
	asked := current.GetAcquireWriteLease()
	key, mode := volume.InodeKey(volume.InodeID(asked.Inode)), asked.Mode
	if len(asked.Name) > 0 {
		key, mode = volume.NameKey(key.Inode, string(asked.Name)), lease.ModeExclusive
	}
	respond := func(message *metapb.WriteLease) {
		replica.respond(current, &metapb.Response{WriteLease: message, LeaseEpoch: current.attachment.holder.GetEpoch()})
	}
	replica.attemptClaim(&writeClaim{
		call: current, request: replica.newWriteRequest(current, key, mode, respond),
		onUnneeded: func() { respond(&metapb.WriteLease{}) },
	}, now)
}

// offerNameLease adds the lease for a create to the response of a lookup, if the client expects
// to create the name and nothing has to be waited for. A save then needs no request for it.
func (replica *Replica) offerNameLease(current *call, response *metapb.Response) {
	lookup := current.GetLookup()
	if !lookup.GetIsAbsenceUncached() || len(response.Names) == 0 || response.Names[0].Entry.GetInode() != 0 || !replica.isServing() {
		return
	}
	now, key := replica.now, volume.NameKey(volume.InodeID(lookup.Directory), string(lookup.Name))
	// The name may have been created while the response waited for its release. Its lease would then
	// be transient, but the client keeps an offered lease for the new file until it is recalled.
	if replica.mayHaveName(key) {
		return
	}
	request := replica.newWriteRequest(current, key, lease.ModeExclusive, func(message *metapb.WriteLease) { response.WriteLease = message })
	chain, isFound := replica.state.GetChain(replica.store, key.Inode)
	if isFound && replica.mayGrant(key.Inode, now) && replica.selectRight(&request, chain) && replica.writeLeases.IsGrantable(request) {
		replica.writeLeases.Add(request, replica.appliedIndex, now)
	}
}

// newWriteRequest returns a request for a lease that deliver gives to the client.
func (replica *Replica) newWriteRequest(current *call, key volume.Key, mode metapb.WriteMode, deliver func(*metapb.WriteLease)) lease.WriteRequest {
	attachment, asked := current.attachment, current.GetAcquireWriteLease()
	return lease.WriteRequest{
		Holder: attachment.holder, Key: key, Mode: mode,
		OnGrant: func(granted *lease.WriteLease) {
			// The client uses the lease once even if its last renewal is late, so it gets a term in which to commit.
			now := replica.now
			granted.Holder.Renew(replica.regionLease.getEnd(now), now)
			message := &metapb.WriteLease{Id: granted.ID, Token: granted.Token}
			if key.Kind == volume.KindName {
				message.IsNamePresent = replica.mayHaveName(key)
			}
			isForLock := asked != nil && asked.LockKind != nil
			if isForLock {
				replica.coverLocks(granted, asked, now)
				message.LockEnrollment = granted.LockEnrollment
			}
			// The create of a present name is likely to fail, and a lock that goes to the log takes its lease afterwards.
			if message.IsNamePresent || isForLock && granted.LockEnrollment == 0 {
				message.Id, granted.IsTransient = 0, true
			}
			deliver(message)
		},
		OnRecall: func(recalled *lease.WriteLease) {
			replica.Metrics.writeRecalls.Inc()
			attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_WriteRecall{WriteRecall: &metapb.WriteRecall{Id: recalled.ID}}})
		},
	}
}

// mayHaveName is true while a snapshot is installed, because only the lease of an absent name may pass to a new file.
func (replica *Replica) mayHaveName(name volume.Key) bool {
	if replica.state == nil {
		return true
	}
	entry, _ := namespace.Lookup(replica.store, name.Inode, name.Name)
	return entry.GetInode() != 0
}

// recallConflicts calls propose once other sessions have committed what they buffered for the files and names that the operation
// changes. The operation then needs no lease of its own: a change that is buffered before it returns is concurrent with it.
func (replica *Replica) recallConflicts(current *call, propose func(now time.Time), now time.Time) {
	targets := namespace.ListUnleasedTargets(replica.store, replica.id, current.GetOperation().GetNamespace())
	remainingCount := len(targets)
	if remainingCount == 0 {
		propose(now)
		return
	}
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			propose(replica.now)
		}
	}
	for _, target := range targets {
		onGrant := func(granted *lease.WriteLease) {
			if target.Write != nil {
				target.Write.Fence = &metapb.WriteFence{Token: granted.Token}
			}
			finish()
		}
		request := lease.WriteRequest{Holder: current.attachment.holder, Key: target.Key, IsTransient: true, OnGrant: onGrant}
		replica.attemptClaim(&writeClaim{call: current, request: request, onUnneeded: finish}, now)
	}
}

// attemptClaim queues claim in the table of leases if the region has the right, and otherwise makes it wait for that.
func (replica *Replica) attemptClaim(claim *writeClaim, now time.Time) {
	if claim.attachment.isAbandoned() {
		return
	}
	request, inode := claim.request, claim.request.Key.Inode
	park := func() { replica.rights.parked = append(replica.rights.parked, claim) }
	switch chain, isFound := replica.state.GetChain(replica.store, inode); {
	case !isFound && claim.isOrdered, isFound && request.Key.Kind == volume.KindInode && !replica.isRegularFile(inode):
		claim.onUnneeded()
	case !replica.mayGrant(inode, now):
		park()
	case slices.ContainsFunc(replica.rights.parked, claim.hasSameKey):
		park() // The claims of one key keep their order.
	case !replica.selectRight(&request, chain) || !isFound || len(replica.rights.acquiring[rightRequest{inode, request.Right}]) > 0:
		replica.acquireRight(claim, rightRequest{inode, request.Right}, now)
	default:
		request.OnCancel = park
		replica.writeLeases.Add(request, replica.appliedIndex, now)
	}
}

// mayGrant reports whether other regions wait for this replica before they use the right to inode.
func (replica *Replica) mayGrant(inode volume.InodeID, now time.Time) bool {
	return replica.hasLease(now) && !replica.rights.offered[inode] && !replica.rights.readBarriers[inode].isOutstanding(replica.appliedIndex, replica.appliedTerm)
}

// selectRight sets the right that request needs, and reports whether the region has it. If so, it also sets the condition.
func (replica *Replica) selectRight(request *lease.WriteRequest, chain shardstate.Chain) bool {
	right := replica.getRight(request.Key, chain)
	if request.Right = request.Mode; request.Key.Kind == volume.KindName && !right.Covers(replica.Region, lease.ModeExclusive) {
		request.Right = lease.ModeAppend
	}
	if !right.Covers(replica.Region, request.Right) {
		return false
	}
	replica.rights.tracker.Collect(volume.InodeKey(request.Key.Inode), &request.Condition)
	collectAncestors(replica.rights.tracker, chain, &request.Condition)
	return true
}

// getRight returns the right to lease key. chain is that of key.Inode.
func (replica *Replica) getRight(key volume.Key, chain shardstate.Chain) lease.WriteRight {
	if key.Kind == volume.KindName {
		return replica.state.GetNameRight(chain)
	}
	return replica.state.GetWriteRight(chain)
}

func (replica *Replica) isRegularFile(inode volume.InodeID) bool {
	attributes, _ := namespace.GetAttributes(replica.store, inode)
	return attributes.GetMode()&syscall.S_IFMT == syscall.S_IFREG
}

// acquireRight attempts claim again in the state right after an entry that gives the region the right.
// Claims share that entry, so there is at most one in flight for each request that a client may have open.
func (replica *Replica) acquireRight(claim *writeClaim, request rightRequest, now time.Time) {
	acquiring := replica.rights.acquiring
	if acquiring[request] = append(acquiring[request], claim); len(acquiring[request]) > 1 {
		return
	}
	replica.Metrics.rightAcquisitions.Inc()
	entry := &metapb.LogEntry{Kind: &metapb.LogEntry_AcquireWriteRight{AcquireWriteRight: &metapb.AcquireWriteRight{Inode: uint64(request.inode), Mode: request.mode}}}
	replica.propose(entry, &proposal{onApplied: func(applied *appliedEntry) {
		claims := acquiring[request]
		delete(acquiring, request)
		// The entry may precede the create of an inode that a later claim has seen.
		claims[0].isOrdered = true
		for _, waiting := range claims {
			replica.attemptClaim(waiting, applied.now)
		}
	}}, now)
}

// updateWriteLeases acts on an entry that creates a file, fences sessions or moves rights.
func (replica *Replica) updateWriteLeases(entry *appliedEntry) {
	operation := entry.GetOperation()
	if write := operation.GetNamespace().GetWrite(); write.GetCreate() != nil && entry.Disposition == shardstate.Applied {
		var created volume.InodeID
		if len(entry.Created) > 0 {
			created = volume.InodeID(entry.Created[0].Inode)
		}
		name := volume.NameKey(volume.InodeID(write.Create.Directory), string(write.Create.Name))
		replica.writeLeases.FollowCreate(name, volume.SessionID(operation.Session), write.Fence.GetToken(), created, entry.now)
	}
	if command := entry.GetCommand(); command.GetFence() != nil || command.GetPurge() != nil || operation.GetLock().GetIsWithdrawal() || entry.GetExpire() != nil {
		replica.endObsoleteLeases(entry.now)
	}
	replica.observeLockRequest(entry)
	replica.processTransfers(entry)
}

// advanceWriteLeases continues the requests that waited for the log, the region lease or another region.
func (replica *Replica) advanceWriteLeases(now time.Time) {
	parked := replica.rights.parked
	replica.rights.parked = nil
	for _, claim := range parked {
		replica.attemptClaim(claim, now)
	}
	replica.resumeLockLeases(now)
	replica.writeLeases.GrantConfirmed(now)
	replica.observeUnblockedTransfers()
}

func (replica *Replica) expireWriteLeases(now time.Time) {
	for _, revoked := range replica.writeLeases.Expire(now) {
		replica.Metrics.recallTimeouts.Inc()
		replica.Logger.Warn("client did not return a write lease within its term", "session", revoked.GetSession(), "key", revoked.Key)
	}
}

// ListWriteLeases returns at most limit of the replica's leases on files, and whether there are more.
func (replica *Replica) ListWriteLeases(limit int) (holders []*metapb.WriteLeaseHolder, isTruncated bool) {
	for listed := range replica.writeLeases.All() {
		if listed.IsTransient || listed.Key.Kind != volume.KindInode {
			continue
		}
		if len(holders) == limit {
			return holders, true
		}
		holders = append(holders, &metapb.WriteLeaseHolder{
			Inode: uint64(listed.Key.Inode), Session: uint64(listed.GetSession()), Mode: listed.Mode,
			IsWaiting: !listed.IsGranted, IsRecalled: listed.IsRecalled(), Token: listed.Token,
		})
	}
	return holders, false
}
