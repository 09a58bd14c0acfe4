package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// catchUpLogFactor times NodeConfig.MaxLogSize is kept for a follower that is catching up.
// It must be longer than a snapshot transfer, or the follower needs another snapshot.
const catchUpLogFactor = 16

// TruncateLog takes the applied state of group that a crash would leave, and whether the file system is short of space.
func (node *Node) TruncateLog(now time.Time, group GroupID, durable *raftgrouppb.AppliedState, isSpaceShort bool) {
	node.shared.now = now
	if replica := node.getReplica(uint32(group), durable.Replica); replica != nil {
		replica.truncateLog(durable.Index, isSpaceShort)
	}
}

// truncateLog deletes entries up to durableIndex, which a restart no longer
// needs. Entries that another replica lacks are kept within the size limit, so
// that it catches up in time proportional to what it missed. While space is short, they
// are kept only by a leader and for a connected replica, because a snapshot can replace them.
func (replica *replica) truncateLog(durableIndex uint64, isSpaceShort bool) {
	if replica.snapshot != nil {
		return
	}
	// Before it campaigns, Raft reads the log from the applied index that it knows, which lags the state's.
	replica.acknowledgeApplied()
	index := min(durableIndex, replica.rawNode.BasicStatus().Applied)
	switch limit := replica.shared.MaxLogSize; {
	case replica.size <= limit && !isSpaceShort:
		index = min(index, replica.replicatedIndex)
	case replica.size <= catchUpLogFactor*limit && replica.leadership != nil:
		replica.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replica.peers.isConnected(getReplicaNode(id)) {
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
	replica.submitWrite(func(batch LogBatch) {
		batch.DeleteEntries(group, start, index+1)
		setRecord(batch, getReplicaRecordKey(group), record)
	}, func() {})
}
