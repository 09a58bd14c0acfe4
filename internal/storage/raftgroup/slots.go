package raftgroup

import (
	"math"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// groupSlot is the life cycle of one group's replicas on this node. At most one runs at a time.
type groupSlot struct {
	shared *sharedState
	peers  *peerTable
	group  GroupID
	// replica is the running replica, or nil.
	replica *replica
	// joinID is the replica ID under which the node is asking to join, or 0. The
	// replica is created, and an earlier one's log deleted, once a leader addresses it.
	joinID uint64
	// hasData is set while the stores may hold something of the group.
	hasData bool
	// busyCount is the number of unfinished stops and deletions, during which no replica may start.
	busyCount int
	// failure is set after a panic of the state machine. No replica starts until the map moves the group away.
	failure *Failure
	// resetRecord is set between resetReplica and the start of the empty replica.
	resetRecord *raftgrouppb.ReplicaRecord
	// isLoadDue is set between stopAndAwaitWrites and the start of the replica.
	isLoadDue bool
	// onStateReleased is set between ReleaseState and the end of the replica's last work.
	onStateReleased func()
	// comparisonTime, if set, is when to ask for a comparison, unless the running replica has had one.
	comparisonTime time.Time
	// onCompared, if set, receives the next comparison of the group's replicas.
	onCompared func(Comparison)
	// checksumResendTime is set until the checksum entry that onCompared waits for has committed.
	checksumResendTime time.Time
}

func (slot *groupSlot) receiveMessage(message *raftgrouppb.RaftMessage) {
	if message.To != 0 && slot.joinID == message.To {
		slot.startEmptyReplica(&raftgrouppb.ReplicaRecord{Replica: message.To})
	}
	if slot.replica != nil && slot.replica.id == message.To {
		slot.replica.receiveMessage(message)
	}
}

func (slot *groupSlot) startEmptyReplica(record *raftgrouppb.ReplicaRecord) {
	log := &raftLog{store: slot.shared.Store, group: slot.group}
	log.reset(0, 0)
	slot.startReplica(log, record, &raftgrouppb.AppliedState{})
	slot.replica.submitWrite(encodeLogReset(slot.group, record), func() {})
}

func (slot *groupSlot) hasStoredReplica() bool {
	record := &raftgrouppb.ReplicaRecord{}
	return readRecord(slot.shared.Store, getReplicaRecordKey(slot.group), record) && !record.IsStale
}

// load starts the replica that the stores hold, unless it is stale.
func (slot *groupSlot) load() {
	record, applied := &raftgrouppb.ReplicaRecord{}, slot.shared.Store.ReadAppliedState(slot.group)
	hasRecord := readRecord(slot.shared.Store, getReplicaRecordKey(slot.group), record)
	slot.failure, slot.resetRecord, slot.isLoadDue = nil, nil, false
	slot.hasData = hasRecord || applied.Index > 0
	if !hasRecord || record.IsStale || !slot.shared.Environment.HasMachine(slot.group) {
		return
	}
	if applied.Replica != record.Replica {
		applied = &raftgrouppb.AppliedState{}
	}
	log := loadRaftLog(slot.shared.Store, slot.group, record)
	if record.CommitIndex > log.lastIndex {
		slot.shared.Logger.Warn("the log lacks committed entries; rebuilding the replica from its peers",
			"group", slot.group.String(), "commit_index", record.CommitIndex, "last_index", log.lastIndex)
		slot.markStale()
		return
	}
	if applied.Index < log.truncatedIndex {
		slot.shared.Logger.Warn("state and log do not overlap; fetching the state from the leader",
			"group", slot.group.String(), "applied_index", applied.Index, "truncated_index", log.truncatedIndex)
		applied = &raftgrouppb.AppliedState{}
	} else if log.getTerm(applied.Index) != applied.Term {
		// The process stopped between ingesting a snapshot and resetting the log.
		if record.Term < applied.Term {
			record.Term, record.Vote = applied.Term, 0
		}
		record.CommitIndex, record.TruncatedIndex, record.TruncatedTerm = applied.Index, applied.Index, applied.Term
		slot.shared.Store.WriteLog(encodeLogReset(slot.group, record))
		log.reset(applied.Index, applied.Term)
	}
	slot.skipTermsIfUnwitnessed(record)
	slot.startReplica(log, record, applied)
}

func (slot *groupSlot) startReplica(log *raftLog, record *raftgrouppb.ReplicaRecord, applied *raftgrouppb.AppliedState) {
	replica := newReplica(slot, log, record, applied)
	slot.replica, slot.joinID, slot.hasData = replica, 0, true
	replica.publishRole()
	replica.handle.initialRole = replica.handle.GetRole()
	slot.shared.output.StartedReplicas = append(slot.shared.output.StartedReplicas, replica.handle)
}

func (slot *groupSlot) stopReplica() {
	replica := slot.replica
	slot.replica, replica.isStopped = nil, true
	slot.busyCount++
	slot.endComparison(Comparison{})
	replica.endLeadership()
	replica.handle.publishRole(Role{Term: replica.record.Term})
	replica.handle.close()
	slot.shared.output.StoppedReplicas = append(slot.shared.output.StoppedReplicas, replica.handle)
}

// FinishStop reports that the state machine of a stopped replica is closed.
func (node *Node) FinishStop(handle *Handle) {
	replica := handle.replica
	replica.slot.busyCount--
	if replica.snapshot != nil {
		replica.snapshot.onFinished(ErrClosed)
	}
}

// retireReplica stops the replica permanently. If the map still names this node, a new replica joins.
func (slot *groupSlot) retireReplica(reason string) {
	slot.replica.logger.Warn("retiring replica", "reason", reason)
	slot.stopReplica()
	slot.markStale()
}

func (slot *groupSlot) markStale() {
	slot.shared.output.Counts.RetiredReplicas++
	slot.shared.submitWrite(LogWrite{encode: encodeRecord(getReplicaRecordKey(slot.group), &raftgrouppb.ReplicaRecord{IsStale: true})})
}

// deleteGroupData deletes the record first, so that no replica ever finds its state missing.
func (slot *groupSlot) deleteGroupData() {
	slot.busyCount++
	group := slot.group
	slot.shared.submitWrite(LogWrite{
		encode: func(batch LogBatch) {
			batch.DeleteEntries(group, 0, math.MaxUint64)
			batch.Delete(getReplicaRecordKey(group))
		},
		onDurable: func() {
			slot.shared.Store.DeleteState(group)
			slot.hasData = false
			slot.busyCount--
		},
	})
}

// maintain moves the slot towards what the cluster map says.
func (slot *groupSlot) maintain() {
	slot.maintainComparison()
	if slot.replica != nil && slot.replica.snapshot == nil {
		slot.replica.updateDegradation()
	}
	isMember := clustermap.IsMember(slot.shared.getPlacement(slot.group), slot.shared.ID)
	switch replica := slot.replica; {
	case slot.busyCount > 0 || !slot.shared.Environment.HasMachine(slot.group) || slot.failure != nil && isMember:
	case slot.onStateReleased != nil:
		slot.busyCount++
		slot.onStateReleased()
		slot.onStateReleased = nil
	case slot.isLoadDue:
		slot.load()
	case slot.resetRecord != nil:
		// The replica keeps its ID, so load would take its old state for a snapshot that was just installed.
		slot.shared.Store.CreateStates(map[GroupID]*raftgrouppb.AppliedState{slot.group: {}})
		slot.startEmptyReplica(slot.resetRecord)
		slot.resetRecord = nil
	case replica == nil && isMember:
		if slot.joinID == 0 {
			slot.joinID = newReplicaID(slot.shared.ID, slot.shared.Random)
		}
		slot.broadcastMembershipRequest(slot.joinID, 0)
	case replica == nil:
		slot.joinID, slot.failure = 0, nil
		if slot.hasData {
			slot.deleteGroupData()
		}
	case replica.snapshot != nil:
	case replica.dispatchedIndex == 0 && !isMember:
		slot.retireReplica("its move was cancelled")
	case replica.leadership != nil:
		replica.maintainLeadership()
	case replica.dispatchedIndex == 0 || replica.election.silence >= removalQueryDelay:
		slot.broadcastMembershipRequest(replica.id, replica.dispatchedIndex)
	}
}

// broadcastMembershipRequest asks every node, because the leader may be one that the map no longer names.
func (slot *groupSlot) broadcastMembershipRequest(replicaID, appliedIndex uint64) {
	request := &raftgrouppb.MembershipRequest{Group: uint32(slot.group), Replica: replicaID, AppliedIndex: appliedIndex}
	for _, peer := range slot.peers.getOtherNodes() {
		if slot.peers.canExchange(peer) {
			envelope := slot.peers.getEnvelope(&peer.urgent)
			envelope.MembershipRequests = append(envelope.MembershipRequests, request)
		}
	}
}
