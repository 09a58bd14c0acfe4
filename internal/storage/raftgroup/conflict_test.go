package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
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
	westPeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.Equal(t, conflictUndecided, node.validator.decideConflict(added))
	europePeer.answer = &raftgrouppb.DiskValidationResponse{ConflictingNodes: []uint32{4}}
	require.Equal(t, peerDiskStale, node.validator.decideConflict(added))

	westPeer.isVerified, europePeer.isVerified = false, false
	require.Equal(t, localDiskStale, node.validator.decideConflict(added))
}
