package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// runProbeRounds probes west for duration, and returns the link's highest penalty.
func (fixture *nodeFixture) runProbeRounds(duration time.Duration, isLost func(probe uint64) bool) (highestPenalty int) {
	peers := fixture.node.peers
	peer := peers.getPeer(west)
	peer.heartbeatTime = fixture.now
	for range duration / MaintenanceInterval {
		peers.sendLatencyProbe(peer)
		if probe := peer.latency.startedCount; !isLost(probe) {
			peers.receiveLatencyProbes(peer, &raftgrouppb.Envelope{LatencyProbeReply: probe})
		}
		highestPenalty = max(highestPenalty, peer.latency.penalty)
	}
	return highestPenalty
}

func TestLinkThatLosesEveryThirdProbeIsDegraded(t *testing.T) {
	penalty := newFollowerFixture(t).runProbeRounds(5*time.Second, func(probe uint64) bool { return probe%3 == 0 })
	require.GreaterOrEqual(t, penalty, degradedPenalty)
}

func TestLinkThatLosesOneProbeIsNotSuspect(t *testing.T) {
	penalty := newFollowerFixture(t).runProbeRounds(5*time.Second, func(probe uint64) bool { return probe == 3 })
	require.Positive(t, penalty)
	require.Less(t, penalty, suspectPenalty)
}

func TestSlowLeaderRepeatsTimeoutNowUntilItRecovers(t *testing.T) {
	fixture := newLeaderFixture(t)
	runRounds := func(roundCount, penalty int) {
		for _, peer := range fixture.node.peers.getOtherNodes() {
			peer.heartbeatTime, peer.latency.penalty = fixture.now, penalty
		}
		for range roundCount {
			fixture.replica.maintainLeadership()
			fixture.advanceNode()
		}
	}
	runRounds(int(forcedTransferDelay/MaintenanceInterval)+3, degradedPenalty)
	require.Equal(t, 3, fixture.countMessages(raftpb.MsgTimeoutNow))
	runRounds(2, 0)
	fixture.messages = nil
	runRounds(10, 0)
	require.Zero(t, fixture.countMessages(raftpb.MsgTimeoutNow))
}
