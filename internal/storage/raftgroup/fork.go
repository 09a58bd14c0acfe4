package raftgroup

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A rollback that no witness could detect lets two replicas elect a leader that lacks entries of the third.
// Raft never reconciles such logs. The third replica therefore discards its own, as it finds the fork.
// It keeps its ID, because the rolled-back node rejoins just then and cannot help to replace a voter.

// termJitter is the range of the random part of a skip of terms.
const termJitter = 1 << 10

// skipTermsIfUnwitnessed raises the stored term of a replica that starts without a word from another replica of its group. If the disk
// was rolled back, the two have used the next terms already, and Raft takes entries with the same term and index for equal.
// The wall clock makes the later history prevail, and the jitter keeps the terms apart if the clock is wrong.
func (slot *groupSlot) skipTermsIfUnwitnessed(record *raftgrouppb.ReplicaRecord) {
	isSilent := func(node uint32) bool {
		return volume.NodeID(node) != slot.shared.ID && slot.peers.getPeer(volume.NodeID(node)).answer == nil
	}
	if slices.ContainsFunc(slot.shared.getPlacement(slot.group).Nodes, isSilent) {
		record.Term, record.Vote = max(record.Term+1, uint64(max(slot.shared.now.UnixMilli(), 0)))+slot.shared.Random.Uint64N(termJitter), 0
		// Votes and acknowledgements in that term wait for later writes.
		slot.shared.submitWrite(LogWrite{encode: encodeRecord(getReplicaRecordKey(slot.group), record.CloneVT())})
	}
}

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
