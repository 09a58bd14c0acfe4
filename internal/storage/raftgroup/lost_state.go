package raftgroup

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// A replica that has lost its state, but neither its log nor its vote, has forgotten nothing that Raft relies on. So it keeps
// its ID, votes and appends, and the group keeps its quorum even if two replicas have lost their states. It applies nothing,
// and does not campaign. The leader sends its state without involving Raft, and the replica then restarts on that and its own log.
// If every replica with a state has too short a log to be elected, the rejected candidate sends its state instead.

// stateResendDelay exceeds the age of any heartbeat response that a follower sent before it had the state.
const stateResendDelay = 2 * time.Second

func (replica *replica) isStateLost() bool { return replica.dispatchedIndex < replica.truncatedIndex }

// sendLostState runs on the leader, at each heartbeat response of a follower that needs a state at requiredIndex or later.
func (replica *replica) sendLostState(follower, requiredIndex uint64) {
	if replica.canSendState(replica.leadership.snapshotTransfers[follower], requiredIndex) {
		replica.startTransfer(follower, replica.leadership.term)
	}
}

func (replica *replica) canSendState(last *SnapshotTransfer, requiredIndex uint64) bool {
	isDue := last == nil || !last.finishTime.IsZero() && replica.shared.now.Sub(last.finishTime) >= stateResendDelay
	return isDue && replica.store.ReadAppliedState(replica.group).Index >= requiredIndex
}

// sendStateToVoter runs on a candidate, at each rejection by a voter without a state whose log starts after requiredIndex.
func (replica *replica) sendStateToVoter(voter, requiredIndex, requiredTerm uint64) {
	status := replica.rawNode.BasicStatus()
	if status.Lead != raft.None || replica.election.silence < quorumLossDelay {
		return
	}
	// Only committed entries are truncated. No leader can tell this replica so, and its stored commit index may be older.
	replica.adoptCommitIndex(voter, requiredIndex, requiredTerm)
	if replica.canSendState(replica.candidateTransfers[voter], requiredIndex) {
		replica.candidateTransfers[voter] = replica.submitTransfer(voter, status.GetTerm())
	}
}

// installLostState needs no check of the sender's term, because every state consists of committed entries.
func (replica *replica) installLostState(snapshot *StagedSnapshot) {
	if index := snapshot.Applied.Index; index < replica.truncatedIndex {
		snapshot.onFinished(fmt.Errorf("the snapshot has index %d, expected at least %d", index, replica.truncatedIndex))
		return
	}
	// A restart discards a log that contradicts the state, which only a leader may cause.
	if applied := snapshot.Applied; snapshot.header.From != replica.leader && replica.getTerm(applied.Index) != applied.Term {
		snapshot.onFinished(fmt.Errorf("the snapshot is not the leader's, and the log has no entry with its index %d and term %d", applied.Index, applied.Term))
		return
	}
	replica.snapshot = snapshot
	replica.submitTask(ApplyTask{snapshot: snapshot})
}

// restartWithState stops the replica. maintain loads it again once its log writes are durable.
func (slot *groupSlot) restartWithState() {
	replica, snapshot := slot.replica, slot.replica.snapshot
	replica.logger.Info("installed snapshot", "index", snapshot.Applied.Index)
	replica.snapshot = nil
	slot.stopAndAwaitWrites()
	snapshot.onFinished(nil)
}

func (slot *groupSlot) stopAndAwaitWrites() {
	slot.isLoadDue = true
	slot.stopReplica()
	slot.busyCount++
	slot.shared.submitWrite(LogWrite{onDurable: func() { slot.busyCount-- }})
}

// ReleaseState stops the receiver of header, so that its state can be deleted to make space for that snapshot. It calls onStopped
// once, and if the error is nil, FinishStateRelease must follow. The replica keeps its log and its vote, like any that has lost its state.
//
// Only a state that the group no longer needs is released. The snapshot has a committed entry that this log lacks, so a quorum without
// this replica has stored that entry and all before it, and this replica cannot be elected.
func (node *Node) ReleaseState(now time.Time, header *raftgrouppb.SnapshotHeader, onStopped func(error)) {
	node.shared.now = now
	replica, err := node.findReceiver(header)
	if err != nil {
		onStopped(err)
		return
	}
	applied, slot := header.Applied, replica.slot
	switch {
	case replica.isStateLost():
	case replica.pendingWriteCount > 0:
		onStopped(fmt.Errorf("replica %x of %s is writing its log", header.To, slot.group))
		return
	case applied.Index <= replica.record.CommitIndex || replica.getTerm(applied.Index) == applied.Term:
		// Raft restores no such snapshot, and tells the leader how far the log reaches.
		replica.stepSnapshot(header)
		onStopped(fmt.Errorf("replica %x of %s needs no snapshot with index %d", header.To, slot.group, applied.Index))
		return
	}
	slot.stopAndAwaitWrites()
	slot.onStateReleased = func() { onStopped(nil) }
}

// FinishStateRelease lets the replica that ReleaseState has stopped start again, on what the stores then hold.
func (node *Node) FinishStateRelease(group GroupID) { node.slotsByID[uint32(group)].busyCount-- }
