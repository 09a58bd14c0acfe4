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
	require.Equal(t, conflictUndecided, node.validator.decideConflict(added))

	europePeer.answer.VerifiedNodes = []uint32{4}
	require.Equal(t, conflictUndecided, node.validator.decideConflict(added))
	westPeer.answer.VerifiedNodes = []uint32{4}
	require.Equal(t, localDiskStale, node.validator.decideConflict(added))
	westPeer.answer.VerifiedGenerations = []uint64{1}
	require.Equal(t, conflictUndecided, node.validator.decideConflict(added), "node 4 has been rebuilt since its answer")
	westPeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.Equal(t, conflictUndecided, node.validator.decideConflict(added))
	europePeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.Equal(t, peerDiskStale, node.validator.decideConflict(added))

	westPeer.isVerified, europePeer.isVerified = false, false
	require.Equal(t, localDiskStale, node.validator.decideConflict(added))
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

func TestForeignPeerIsAbandonedOnlyForAConflictWithItsCurrentGeneration(t *testing.T) {
	for name, test := range map[string]struct {
		answerGeneration, relayedGeneration uint64
		isAbandoned                         bool
	}{
		"current conflict": {1, 1, true}, "outdated conflict": {2, 1, false}, "delayed answer": {1, 2, false},
	} {
		fixture := newValidatedFixture(t)
		foreign := fixture.node.peers.getPeer(4)
		foreign.witness.IsForeign = true
		foreign.witness.RelayedPosition = &raftgrouppb.DiskPosition{Generation: test.relayedGeneration, BootNonce: 1}
		for _, trusted := range []volume.NodeID{west, europe} {
			fixture.receiveAnswer(trusted, &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}, ConflictingGenerations: []uint64{1}})
		}
		fixture.receiveAnswer(foreign.id, &raftgrouppb.DiskValidationResponse{Generation: test.answerGeneration})
		require.Equal(t, test.isAbandoned, foreign.isAbandoned(), name)
	}
}

func TestAnswerNamesTheGenerationOfEachConflict(t *testing.T) {
	node := newValidatedFixture(t).node
	conflicting, abandoned := node.peers.getPeer(west), node.peers.getPeer(europe)
	conflicting.isVerified, conflicting.isConflicting, conflicting.answer.Generation = false, true, 2
	abandoned.answer.Generation = 3
	node.validator.abandonPeer(abandoned)
	abandoned.answer.Generation = 4
	node.validator.sendAnswer(conflicting, 1)
	require.Equal(t, []uint64{2, 3}, conflicting.urgent.envelope.DiskValidationResponse.ConflictingGenerations)
}
