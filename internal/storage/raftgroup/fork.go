package raftgroup

import "github.com/kivane/kivo/internal/pb/raftgrouppb"

// A rollback that no witness could detect lets two replicas elect a leader that lacks entries of the third.
// Raft never reconciles such logs. The third replica therefore discards its own, as it finds the fork.
// It keeps its ID, because the rolled-back node rejoins just then and cannot help to replace a voter.

// contradictsAppliedLog reports whether an append has, at an index that the replica has applied, a later term than any applied entry.
func (replica *replica) contradictsAppliedLog(wire *raftgrouppb.RaftMessage) bool {
	if wire.Index > replica.dispatchedIndex {
		return false
	}
	term := wire.LogTerm
	if count := min(replica.dispatchedIndex-wire.Index, uint64(len(wire.Entries))); count > 0 {
		term = wire.Entries[count-1].Term
	}
	appliedTerm := replica.getTerm(replica.dispatchedIndex)
	return appliedTerm > 0 && term > appliedTerm
}

// resetReplica stops the replica. maintain then starts it with its term and vote, and without a log or a state.
func (slot *groupSlot) resetReplica() {
	replica := slot.replica
	replica.logger.Error("the leader lacks committed entries, because a disk was rolled back; discarding them", "applied_index", replica.dispatchedIndex)
	slot.shared.output.Counts.ChecksumMismatches++
	slot.stopReplica()
	slot.resetRecord = &raftgrouppb.ReplicaRecord{Replica: replica.id, Term: replica.record.Term, Vote: replica.record.Vote}
}
