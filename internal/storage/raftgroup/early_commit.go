package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// Early commit. With three voters, the leader and one follower are a quorum. A
// follower that has synced an entry of its current term, and has the leader's
// notice that it synced the entry too, therefore knows what the leader would
// conclude half a round trip later: the entry is committed. Each of the two
// has the entry before it can vote in a later term, so every later leader has it.

// earlyCommitContext marks the heartbeat with which a follower advances its own commit index.
const earlyCommitContext = "early-commit"

// isEarlyCommitQuorum reports whether this replica and other are a quorum for
// every entry in this replica's log that is not yet dispatched.
func (replica *replica) isEarlyCommitQuorum(other uint64) bool {
	configuration := replica.configuration
	return !replica.shared.IsEarlyCommitDisabled && replica.lastChangeIndex <= replica.dispatchedIndex &&
		len(configuration.GetVoters()) == volume.RegionCount && len(configuration.OutgoingVoters) == 0 &&
		other != replica.id && slices.Contains(configuration.Voters, other) && slices.Contains(configuration.Voters, replica.id)
}

// sendSyncNotices runs after each durable append.
func (replica *replica) sendSyncNotices() {
	// An entry of the leader's term in the durable log proves that all of it is this leader's log.
	if replica.leadership == nil || replica.getLastTerm() != replica.leadership.term {
		return
	}
	notice := &raftgrouppb.SyncNotice{Group: uint32(replica.group), Term: replica.leadership.term, Index: replica.lastIndex}
	for _, voter := range replica.configuration.Voters {
		if voter != replica.id {
			replica.peers.sendSyncNotice(getReplicaNode(voter), notice)
		}
	}
}

func (replica *replica) receiveSyncNotice(notice *raftgrouppb.SyncNotice) {
	if notice.Term >= replica.syncNotice.GetTerm() {
		replica.syncNotice, replica.isDirty = notice, true
	}
}

// commitEarly advances the commit index if it can, and reports whether it did.
// Raft must have no Ready pending, so that record and leader are current.
func (replica *replica) commitEarly() bool {
	term := replica.record.Term
	index := min(replica.syncNotice.GetIndex(), replica.lastIndex)
	if index <= replica.record.CommitIndex || replica.syncNotice.Term != term ||
		replica.getTerm(index) != term || !replica.isEarlyCommitQuorum(replica.leader) {
		return false
	}
	replica.stepCommitIndex(replica.leader, term, index)
	return true
}

// stepCommitIndex tells Raft that index is committed, in a heartbeat whose response is not sent.
func (replica *replica) stepCommitIndex(sender, term, index uint64) {
	replica.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &sender, To: &replica.id, Term: &term, Commit: &index, Context: []byte(earlyCommitContext),
	})
}

// isRedundantAfterEarlyCommit reports whether message is the response to a
// follower's own heartbeat, or an append that would only tell a follower a
// commit index that it has derived. Heartbeats repeat the commit index anyway.
func (replica *replica) isRedundantAfterEarlyCommit(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgHeartbeatResp {
		return string(message.Context) == earlyCommitContext
	}
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
		replica.leadership != nil && !replica.leadership.isProbeDue &&
		message.GetCommit() <= replica.lastIndex && replica.isEarlyCommitQuorum(message.GetTo())
}
