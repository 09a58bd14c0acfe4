package raftgroup

import (
	"math"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// groupSlot is the life cycle of one group's replicas on this node. At most one runs at a time.
type groupSlot struct {
	group GroupID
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
	// comparisonTime, if set, is when to ask for a comparison, unless the running replica has had one.
	comparisonTime time.Time
	// onCompared, if set, receives the next comparison of the group's replicas.
	onCompared func(Comparison)
}

func (host *Host) getFactory(group GroupID) Factory {
	if group == ControlGroup {
		return host.controlFactory
	}
	return host.shardFactory
}

func (host *Host) getSlot(group uint32) *groupSlot {
	if group > uint32(ControlGroup) {
		return nil
	}
	return host.slotsByID[GroupID(group)]
}

func (host *Host) getRunningReplica(group uint32) *replica {
	if slot := host.getSlot(group); slot != nil {
		return slot.replica
	}
	return nil
}

func (host *Host) getReplica(group uint32, id uint64) *replica {
	if replica := host.getRunningReplica(group); replica != nil && replica.id == id {
		return replica
	}
	return nil
}

func (host *Host) getOrCreateReplica(group uint32, id uint64) *replica {
	if slot := host.getSlot(group); slot != nil && id != 0 && slot.joinID == id {
		host.startEmptyReplica(slot, &raftgrouppb.ReplicaRecord{Replica: id})
	}
	return host.getReplica(group, id)
}

func (host *Host) startEmptyReplica(slot *groupSlot, record *raftgrouppb.ReplicaRecord) {
	log := &raftLog{store: host.store, group: slot.group}
	log.reset(0, 0)
	host.startReplica(slot, log, record, &raftgrouppb.AppliedState{})
	slot.replica.submitWrite(encodeLogReset(slot.group, record), func() {})
}

// loadSlot starts the replica that the stores hold, unless it is stale.
func (host *Host) loadSlot(slot *groupSlot) {
	record, applied := &raftgrouppb.ReplicaRecord{}, host.store.readAppliedState(slot.group, false)
	hasRecord := host.store.readLogRecord(getReplicaRecordKey(slot.group), record)
	slot.failure, slot.resetRecord = nil, nil
	slot.hasData = hasRecord || applied.Index > 0
	if !hasRecord || record.IsStale || host.getFactory(slot.group) == nil {
		return
	}
	if applied.Replica != record.Replica {
		applied = &raftgrouppb.AppliedState{}
	}
	log := loadRaftLog(host.store, slot.group, record)
	if applied.Index < log.truncatedIndex || record.CommitIndex > log.lastIndex {
		host.config.Logger.Warn("state and log do not overlap; rebuilding the replica from its peers",
			"group", slot.group.String(), "applied_index", applied.Index, "truncated_index", log.truncatedIndex)
		host.markStale(slot)
		return
	}
	if log.getTerm(applied.Index) != applied.Term {
		// The process stopped between ingesting a snapshot and resetting the log.
		if record.Term < applied.Term {
			record.Term, record.Vote = applied.Term, 0
		}
		record.CommitIndex, record.TruncatedIndex, record.TruncatedTerm = applied.Index, applied.Index, applied.Term
		host.store.writeLog(encodeLogReset(slot.group, record))
		log.reset(applied.Index, applied.Term)
	}
	host.startReplica(slot, log, record, applied)
}

func (host *Host) startReplica(slot *groupSlot, log *raftLog, record *raftgrouppb.ReplicaRecord, applied *raftgrouppb.AppliedState) {
	replica := newReplica(host, log, record, applied)
	slot.replica, slot.joinID, slot.hasData = replica, 0, true
	replica.publishRole()
	replica.applier.role = replica.handle.GetRole()
	host.startGoroutine(func() { replica.applier.run(host.getFactory(slot.group)) })
}

func (host *Host) stopReplica(slot *groupSlot) {
	replica := slot.replica
	slot.replica, replica.isStopped = nil, true
	slot.busyCount++
	slot.endComparison(Comparison{})
	replica.endLeadership()
	replica.handle.publishRole(Role{Term: replica.record.Term})
	close(replica.handle.closed)
	host.startGoroutine(func() {
		<-replica.applier.stopped
		host.events.push(func() {
			slot.busyCount--
			if replica.snapshot != nil {
				replica.snapshot.result <- ErrClosed
			}
		})
	})
}

// retireReplica stops replica permanently. If the map still names this node, a new replica joins.
func (host *Host) retireReplica(replica *replica, reason string) {
	replica.logger.Warn("retiring replica", "reason", reason)
	slot := host.slotsByID[replica.group]
	host.stopReplica(slot)
	host.markStale(slot)
}

func (host *Host) markStale(slot *groupSlot) {
	host.metrics.retiredReplicas.Inc()
	group := slot.group
	host.submitWrite(logWrite{encode: func(batch logBatch) {
		batch.setRecord(getReplicaRecordKey(group), &raftgrouppb.ReplicaRecord{IsStale: true})
	}})
}

// deleteGroupData deletes the record first, so that no replica ever finds its state missing.
func (host *Host) deleteGroupData(slot *groupSlot) {
	slot.busyCount++
	group := slot.group
	host.submitWrite(logWrite{
		encode: func(batch logBatch) {
			batch.deleteEntries(group, 0, math.MaxUint64)
			batch.store.check(batch.batch.Delete(getReplicaRecordKey(group), nil))
		},
		onDurable: func() {
			host.store.deleteState(group)
			slot.hasData = false
			slot.busyCount--
		},
	})
}

// maintainSlot moves a slot towards what the cluster map says.
func (host *Host) maintainSlot(slot *groupSlot) {
	slot.requestDueComparison()
	isMember := clustermap.IsMember(GetPlacement(host.clusterMap, slot.group), host.config.Node)
	switch replica := slot.replica; {
	case slot.busyCount > 0 || host.getFactory(slot.group) == nil || slot.failure != nil && isMember:
	case slot.resetRecord != nil:
		host.startEmptyReplica(slot, slot.resetRecord)
		slot.resetRecord = nil
	case replica == nil && isMember:
		if slot.joinID == 0 {
			slot.joinID = newReplicaID(host.config.Node)
		}
		host.broadcastMembershipRequest(slot.group, slot.joinID, 0)
	case replica == nil:
		slot.joinID, slot.failure = 0, nil
		if slot.hasData {
			host.deleteGroupData(slot)
		}
	case replica.snapshot != nil:
	case replica.dispatchedIndex == 0 && !isMember:
		host.retireReplica(replica, "its move was cancelled")
	case replica.leadership != nil:
		replica.maintainLeadership()
	case replica.dispatchedIndex == 0 || replica.election.silence >= removalQueryDelay:
		host.broadcastMembershipRequest(slot.group, replica.id, replica.dispatchedIndex)
	}
}

// broadcastMembershipRequest asks every node, because the leader may be one that the map no longer names.
func (host *Host) broadcastMembershipRequest(group GroupID, replicaID, appliedIndex uint64) {
	request := &raftgrouppb.MembershipRequest{Group: uint32(group), Replica: replicaID, AppliedIndex: appliedIndex}
	for _, peer := range host.getOtherNodes() {
		if host.canExchange(peer) {
			envelope := host.getEnvelope(&peer.urgent)
			envelope.MembershipRequests = append(envelope.MembershipRequests, request)
		}
	}
}

func (host *Host) receiveMembership(sender *peer, envelope *raftgrouppb.Envelope) {
	for _, request := range envelope.MembershipRequests {
		replica := host.getRunningReplica(request.Group)
		if replica == nil || replica.snapshot != nil || getReplicaNode(request.Replica) != sender.id {
			continue
		}
		if notice := replica.receiveMembershipRequest(request); notice != nil {
			reply := host.getEnvelope(&sender.urgent)
			reply.RemovalNotices = append(reply.RemovalNotices, notice)
		}
	}
	for _, notice := range envelope.RemovalNotices {
		if replica := host.getReplica(notice.Group, notice.Replica); replica != nil {
			host.retireReplica(replica, "it was removed from its group")
		}
	}
}
