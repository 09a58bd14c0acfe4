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

// LogSpace is the disk space for the logs of all groups together, in bytes.
type LogSpace struct {
	// FreeSize is by how much they may grow, and is negative if they must shrink.
	FreeSize int64
	// MinSize is what they may always hold, so that a short absence from a full volume needs no snapshot.
	MinSize int64
}

// TruncateLogs takes the applied state of each group that a crash would leave.
// While the logs together exceed space, no group keeps more than an equal share of it for other replicas.
func (node *Node) TruncateLogs(now time.Time, durableStates map[GroupID]*raftgrouppb.AppliedState, space LogSpace) {
	node.shared.now = now
	var totalSize, replicaCount int64
	for replica := range node.visitReplicas {
		totalSize, replicaCount = totalSize+int64(replica.size), replicaCount+1
	}
	maxSize := catchUpLogFactor * node.shared.MaxLogSize
	if budget := max(totalSize+space.FreeSize, space.MinSize); totalSize > budget {
		maxSize = min(maxSize, uint64(budget/replicaCount))
	}
	for replica := range node.visitReplicas {
		if durable := durableStates[replica.group]; durable.GetReplica() == replica.id {
			replica.truncateLog(durable.Index, maxSize)
		}
	}
}

// truncateLog deletes entries up to durableIndex, which a restart no longer needs. Entries that another replica lacks are kept, so
// that it catches up in time proportional to what it missed. Beyond MaxLogSize only a leader keeps them, for a connected replica.
// At most about maxSize bytes are kept for any replica, because a snapshot can replace them.
func (replica *replica) truncateLog(durableIndex, maxSize uint64) {
	if replica.snapshot != nil {
		return
	}
	// Before it campaigns, Raft reads the log from the applied index that it knows, which lags the state's.
	replica.acknowledgeApplied()
	index := min(durableIndex, replica.rawNode.BasicStatus().Applied)
	switch {
	case replica.size <= min(replica.shared.MaxLogSize, maxSize):
		index = min(index, replica.replicatedIndex)
	case replica.leadership != nil:
		maxEntryCount := uint64(float64(replica.lastIndex-replica.truncatedIndex) * min(float64(maxSize)/float64(replica.size), 1))
		replica.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replica.peers.isConnected(getReplicaNode(id)) && progress.Next+maxEntryCount > replica.lastIndex {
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
