package raftgroup

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// submitAppend queues the write that Raft asked for in message. Its responses
// are delivered once it and all earlier writes of the group are durable.
//
// A new commit index alone is not written, because the leader repeats it after
// a restart. It is written when a configuration change is appended and when it
// commits, so that a restarted replica does not campaign with an older configuration.
func (replica *replica) submitAppend(message *raftpb.Message, isRecordChanged bool) {
	if !raft.IsEmptySnap(message.Snapshot) {
		replica.beginSnapshotInstall(message)
		return
	}
	entries, previousLastIndex := message.Entries, replica.submittedIndex
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			replica.lastChangeIndex, isRecordChanged = entry.GetIndex(), true
		}
		replica.submittedIndex = entry.GetIndex()
	}
	if len(entries) == 0 && !isRecordChanged {
		if replica.pendingWriteCount == 0 {
			replica.deliverResponses(message.Responses)
		} else if len(message.Responses) > 0 {
			replica.submitWrite(nil, func() { replica.deliverResponses(message.Responses) })
		}
		return
	}
	var record *raftgrouppb.ReplicaRecord
	if isRecordChanged {
		record = replica.record.CloneVT()
	}
	group, lastIndex := replica.group, replica.submittedIndex
	replica.submitWrite(func(batch LogBatch) {
		if record != nil {
			setRecord(batch, getReplicaRecordKey(group), record)
		}
		batch.SetEntries(group, entries)
		if lastIndex < previousLastIndex {
			batch.DeleteEntries(group, lastIndex+1, previousLastIndex+1)
		}
	}, func() {
		replica.append(entries)
		replica.durableCommitIndex = max(replica.durableCommitIndex, record.GetCommitIndex())
		replica.sendSyncNotices()
		replica.deliverResponses(message.Responses)
	})
}

func (replica *replica) submitWrite(encode func(LogBatch), onDurable func()) {
	replica.pendingWriteCount++
	replica.shared.submitWrite(LogWrite{encode: encode, onDurable: func() {
		replica.pendingWriteCount--
		if !replica.isStopped {
			replica.isDirty = true
			onDurable()
		}
	}})
}

func (replica *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == replica.id {
			replica.step(response)
		} else {
			replica.sendMessage(response)
		}
	}
}

// encodeLogReset returns the write that empties a group's log and stores record.
func encodeLogReset(group GroupID, record *raftgrouppb.ReplicaRecord) func(LogBatch) {
	record = record.CloneVT()
	return func(batch LogBatch) {
		batch.DeleteEntries(group, 0, math.MaxUint64)
		setRecord(batch, getReplicaRecordKey(group), record)
	}
}
