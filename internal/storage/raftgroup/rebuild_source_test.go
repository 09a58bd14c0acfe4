package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

func TestDrainedPeerIsRebuildSourceOnlyIfEveryGroupHasALeader(t *testing.T) {
	node := newFollowerFixture(t).node
	node.shared.disk.isValidated, node.shared.disk.record.IsInitialized = false, true
	node.peers.getPeer(europe).isVerified = false
	drained := node.peers.getPeer(west)
	drained.isVerified, drained.isConflicting = false, true
	drained.answer, drained.answerMap = &raftgrouppb.DiskValidationResponse{}, node.shared.clusterMap.CloneVT()
	drained.answerMap.Nodes = append(drained.answerMap.Nodes, &clusterpb.Node{Id: 4, Region: 1}, &clusterpb.Node{Id: 5, Region: 2})
	groups := GetGroupIDs(drained.answerMap)
	for _, group := range groups {
		GetPlacement(drained.answerMap, group).Nodes = []uint32{uint32(east), 4, 5}
	}
	require.False(t, node.validator.isProvedStale(drained))
	for _, group := range groups {
		require.Nil(t, node.validator.findRebuildSource())
		drained.answer.PeerLedGroups = append(drained.answer.PeerLedGroups, uint32(group))
	}
	require.NotNil(t, node.validator.findRebuildSource())
	require.True(t, node.validator.isProvedStale(drained))
}

func TestAnswerRelaysOnlyTrustedLeadersAfterQuorumLossDelay(t *testing.T) {
	leader := newLeaderFixture(t).node
	for _, peer := range leader.peers.getOtherNodes() {
		peer.answer = &raftgrouppb.DiskValidationResponse{}
	}
	leader.runMaintenance()
	fixture := newFollowerFixture(t)
	node := fixture.node
	require.Empty(t, node.listLedGroups())
	receiveHeartbeat := func() {
		node.Receive(fixture.now, west, &raftgrouppb.Envelope{Position: &raftgrouppb.DiskPosition{}, Heartbeat: leader.peers.newHeartbeat()})
	}
	requestGroups := func(bootNonce uint64) []uint32 {
		node.Receive(fixture.now, europe, &raftgrouppb.Envelope{DiskValidationRequest: &raftgrouppb.DiskValidationRequest{BootNonce: bootNonce}})
		return node.peers.getPeer(europe).urgent.envelope.DiskValidationResponse.PeerLedGroups
	}
	receiveHeartbeat()
	require.Empty(t, requestGroups(1))
	fixture.now = fixture.now.Add(quorumLossDelay)
	require.Empty(t, requestGroups(1), "the heartbeat precedes the end of quorumLossDelay")
	receiveHeartbeat()
	require.Equal(t, []uint32{0}, requestGroups(1))

	node.peers.getPeer(west).isVerified = false
	require.Empty(t, requestGroups(1), "the leader is not trusted")
	node.peers.getPeer(west).isVerified = true
	require.Empty(t, requestGroups(2), "a new boot restarts quorumLossDelay")
}
