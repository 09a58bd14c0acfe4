package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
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
	// maxBackoffExponent bounds the doubling of the timeout after each election without a winner.
	maxBackoffExponent = 3
	// maxWriteAllowance keeps a disk that hung for long from postponing the next election as long again.
	maxWriteAllowance = 4 * time.Second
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
	// attemptCount is the number of terms that began since the last message from a leader.
	attemptCount int
	// writeDuration is how long the last of those terms has waited for log writes.
	writeDuration time.Duration
}

// newElectionTimer lets the first replica of a group that is starting campaign almost at once.
func newElectionTimer() electionTimer {
	return electionTimer{elapsed: electionTimeout - 3*raftHeartbeatInterval/2}
}

func (timer *electionTimer) observeMessage(messageType raftpb.MessageType, sender uint64) {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		*timer = electionTimer{jitter: timer.jitter, lastLeader: sender}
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
		replica.tickLeader()
		return
	}
	timer.silence += TickInterval
	// A vote or a request for votes is sent once it is durable, so no answer is due before then.
	if timer.attemptCount == 0 || replica.pendingWriteCount == 0 {
		timer.elapsed += TickInterval
	} else {
		timer.writeDuration += TickInterval
	}
	if replica.leader != 0 && timer.silence >= LeaderTimeout {
		_ = replica.rawNode.ForgetLeader() // Raft returns errors only for proposals.
	}
	if timer.elapsed >= electionTimeout && timer.elapsed >= replica.getElectionTimeout() && replica.canCampaign() {
		timer.elapsed, timer.jitter = 0, time.Duration(replica.shared.Random.Int64N(int64(electionJitter)))
		_ = replica.rawNode.Campaign() // Raft returns errors only for proposals.
	}
}

// tickLeader postpones Raft's first quorum check by the duration of the election, which took a round trip.
// A leader whose round trip exceeds checkQuorumInterval would otherwise resign before any response could arrive.
func (replica *replica) tickLeader() {
	leadership := replica.leadership
	if leadership.quorumCheckDelay < raftHeartbeatInterval {
		replica.rawNode.Tick()
	} else if leadership.quorumCheckDelay -= TickInterval; leadership.quorumCheckDelay%raftHeartbeatInterval != 0 {
		replica.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

func (replica *replica) canCampaign() bool {
	return replica.isVoter(replica.id) && replica.handle.appliedIndex.Load() > 0 && !replica.shared.isStopping
}

// getElectionTimeout orders the regions by rank, with that of the lost leader last. It grows
// with each failed election, because a new campaign discards the votes that are in flight. A voter
// whose disk is as slow as this one needs up to two writes to answer.
func (replica *replica) getElectionTimeout() time.Duration {
	regions := slices.Clone(replica.shared.regionRanking)
	if lastLeader := replica.election.lastLeader; lastLeader != 0 {
		position := slices.Index(regions, replica.shared.getReplicaRegion(lastLeader))
		regions = append(slices.Delete(regions, position, position+1), replica.shared.getReplicaRegion(lastLeader))
	}
	position := slices.Index(regions, replica.shared.getReplicaRegion(replica.id))
	timeout := electionTimeout + time.Duration(position)*electionStagger + replica.election.jitter
	return timeout<<min(max(replica.election.attemptCount-1, 0), maxBackoffExponent) + 2*min(replica.election.writeDuration, maxWriteAllowance)
}
