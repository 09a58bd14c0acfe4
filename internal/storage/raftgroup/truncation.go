package raftgroup

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	truncationInterval = time.Second
	// maxUnflushedEntryCount bounds the entries that a restart applies again. Flushing
	// by time alone would make an idle volume compact its base level over and over.
	maxUnflushedEntryCount = 100000
	// catchUpLogFactor times Limits.MaxLogSize is kept for a follower that is catching up.
	// It must be longer than a snapshot transfer, or the follower needs another snapshot.
	catchUpLogFactor = 16
)

// runTruncation flushes the state, and tells the event loop how far each
// group's state is durable. It waits for the disk, so it has its own goroutine.
func (host *Host) runTruncation(ctx context.Context) {
	ticker := time.NewTicker(truncationInterval)
	defer ticker.Stop()
	flushTime := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		unflushedCount := uint64(0)
		for _, status := range host.GetStatus().Groups {
			durable := host.store.readAppliedState(status.ID, true)
			unflushedCount += status.AppliedIndex - min(durable.Index, status.AppliedIndex)
			host.events.push(func() {
				if replica := host.getReplica(uint32(status.ID), durable.Replica); replica != nil {
					replica.truncateLog(durable.Index)
				}
			})
		}
		if unflushedCount > maxUnflushedEntryCount || time.Since(flushTime) >= host.config.Limits.FlushInterval {
			host.store.flushState(ctx)
			flushTime = time.Now()
			host.removeQuarantineIfRebuilt()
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
	// Before it campaigns, Raft reads the log from the applied index that it knows, which lags the state's.
	replica.acknowledgeApplied()
	index := min(durableIndex, replica.node.BasicStatus().Applied)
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
