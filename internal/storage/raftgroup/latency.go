package raftgroup

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// Heartbeats prove that a leader is alive, not that it can commit: they are small, need no
// sync, and keep their interval under any delay. So each node measures the two things that
// a commit waits for, its log writes and the round trips of the packets that carry entries,
// and reports the slow ones in its heartbeat. Leaders compare themselves with their followers.

const (
	// A round with an overdue operation adds overduePenalty to a monitor's penalty, and any other
	// round subtracts 1. The penalty therefore grows if over a third of the rounds are overdue.
	overduePenalty = 2
	// lossPenalty replaces overduePenalty in a round that detects a lost probe. A lost packet delays a commit until
	// a resend, and only one packet per round is sampled. It is below suspectPenalty, because a reconnection loses probes too.
	lossPenalty = 6
	// suspectPenalty keeps a leadership from moving to a node, and degradedPenalty moves it away.
	// The gap prevents transfers between nodes that slow down together, as under load.
	suspectPenalty  = 8
	degradedPenalty = 20
	// maxPenalty makes a node suspect for 10 s after a long fault.
	maxPenalty = 48
)

// latencyMonitor rates numbered operations that finish in order. An operation is overdue after two
// maintenance rounds. It counts rounds, so that a pause of this process is no latency.
type latencyMonitor struct {
	startedCount, finishedCount uint64
	// recentStartedCounts holds startedCount at the last two rounds, oldest first.
	recentStartedCounts [2]uint64
	// hasLoss is set if an operation was skipped in this round.
	hasLoss bool
	penalty int
}

func (monitor *latencyMonitor) finishRound() {
	switch {
	case monitor.hasLoss:
		monitor.penalty = min(monitor.penalty+lossPenalty, maxPenalty)
	case monitor.finishedCount < monitor.recentStartedCounts[0]:
		monitor.penalty = min(monitor.penalty+overduePenalty, maxPenalty)
	default:
		monitor.penalty = max(monitor.penalty-1, 0)
	}
	monitor.recentStartedCounts, monitor.hasLoss = [2]uint64{monitor.recentStartedCounts[1], monitor.startedCount}, false
}

// sendLatencyProbe runs with each heartbeat to peer. A disconnected peer keeps its penalty, because it is down and not slow.
func (peers *peerTable) sendLatencyProbe(peer *peer) {
	if !peers.isConnected(peer.id) {
		return
	}
	peer.latency.startedCount++
	peers.getEnvelope(&peer.normal).LatencyProbe = peer.latency.startedCount
	peer.latency.finishRound()
}

func (peers *peerTable) receiveLatencyProbes(sender *peer, envelope *raftgrouppb.Envelope) {
	if envelope.LatencyProbe != 0 {
		peers.getEnvelope(&sender.normal).LatencyProbeReply = envelope.LatencyProbe
	}
	if envelope.LatencyProbeReply != 0 {
		sender.latency.hasLoss = sender.latency.hasLoss || envelope.LatencyProbeReply > sender.latency.finishedCount+1
		sender.latency.finishedCount = envelope.LatencyProbeReply
	}
}

// isLinkSuspect reports whether source, as far as this node knows, finds its link to target slow.
func (peers *peerTable) isLinkSuspect(source, target volume.NodeID) bool {
	if source == peers.shared.ID {
		return peers.getPeer(target).latency.penalty >= suspectPenalty
	}
	return peers.isConnected(source) && slices.Contains(peers.getPeer(source).heartbeat.GetSlowNodes(), uint32(target))
}

// countResponsiveVoters returns how many of voters would store an entry without delay if node led, itself included.
// This node's own measurements count as slow from minPenalty, and those of others from suspectPenalty.
func (peers *peerTable) countResponsiveVoters(node volume.NodeID, voters []uint64, minPenalty int) (count int) {
	self := peers.shared.ID
	if node != self {
		minPenalty = suspectPenalty
	}
	isDiskSlow := func(other volume.NodeID) bool {
		if other == self {
			return peers.shared.diskLatency.penalty >= minPenalty
		}
		return peers.getPeer(other).heartbeat.GetIsDiskSlow()
	}
	isLinkSlow := func(other volume.NodeID) bool {
		if node == self {
			return peers.getPeer(other).latency.penalty >= minPenalty
		}
		return peers.isLinkSuspect(node, other) || peers.isLinkSuspect(other, node)
	}
	if isDiskSlow(node) || !peers.isConnected(node) {
		return 0
	}
	for _, voter := range voters {
		if other := getReplicaNode(voter); other == node || peers.isConnected(other) && !isDiskSlow(other) && !isLinkSlow(other) {
			count++
		}
	}
	return count
}

// updateDegradation runs at every maintenance round.
func (replica *replica) updateDegradation() {
	minPenalty, voters := degradedPenalty, replica.configuration.GetVoters()
	if replica.isDegraded {
		minPenalty = suspectPenalty
	}
	hasQuorum := func(id uint64) bool {
		return replica.peers.countResponsiveVoters(getReplicaNode(id), voters, minPenalty) >= quorumSize
	}
	isDegraded := !hasQuorum(replica.id) && slices.ContainsFunc(voters, hasQuorum)
	if isDegraded != replica.isDegraded {
		replica.isDegraded = isDegraded
		replica.logger.Info("commit latency relative to the other regions changed", "is_degraded", isDegraded)
		replica.publishRole()
	}
}
