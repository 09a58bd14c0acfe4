package shard

import (
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

// maxEndedLockLeaseCount bounds the files for which a replica can give a proof. A session ends with the leases of its last second.
const maxEndedLockLeaseCount = 1 << 16

// unclaimedLocks lets a client reclaim a lock that it held under a write lease, if this replica has outlived its session.
type unclaimedLocks struct {
	// ended holds the files whose last lease with locks was that of a purged session.
	ended *simplelru.LRU[volume.InodeID, endedLockLease]
	// reclaims holds the operations that were proposed with a proof, by file.
	reclaims map[volume.InodeID][]*metapb.Operation
}

type endedLockLease struct {
	session volume.SessionID
	proof   *metapb.UnclaimedLockProof
}

func newUnclaimedLocks() unclaimedLocks {
	ended, _ := simplelru.NewLRU[volume.InodeID, endedLockLease](maxEndedLockLeaseCount, nil) // It fails only for a size below 1.
	return unclaimedLocks{ended: ended, reclaims: map[volume.InodeID][]*metapb.Operation{}}
}

func (replica *Replica) recordGrantedLockLease(granted *lease.WriteLease) {
	replica.locks.unclaimed.ended.Remove(granted.Key.Inode)
	if replica.state.Version.ReclaimsUnclaimedLocks() {
		granted.LockProof = &metapb.UnclaimedLockProof{
			Region: uint32(replica.Region), Generation: replica.state.Regions.Get(replica.Region).Generation, Version: lock.GetVersion(replica.store),
		}
	}
}

// recordEndedLockLease follows the end of the enrollment of granted.
func (replica *Replica) recordEndedLockLease(granted *lease.WriteLease) {
	if granted.LockEnrollment != 0 && granted.LockProof != nil && replica.state.IsFenced(granted.GetSession()) {
		replica.locks.unclaimed.ended.Add(granted.Key.Inode, endedLockLease{granted.GetSession(), granted.LockProof})
	}
}

// proveUnclaimedLock adds a proof to entry, which this replica is about to propose, if it has one for its operation.
func (replica *Replica) proveUnclaimedLock(entry *metapb.LogEntry) {
	operation, unclaimed := entry.GetOperation(), replica.locks.unclaimed
	file, session := volume.InodeID(operation.GetLock().GetInode()), volume.SessionID(operation.GetLock().GetUnclaimedSession())
	if session == 0 {
		return
	}
	if ended, _ := unclaimed.ended.Peek(file); ended.session == session {
		entry.UnclaimedLockProof, unclaimed.reclaims[file] = ended.proof, append(unclaimed.reclaims[file], operation)
	}
}

// isReclaiming reports whether an entry with a proof for file can still apply.
func (replica *Replica) isReclaiming(file volume.InodeID) bool {
	return slices.ContainsFunc(replica.locks.unclaimed.reclaims[file], func(operation *metapb.Operation) bool {
		return replica.state.MayApply(volume.SessionID(operation.Session), operation.Sequence)
	})
}

func (replica *Replica) pruneReclaims() {
	maps.DeleteFunc(replica.locks.unclaimed.reclaims, func(file volume.InodeID, _ []*metapb.Operation) bool { return !replica.isReclaiming(file) })
}
