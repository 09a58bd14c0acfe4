package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

func TestRunningDiskIsStaleOnlyIfItsTrustedPeersConfirm(t *testing.T) {
	node := newFollowerFixture(t).node
	node.shared.disk.record.IsInitialized = true
	node.shared.clusterMap = node.shared.clusterMap.CloneVT()
	node.shared.clusterMap.Nodes = append(node.shared.clusterMap.Nodes, &clusterpb.Node{Id: 4, Region: 1}, &clusterpb.Node{Id: 5, Region: 2})
	added, westPeer, europePeer := node.peers.getPeer(4), node.peers.getPeer(west), node.peers.getPeer(europe)
	for _, peer := range node.peers.getOtherNodes() {
		peer.answer, peer.isConflicting = &raftgrouppb.DiskValidationResponse{}, !peer.isVerified
	}
	require.False(t, node.validator.isProvedStale(added))

	europePeer.answer.VerifiedNodes = []uint32{4}
	require.False(t, node.validator.isProvedStale(added))
	westPeer.answer.VerifiedNodes = []uint32{4}
	require.True(t, node.validator.isProvedStale(added))
	westPeer.answer.VerifiedGenerations = []uint64{1}
	require.False(t, node.validator.isProvedStale(added), "node 4 has been rebuilt since its answer")
	westPeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.False(t, node.validator.isProvedStale(added))
	europePeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.False(t, node.validator.isProvedStale(added))

	westPeer.isVerified, europePeer.isVerified = false, false
	require.True(t, node.validator.isProvedStale(added))
}

// newValidatedFixture returns a follower with an initialized disk, and an answer from each peer.
func newValidatedFixture(t *testing.T) *nodeFixture {
	fixture := newFollowerFixture(t)
	fixture.node.shared.disk.record.IsInitialized = true
	for _, peer := range fixture.node.peers.getOtherNodes() {
		peer.answer = &raftgrouppb.DiskValidationResponse{}
	}
	return fixture
}

// receiveAnswer delivers the answer of an initialized disk to the node's current boot.
func (fixture *nodeFixture) receiveAnswer(sender volume.NodeID, answer *raftgrouppb.DiskValidationResponse) {
	disk := &fixture.node.shared.disk
	answer.BootNonce, answer.InitialMapDigest, answer.IsInitialized = disk.getBootNonce(), disk.record.InitialMapDigest, true
	fixture.node.Receive(fixture.now, sender, &raftgrouppb.Envelope{DiskValidationResponse: answer})
}

func TestAbandonedPeerIsVerifiedOnceItAnswersInANewGeneration(t *testing.T) {
	fixture := newValidatedFixture(t)
	abandoned := fixture.node.peers.getPeer(west)
	abandoned.isVerified = false
	fixture.node.validator.abandonPeer(abandoned)
	fixture.receiveAnswer(west, &raftgrouppb.DiskValidationResponse{})
	require.False(t, fixture.node.peers.canExchange(abandoned))
	fixture.receiveAnswer(west, &raftgrouppb.DiskValidationResponse{Generation: 1})
	require.True(t, fixture.node.peers.canExchange(abandoned))
}

func TestNodeThatAwaitsAWitnessAsksVerifiedPeersAgain(t *testing.T) {
	fixture := newValidatedFixture(t)
	fixture.advanceNode()
	fixture.node.validator.awaitedNodes = []volume.NodeID{europe}
	fixture.node.validator.refreshAnswers()
	require.NotNil(t, fixture.node.peers.getPeer(west).urgent.envelope.GetDiskValidationRequest())
}
