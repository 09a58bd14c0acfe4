package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A snapshot is installed in three steps, and a crash after any of them is safe:
//
//  1. The receiver stages it outside the state, where a restart discards it.
//  2. MachineStore.InstallSnapshot replaces the group's state and applied index, atomically and durably.
//  3. The log is reset to that index. groupSlot.load repeats this step if it is missing.
//
// Only then does Raft acknowledge the snapshot.

// SnapshotTransfer is one attempt to send the state of a leader, or of a rejected candidate, to a follower.
type SnapshotTransfer struct {
	// Header belongs to the sender of the state.
	Header *raftgrouppb.SnapshotHeader

	replica  *replica
	follower uint64
	// finishTime is zero until FinishTransfer.
	finishTime time.Time
}

// GetReceiver returns the node of the follower.
func (transfer *SnapshotTransfer) GetReceiver() volume.NodeID {
	return getReplicaNode(transfer.follower)
}

// SetAppliedState completes Header with the applied state of the data to send, or refuses that data.
// It is usually newer than the index that Raft asked for, which is as good.
func (transfer *SnapshotTransfer) SetAppliedState(applied *raftgrouppb.AppliedState) error {
	header := transfer.Header
	if header.Applied = applied; applied.Replica != header.From || applied.Term > header.Term {
		return errors.New("the replica is no longer the leader")
	}
	return nil
}

// startTransfer supersedes any transfer to follower.
func (replica *replica) startTransfer(follower, term uint64) {
	leadership := replica.leadership
	if leadership == nil || leadership.term != term {
		return
	}
	replica.cancelTransfer(follower)
	leadership.snapshotTransfers[follower] = replica.submitTransfer(follower, term)
}

func (replica *replica) submitTransfer(follower, term uint64) *SnapshotTransfer {
	transfer := &SnapshotTransfer{replica: replica, follower: follower, Header: &raftgrouppb.SnapshotHeader{
		Version: wireVersion, Group: uint32(replica.group), From: replica.id, To: follower, Term: term,
	}}
	replica.shared.output.StartedTransfers = append(replica.shared.output.StartedTransfers, transfer)
	return transfer
}

func (replica *replica) cancelTransfer(follower uint64) {
	if transfer := replica.leadership.snapshotTransfers[follower]; transfer != nil {
		replica.shared.output.CancelledTransfers = append(replica.shared.output.CancelledTransfers, transfer)
		delete(replica.leadership.snapshotTransfers, follower)
	}
}

// FinishTransfer reports whether the follower has taken the snapshot. After a failure, Raft starts the next transfer at once.
func (node *Node) FinishTransfer(transfer *SnapshotTransfer, isSent bool) {
	replica, outcome := transfer.replica, raft.SnapshotFailure
	transfer.finishTime = node.shared.now
	if isSent {
		outcome = raft.SnapshotFinish
	}
	// Raft would take the outcome of a superseded transfer for that of the latest.
	if replica.leadership != nil && replica.leadership.snapshotTransfers[transfer.follower] == transfer {
		replica.rawNode.ReportSnapshot(transfer.follower, outcome)
	}
}

// ValidateSnapshotHeader checks the fields that NewStagedSnapshot and the Node rely on.
func ValidateSnapshotHeader(header *raftgrouppb.SnapshotHeader) error {
	if header.GetVersion() != wireVersion || header.Group > uint32(ControlGroup) || header.Applied.GetIndex() == 0 ||
		header.Applied.Term == 0 || header.Applied.Term > header.Term || len(header.Applied.Configuration.GetVoters()) == 0 {
		return fmt.Errorf("invalid snapshot header {%v}, expected version %d", header, wireVersion)
	}
	return nil
}

// StagedSnapshot is a snapshot after step 1.
type StagedSnapshot struct {
	// Applied is the applied state to store, which names the receiving replica.
	Applied *raftgrouppb.AppliedState
	// Data is the staged state, in the form that the MachineStore takes.
	Data any

	header     *raftgrouppb.SnapshotHeader
	onFinished func(error)
	// responses are Raft's acknowledgements of the snapshot.
	responses []*raftpb.Message
}

// NewStagedSnapshot takes a valid header. After OfferSnapshot, the Node calls onFinished once, when data is no longer needed.
func NewStagedSnapshot(header *raftgrouppb.SnapshotHeader, data any, onFinished func(error)) *StagedSnapshot {
	applied := header.Applied.CloneVT()
	applied.Replica = header.To
	return &StagedSnapshot{Applied: applied, Data: data, header: header, onFinished: onFinished}
}

// OfferSnapshot lets Raft decide whether the replica needs snapshot.
func (node *Node) OfferSnapshot(now time.Time, snapshot *StagedSnapshot) {
	node.shared.now = now
	header := snapshot.header
	replica, err := node.findReceiver(header)
	if err != nil {
		snapshot.onFinished(err)
		return
	}
	if replica.isStateLost() {
		replica.installLostState(snapshot)
		return
	}
	replica.offeredSnapshot = snapshot
	replica.stepSnapshot(header)
	replica.offeredSnapshot = nil
	if replica.snapshot == nil {
		snapshot.onFinished(nil)
	}
}

func (replica *replica) stepSnapshot(header *raftgrouppb.SnapshotHeader) {
	replica.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &header.From, To: &header.To, Term: &header.Term, Snapshot: toRaftSnapshot(header.Applied),
	})
	replica.process()
}

// findReceiver returns the replica that header addresses, with no input left to process, if it may take a snapshot from that sender.
func (node *Node) findReceiver(header *raftgrouppb.SnapshotHeader) (*replica, error) {
	replica := node.getReplica(header.Group, header.To)
	sender := node.peers.getPeer(getReplicaNode(header.From))
	if replica == nil || replica.snapshot != nil || !node.peers.canExchange(sender) || sender.isAbandoned() {
		return nil, fmt.Errorf("replica %x of %s is not running", header.To, GroupID(header.Group))
	}
	replica.process()
	return replica, nil
}

// beginSnapshotInstall starts step 2 for the offered snapshot, which Raft has accepted in message.
func (replica *replica) beginSnapshotInstall(message *raftpb.Message) {
	replica.snapshot = replica.offeredSnapshot
	replica.snapshot.responses = message.Responses
	replica.submitTask(ApplyTask{snapshot: replica.snapshot})
}

// resetLogToSnapshot is step 3.
func (replica *replica) resetLogToSnapshot() {
	snapshot := replica.snapshot
	applied := snapshot.Applied
	replica.record.TruncatedIndex, replica.record.TruncatedTerm = applied.Index, applied.Term
	replica.submitWrite(encodeLogReset(replica.group, replica.record), func() {
		replica.reset(applied.Index, applied.Term)
		replica.submittedIndex, replica.dispatchedIndex = applied.Index, applied.Index
		replica.configuration, replica.configurationIndex, replica.lastChangeIndex = applied.Configuration, applied.Index, applied.Index
		replica.snapshot, replica.durableCommitIndex, replica.swapIndex = nil, applied.Index, applied.Index
		replica.election.observeMessage(raftpb.MsgApp, snapshot.header.From)
		replica.deliverResponses(snapshot.responses)
		replica.logger.Info("installed snapshot", "index", applied.Index)
		snapshot.onFinished(nil)
	})
}
