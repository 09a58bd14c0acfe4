package lock

import (
	"encoding/binary"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A lock under a write lease excludes all others until the purge of its session, but leaves no abandoned holder.
// Its client can reclaim it if none of the three sources of locks can have granted a conflicting one since:
//
//   - The log. It stores the version of each table's last grant.
//   - The generation that granted the lease. Either it had expired at the purge, or its replica vouches for the file. Both give an UnclaimedLockProof.
//   - Another generation. Its grants are unknown, so any delegation of the file or its directory to it counts as one.

const (
	// maxProofCount bounds the stored proofs of a shard. Only the sessions of a failed replica add one each.
	maxProofCount = 1 << 16
	// delegationEndsBitCount is the size of the hash under which directories share a DelegationEnds. That record must outlast the
	// directory, because a file that has moved out keeps its scope. A collision can only refuse a reclaim.
	delegationEndsBitCount = 20
)

func encodeLastGrantKey(id tableID, mode lockrange.Mode) []byte {
	return append(appendTableID([]byte{lastGrantPrefix}, id), byte(mode))
}

func encodeDelegationEndsKey(directory volume.InodeID) []byte {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return encodeNumberKey(delegationEndsPrefix, uint64(directory)*fibonacciMultiplier>>(64-delegationEndsBitCount))
}

// recordEnd precedes the yield, replacement or removal of the record of scope, if there is one.
func (delegations *Delegations) recordEnd(store kv.Writer, scope volume.InodeID) {
	ending := delegations.byScope[scope]
	if ending == nil || ending.IsFile || ending.IsYielded || !delegations.getVersion().ReclaimsUnclaimedLocks() {
		return
	}
	key, ends := encodeDelegationEndsKey(scope), &metapb.DelegationEnds{}
	kv.GetMessage(store, key, ends)
	if ends.Region != ending.Region || ends.Generation != ending.Generation {
		ends.Region, ends.Generation, ends.OtherVersion = ending.Region, ending.Generation, ends.Version
	}
	ends.Version = incrementCounter(store, versionKey)
	kv.SetMessage(store, key, ends)
}

func (delegations *Delegations) recordFileDelegation(store kv.Writer, file volume.InodeID) {
	if delegations.getVersion().ReclaimsUnclaimedLocks() {
		version := incrementCounter(store, versionKey)
		for _, kind := range []metapb.LockKind{metapb.LockKind_LOCK_KIND_FLOCK, metapb.LockKind_LOCK_KIND_RECORD} {
			writeNumber(store, encodeLastGrantKey(tableID{file, kind}, lockrange.Exclusive), version)
		}
	}
}

// Abandon is Withdraw for a session that is fenced in every shard. It precedes PurgeSession.
func (delegations *Delegations) Abandon(store kv.Writer, session volume.SessionID) {
	enrollment := delegations.enrollments[session]
	if enrollment != nil && !delegations.isActive(volume.Region(enrollment.Region), enrollment.Generation) && delegations.getVersion().ReclaimsUnclaimedLocks() {
		slotKey := encodeNumberKey(proofSlotPrefix, incrementCounter(store, proofCountKey)%maxProofCount)
		if oldest, isFound := store.Get(slotKey); isFound {
			store.Delete(encodeNumberKey(proofPrefix, binary.BigEndian.Uint64(oldest)))
		}
		writeNumber(store, slotKey, uint64(session))
		proof := &metapb.UnclaimedLockProof{Region: enrollment.Region, Generation: enrollment.Generation, Version: GetVersion(store)}
		kv.SetMessage(store, encodeNumberKey(proofPrefix, uint64(session)), proof)
	}
	delegations.Withdraw(store, session)
}

// GetUnclaimedMode returns the strongest mode in which the unclaimed session of operation still excludes all others from a file of directory.
// proof is that of the entry, and may be nil.
func (delegations *Delegations) GetUnclaimedMode(store kv.Reader, operation *metapb.LockOperation, directory volume.InodeID, proof *metapb.UnclaimedLockProof) lockrange.Mode {
	if proof == nil {
		proof = &metapb.UnclaimedLockProof{}
		if !kv.GetMessage(store, encodeNumberKey(proofPrefix, operation.GetUnclaimedSession()), proof) {
			return lockrange.None
		}
	}
	id := tableID{volume.InodeID(operation.GetInode()), operation.GetKind()}
	isGrantedSince := func(mode lockrange.Mode) bool { return readNumber(store, encodeLastGrantKey(id, mode)) > proof.Version }
	switch {
	case id.kind == metapb.LockKind_LOCK_KIND_MAPPING || isGrantedSince(lockrange.Exclusive) || delegations.hadOtherDelegate(store, id.inode, directory, proof):
		return lockrange.None
	case isGrantedSince(lockrange.Shared):
		return lockrange.Shared
	default:
		return lockrange.Exclusive
	}
}

// hadOtherDelegate reports whether a generation other than that of proof may have governed file since, apart from a new delegation of the file itself.
func (delegations *Delegations) hadOtherDelegate(store kv.Reader, file, directory volume.InodeID, proof *metapb.UnclaimedLockProof) bool {
	isOther := func(region uint32, generation uint64) bool {
		return region != proof.Region || generation != proof.Generation
	}
	scope := delegations.SelectScope(file, directory)
	if current := delegations.byScope[scope]; current != nil && !current.IsYielded && isOther(current.Region, current.Generation) {
		return true
	}
	if scope == file {
		return false
	}
	ends := &metapb.DelegationEnds{}
	kv.GetMessage(store, encodeDelegationEndsKey(directory), ends)
	return ends.OtherVersion > proof.Version || ends.Version > proof.Version && isOther(ends.Region, ends.Generation)
}
