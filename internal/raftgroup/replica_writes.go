package raftgroup

import (
	"context"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// submitAppend queues the write that Raft asked for in message. Its responses
// are delivered once it and all earlier writes of the group are durable.
//
// A new commit index alone is not written, because the leader repeats it after
// a restart. It is written with a configuration change, so that a restarted
// replica cannot campaign with a configuration that is two changes old.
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
	replica.submitWrite(func(batch logBatch) {
		if record != nil {
			batch.setRecord(getReplicaRecordKey(group), record)
		}
		batch.setEntries(group, entries)
		if lastIndex < previousLastIndex {
			batch.deleteEntries(group, lastIndex+1, previousLastIndex+1)
		}
	}, func() {
		replica.append(entries)
		replica.sendSyncNotices()
		replica.deliverResponses(message.Responses)
	})
}

func (replica *replica) submitWrite(encode func(logBatch), onDurable func()) {
	replica.pendingWriteCount++
	replica.host.submitWrite(logWrite{encode: encode, onDurable: func() {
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
func encodeLogReset(group GroupID, record *raftgrouppb.ReplicaRecord) func(logBatch) {
	record = record.CloneVT()
	return func(batch logBatch) {
		batch.deleteEntries(group, 0, math.MaxUint64)
		batch.setRecord(getReplicaRecordKey(group), record)
	}
}

const (
	truncationInterval = time.Second
	// stateFlushInterval bounds the entries that a restart applies again.
	stateFlushInterval = 15 * time.Second
	// catchUpLogFactor times Limits.MaxLogSize is kept for a follower that is catching up.
	catchUpLogFactor = 4
)

// runTruncation tells the event loop how far each group's state is durable.
// It reads the disk, so it has its own goroutine.
func (host *Host) runTruncation(ctx context.Context) {
	truncationTicker, flushTicker := time.NewTicker(truncationInterval), time.NewTicker(stateFlushInterval)
	defer truncationTicker.Stop()
	defer flushTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-flushTicker.C:
			_, err := host.store.state.AsyncFlush()
			host.store.check(err)
			host.removeQuarantineIfRebuilt()
		case <-truncationTicker.C:
			for _, status := range host.GetStatus().Groups {
				durable := host.store.readAppliedState(status.ID, true)
				host.events.push(func() {
					if replica := host.getReplica(uint32(status.ID), durable.Replica); replica != nil {
						replica.truncateLog(durable.Index)
					}
				})
			}
		}
	}
}

// truncateLog deletes entries up to durableIndex, which a restart no longer
// needs. Entries that another replica lacks are kept within the size limit, so
// that it catches up in time proportional to what it missed.
func (replica *replica) truncateLog(durableIndex uint64) {
	if replica.snapshot != nil {
		return
	}
	index := min(durableIndex, replica.lastIndex)
	switch limit := replica.host.config.Limits.MaxLogSize; {
	case replica.size <= limit:
		index = min(index, replica.replicatedIndex)
	case replica.size <= catchUpLogFactor*limit && replica.leadership != nil:
		replica.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replica.host.isConnected(getReplicaNode(id)) {
				index = min(index, progress.Next-1)
			}
		})
	}
	// Each deletion is a range tombstone, which is worth it only for a large part of the log.
	if index <= replica.truncatedIndex || index-replica.truncatedIndex < (replica.lastIndex-replica.truncatedIndex)/4 {
		return
	}
	group, start := replica.group, replica.truncatedIndex+1
	replica.record.TruncatedIndex, replica.record.TruncatedTerm = index, replica.getTerm(index)
	replica.truncateThrough(index)
	record := replica.record.CloneVT()
	replica.submitWrite(func(batch logBatch) {
		batch.deleteEntries(group, start, index+1)
		batch.setRecord(getReplicaRecordKey(group), record)
	}, func() {})
}
