package raftgroup

import (
	"fmt"
	"time"
)

// A replica that has lost its state, but neither its log nor its vote, has forgotten nothing that Raft relies on. So it keeps
// its ID, votes and appends, and the group keeps its quorum even if two replicas have lost their states. It applies nothing,
// and does not campaign. The leader sends its state without involving Raft, and the replica then restarts on that and its own log.

// stateResendDelay exceeds the age of any heartbeat response that a follower sent before it had the state.
const stateResendDelay = 2 * time.Second

func (replica *replica) isStateLost() bool { return replica.dispatchedIndex < replica.truncatedIndex }

// sendLostState runs on the leader, at each heartbeat response of a follower that needs a state at requiredIndex or later.
func (replica *replica) sendLostState(follower, requiredIndex uint64) {
	last := replica.leadership.snapshotTransfers[follower]
	isDue := last == nil || !last.finishTime.IsZero() && replica.shared.now.Sub(last.finishTime) >= stateResendDelay
	if isDue && replica.store.ReadAppliedState(replica.group).Index >= requiredIndex {
		replica.startTransfer(follower, replica.leadership.term)
	}
}

// installLostState needs no check of the sender's term, because every state consists of committed entries.
func (replica *replica) installLostState(snapshot *StagedSnapshot) {
	if index := snapshot.Applied.Index; index < replica.truncatedIndex {
		snapshot.onFinished(fmt.Errorf("the snapshot has index %d, expected at least %d", index, replica.truncatedIndex))
		return
	}
	replica.snapshot = snapshot
	replica.submitTask(ApplyTask{snapshot: snapshot})
}

// restartWithState stops the replica. maintain loads it again once its log writes are durable.
func (slot *groupSlot) restartWithState() {
	replica, snapshot := slot.replica, slot.replica.snapshot
	replica.logger.Info("installed snapshot", "index", snapshot.Applied.Index)
	replica.snapshot, slot.isLoadDue = nil, true
	slot.stopReplica()
	slot.busyCount++
	slot.shared.submitWrite(LogWrite{onDurable: func() { slot.busyCount-- }})
	snapshot.onFinished(nil)
}
