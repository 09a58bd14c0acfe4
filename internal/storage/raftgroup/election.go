package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// TickInterval is the period of Node.Tick.
const TickInterval = 50 * time.Millisecond

const (
	raftHeartbeatInterval = 100 * time.Millisecond
	// checkQuorumInterval is the period in which a leader must receive a message from a
	// quorum, and the time limit of a leadership transfer.
	checkQuorumInterval = 700 * time.Millisecond
	// LeaderTimeout is the silence after which a follower is willing to vote.
	LeaderTimeout = 600 * time.Millisecond
	// electionTimeout is the silence after which the first follower campaigns.
	// Each further one waits electionStagger longer, which covers one election.
	electionTimeout = 700 * time.Millisecond
	electionStagger = 300 * time.Millisecond
	electionJitter  = 100 * time.Millisecond
)

// electionTimer replaces Raft's randomized timer at followers. Among many
// groups, random timeouts over a WAN split the vote in some of them at every
// failover. Followers instead campaign in the order of their regions' rank.
// It counts ticks, so that a paused process does not campaign when it resumes.
// Only leaders tick Raft, so its own timer, whose randomness has no seed, never fires.
type electionTimer struct {
	// silence is the time since the last message from a leader.
	silence time.Duration
	// elapsed is the time since that message, a campaign or a vote.
	elapsed    time.Duration
	jitter     time.Duration
	lastLeader uint64
}

// newElectionTimer lets the first replica of a group that is starting campaign almost at once.
func newElectionTimer() electionTimer {
	return electionTimer{elapsed: electionTimeout - 3*raftHeartbeatInterval/2}
}

func (timer *electionTimer) observeMessage(messageType raftpb.MessageType, sender uint64) {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		timer.silence, timer.elapsed, timer.lastLeader = 0, 0, sender
	case raftpb.MsgVote, raftpb.MsgTimeoutNow:
		timer.elapsed = 0
	default:
	}
}

func (replica *replica) tick() {
	if replica.snapshot != nil {
		return
	}
	replica.isDirty = true
	replica.evictThrough(min(replica.replicatedIndex, replica.dispatchedIndex))
	timer := &replica.election
	if replica.leadership != nil {
		timer.observeMessage(raftpb.MsgHeartbeat, replica.id)
		replica.rawNode.Tick()
		return
	}
	timer.silence += TickInterval
	timer.elapsed += TickInterval
	if replica.leader != 0 && timer.silence >= LeaderTimeout {
		_ = replica.rawNode.ForgetLeader() // Raft returns errors only for proposals.
	}
	if timer.elapsed >= electionTimeout && timer.elapsed >= replica.getElectionTimeout() && replica.canCampaign() {
		timer.elapsed, timer.jitter = 0, time.Duration(replica.shared.Random.Int64N(int64(electionJitter)))
		_ = replica.rawNode.Campaign() // Raft returns errors only for proposals.
	}
}

func (replica *replica) canCampaign() bool {
	return replica.isVoter(replica.id) && replica.handle.appliedIndex.Load() > 0 && !replica.shared.isStopping
}

// getElectionTimeout orders the regions by rank, with that of the lost leader last.
func (replica *replica) getElectionTimeout() time.Duration {
	regions := slices.Clone(replica.shared.regionRanking)
	if lastLeader := replica.election.lastLeader; lastLeader != 0 {
		position := slices.Index(regions, replica.shared.getReplicaRegion(lastLeader))
		regions = append(slices.Delete(regions, position, position+1), replica.shared.getReplicaRegion(lastLeader))
	}
	position := slices.Index(regions, replica.shared.getReplicaRegion(replica.id))
	return electionTimeout + time.Duration(position)*electionStagger + replica.election.jitter
}
