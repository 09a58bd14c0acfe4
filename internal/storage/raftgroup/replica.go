package raftgroup

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// Flow control limits of one group, in bytes unless named otherwise.
const (
	maxMessageSize = 512 << 10
	// maxInflightSize allows 50 MiB/s per follower at a round trip of 80 ms.
	maxInflightSize         = 4 << 20
	maxInflightMessageCount = 4096
	maxUncommittedSize      = 64 << 20
	maxApplyingSize         = 16 << 20
	// catchUpRate, in bytes per second, and catchUpBurstSize are shared by all groups of a node.
	catchUpRate      = 128 << 20
	catchUpBurstSize = 4 * maxMessageSize
	// catchUpEntryCost is charged on top of each entry's size, because small entries cost CPU time by their count.
	catchUpEntryCost = 1 << 10
)

// replica is the Raft node of one group. It belongs to the event loop.
type replica struct {
	// The log implements most of raft.Storage.
	*raftLog
	host    *Host
	id      uint64
	logger  *slog.Logger
	node    *raft.RawNode
	handle  *groupHandle
	applier *applier
	// isDirty is set when node may have work to hand out.
	isDirty   bool
	isStopped bool

	// record holds the latest term, vote and commit index, which may not be durable yet.
	record *raftgrouppb.ReplicaRecord
	leader uint64
	// submittedIndex is the last index of the log once the pending writes are durable.
	submittedIndex    uint64
	pendingWriteCount int

	// dispatchedIndex is the last index given to the applier, and configuration is the one after it.
	dispatchedIndex uint64
	configuration   *raftgrouppb.Configuration
	// configurationIndex is at least the index of the entry that produced configuration.
	configurationIndex uint64
	// lastChangeIndex is at least the index of every configuration change in the log.
	lastChangeIndex uint64
	// applyResponses tell Raft that dispatched entries are applied. They are
	// stepped when the loop next runs, so that applying never has to wake it.
	applyResponses []*raftpb.Message

	// replicatedIndex is the highest index that every replica has stored.
	replicatedIndex uint64
	// leaderCommitIndex is the commit index in the leader's last heartbeat.
	leaderCommitIndex uint64
	syncNotice        *raftgrouppb.SyncNotice
	election          electionTimer
	// leadership is nil unless the replica is leader.
	leadership *leadership
	// snapshot is set while a snapshot is being installed. Raft gets no input meanwhile.
	snapshot *stagedSnapshot
	// offeredSnapshot is set while Raft decides whether it needs that snapshot.
	offeredSnapshot *stagedSnapshot

	checksums  map[uint64]*raftgrouppb.StateChecksum
	comparison Comparison
}

// newReplica takes a log that contains or ends at the applied index.
func newReplica(host *Host, log *raftLog, record *raftgrouppb.ReplicaRecord, applied *raftgrouppb.AppliedState) *replica {
	record.CommitIndex = max(record.CommitIndex, applied.Index)
	handle := newGroupHandle(host, log.group)
	replica := &replica{
		raftLog: log, host: host, id: record.Replica, logger: host.config.Logger.With("group", log.group.String()),
		handle: handle, applier: newApplier(handle, applied), isDirty: true, record: record,
		submittedIndex: log.lastIndex, dispatchedIndex: applied.Index,
		configuration: applied.Configuration, configurationIndex: applied.Index, lastChangeIndex: log.lastIndex,
		election: newElectionTimer(), checksums: make(map[uint64]*raftgrouppb.StateChecksum),
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: replica.id, Storage: replica, Applied: applied.Index, Logger: raftLogger{replica.logger},
		ElectionTick: int(checkQuorumInterval / tickInterval), HeartbeatTick: int(raftHeartbeatInterval / tickInterval),
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageSize, MaxInflightMsgs: maxInflightMessageCount, MaxInflightBytes: maxInflightSize,
		MaxUncommittedEntriesSize: maxUncommittedSize, MaxCommittedSizePerReady: maxApplyingSize,
	})
	if err != nil {
		panic(err)
	}
	replica.node = node
	return replica
}

// InitialState implements raft.Storage.
func (replica *replica) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	record := replica.record
	return &raftpb.HardState{Term: new(record.Term), Vote: new(record.Vote), Commit: new(record.CommitIndex)},
		toConfState(replica.configuration), nil
}

// Snapshot implements raft.Storage. It returns only metadata: sendSnapshot
// streams the state, at this index or a later one. The log is kept from this
// index, so it must be that of the stored state, which may lag the machine's.
func (replica *replica) Snapshot() (*raftpb.Snapshot, error) {
	stored := replica.store.readAppliedState(replica.group, false)
	if stored.Index < replica.configurationIndex {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return toRaftSnapshot(stored), nil
}

// Entries implements raft.Storage. It paces the applied entries that a leader
// reads for followers that are behind, because reading and encoding them delays
// every group. Raft asks again at the follower's next response.
func (replica *replica) Entries(start, end, maxSize uint64) ([]*raftpb.Entry, error) {
	// Only reads for an append message have this size limit, and only they may come back empty.
	if maxSize != maxMessageSize || start > replica.applier.appliedIndex.Load() {
		return replica.raftLog.Entries(start, end, maxSize)
	}
	limiter := replica.host.catchUpLimiter
	if start > replica.truncatedIndex && limiter.Tokens() <= 0 {
		return nil, nil
	}
	entries, err := replica.raftLog.Entries(start, end, maxSize)
	size := uint64(0)
	for _, entry := range entries {
		size += getEntrySize(entry) + catchUpEntryCost
	}
	limiter.ReserveN(time.Now(), min(int(size), catchUpBurstSize))
	return entries, err
}

func (replica *replica) isVoter(id uint64) bool {
	return slices.Contains(replica.configuration.GetVoters(), id) || slices.Contains(replica.configuration.GetOutgoingVoters(), id)
}

func (replica *replica) isMember(id uint64) bool {
	return replica.isVoter(id) || slices.Contains(replica.configuration.GetLearners(), id)
}

// step ignores Raft's errors: they report a dropped proposal or a message from a removed replica.
func (replica *replica) step(message *raftpb.Message) {
	replica.isDirty = true
	if err := replica.node.Step(message); err != nil && message.GetType() == raftpb.MsgProp {
		replica.host.metrics.droppedProposals.Add(float64(len(message.Entries)))
	}
}

func (replica *replica) receiveMessage(wire *raftgrouppb.RaftMessage) {
	if replica.snapshot != nil {
		return
	}
	messageType := raftpb.MessageType(wire.Type)
	if messageType == raftpb.MsgProp && replica.node.BasicStatus().RaftState != raft.StateLeader {
		// Forwarding it again could reorder it behind its proposer's later proposals.
		return
	}
	if messageType == raftpb.MsgAppResp && wire.Index == 0 && wire.Term <= replica.node.BasicStatus().GetTerm() {
		// This answers a message of an earlier term, to depose its sender. A leader would take it for an empty log.
		return
	}
	if wire.Term >= replica.record.Term {
		replica.election.observeMessage(messageType, wire.From)
		if messageType == raftpb.MsgApp && replica.contradictsAppliedLog(wire) {
			replica.host.resetReplica(replica)
			return
		}
		if messageType == raftpb.MsgHeartbeat {
			if wire.Commit > replica.submittedIndex {
				replica.host.retireReplica(replica, "its log lacks entries that it acknowledged")
				return
			}
			replica.leaderCommitIndex, replica.replicatedIndex = wire.LeaderCommitIndex, wire.ReplicatedIndex
		}
	}
	if replica.leadership != nil {
		replica.observeResponse(wire)
	}
	replica.step(fromWireMessage(wire))
}

// process passes queued proposals to Raft and carries out everything that Raft asks for.
func (replica *replica) process() {
	if replica.snapshot == nil {
		replica.stepProposals()
	}
	if !replica.isDirty {
		return
	}
	replica.acknowledgeApplied()
	for replica.snapshot == nil && (replica.node.HasReady() || replica.commitEarly()) {
		replica.handleReady(replica.node.Ready())
	}
	if replica.leadership != nil {
		replica.leadership.isProbeDue = false
	}
	replica.isDirty = false
}

func (replica *replica) stepProposals() {
	proposals := replica.handle.takeProposals()
	for len(proposals) > 0 {
		message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &replica.id}
		for size := 0; len(proposals) > 0 && size < maxMessageSize; proposals = proposals[1:] {
			message.Entries = append(message.Entries, &raftpb.Entry{Data: proposals[0]})
			size += len(proposals[0]) + entryOverhead
		}
		replica.step(message)
	}
}

func (replica *replica) acknowledgeApplied() {
	appliedIndex := replica.applier.appliedIndex.Load()
	for len(replica.applyResponses) > 0 {
		response := replica.applyResponses[0]
		if response.Entries[len(response.Entries)-1].GetIndex() > appliedIndex {
			return
		}
		replica.step(response)
		replica.applyResponses[0] = nil
		replica.applyResponses = replica.applyResponses[1:]
	}
}

func (replica *replica) handleReady(ready raft.Ready) {
	isRecordChanged := false
	previousTerm := replica.record.Term
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		isRecordChanged = state.GetTerm() != previousTerm || state.GetVote() != replica.record.Vote
		replica.record.Term, replica.record.Vote, replica.record.CommitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		replica.leader = ready.Lead
	}
	if ready.SoftState != nil || replica.record.Term != previousTerm {
		replica.handleLeaderChange()
	}
	if replica.leadership != nil {
		replica.reportAppend(ready.Entries)
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch {
		case message.GetType() == raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		case message.GetTo() == raft.LocalAppendThread:
			// Raft would let the other two votes elect a candidate whose term is not durable.
			// After a crash it could win that term again, and reuse its indexes for other entries.
			message.Responses = append(message.Responses, voteRequests...)
			replica.submitAppend(message, isRecordChanged)
		case message.GetTo() == raft.LocalApplyThread:
			replica.dispatchEntries(message)
		default:
			replica.sendMessage(message)
		}
	}
}

func (replica *replica) handleLeaderChange() {
	replica.endLeadership()
	if replica.leader == replica.id {
		replica.leadership = newLeadership(replica)
		replica.host.metrics.electionWins.Inc()
		replica.logger.Info("became leader", "term", replica.record.Term)
	}
	replica.publishRole()
}

func (replica *replica) publishRole() {
	host := replica.host
	role := Role{
		Term: replica.record.Term, Leader: getReplicaNode(replica.leader), IsLeader: replica.leader == replica.id,
		IsAssigned: clustermap.IsAssigned(GetPlacement(host.clusterMap, replica.group), host.config.Node),
	}
	role.LeaderRegion = host.getReplicaRegion(replica.leader)
	if role != replica.handle.GetRole() {
		replica.handle.publishRole(role)
		replica.applier.tasks.push(applyTask{role: &role})
	}
}

func (replica *replica) reportAppend(entries []*raftpb.Entry) {
	observer := replica.applier.observer.Load()
	if observer == nil || len(entries) == 0 {
		return
	}
	appended := make([]Entry, 0, len(entries))
	for _, entry := range entries {
		if entry.GetTerm() == replica.record.Term {
			appended = append(appended, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: getEntryFrame(entry).data})
		}
	}
	(*observer).OnAppend(appended)
}

func (replica *replica) sendMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		replica.host.startSnapshotSender(replica, message)
		return
	}
	if replica.isRedundantAfterEarlyCommit(message) {
		return
	}
	wire := toWireMessage(replica.group, message)
	if message.GetType() == raftpb.MsgHeartbeat {
		wire.LeaderCommitIndex, wire.ReplicatedIndex = replica.record.CommitIndex, replica.replicatedIndex
	} else if message.GetType() == raftpb.MsgHeartbeatResp {
		wire.AppliedIndex = replica.applier.appliedIndex.Load()
	}
	replica.host.sendRaftMessage(wire)
}

// dispatchEntries gives committed, durable entries to the applier.
// Configuration changes take effect here, because Raft belongs to the event loop.
func (replica *replica) dispatchEntries(message *raftpb.Message) {
	tasks := make([]applyTask, len(message.Entries))
	for offset, entry := range message.Entries {
		tasks[offset].entry = entry
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			tasks[offset].configuration = replica.applyConfigurationChange(entry)
		}
		replica.dispatchedIndex = entry.GetIndex()
	}
	if replica.dispatchedIndex < min(replica.record.CommitIndex, replica.lastIndex) {
		// Raft holds back the remaining committed entries until these are applied.
		replica.applier.onDrained.Store(new(func() { replica.isDirty = true }))
	}
	replica.applier.tasks.push(tasks...)
	replica.applyResponses = append(replica.applyResponses, message.Responses...)
}
