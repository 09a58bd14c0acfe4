package chunkclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

func TestWritersChooseColocatedGroups(t *testing.T) {
	var nodes []*clusterpb.Node
	for index := range uint32(6) {
		nodes = append(nodes, &clusterpb.Node{Id: index + 1, Region: index % 3})
	}
	// With one shard, groups 1 to 3 and 5 have a node without any.
	for shardCount, expectedGroups := range map[int][]chunk.GroupID{2: {0, 1, 4, 5}, 1: {0, 1, 2, 3, 4, 5}} {
		clusterMap, err := clustermap.NewLegacyInitial([]string{"east", "west", "europe"}, nodes, shardCount, 6)
		require.NoError(t, err)
		require.Equal(t, expectedGroups, new(Client).listChoicesLocked(clusterMap).groups)
	}
}

func TestWritersAvoidAGroupThatCannotRollBackAnUpload(t *testing.T) {
	nodes := []*clusterpb.Node{{Id: 1}, {Id: 2, Region: 1}, {Id: 3, Region: 2}}
	clusterMap, err := clustermap.NewInitial([]string{"east", "west", "europe"}, nodes, 1, 2)
	require.NoError(t, err)
	client := new(Client)
	health := make(map[volume.NodeID]*chunkpb.NodeHealth)
	for _, node := range nodes {
		health[volume.NodeID(node.Id)] = &chunkpb.NodeHealth{IsReachable: true, Report: &chunkpb.NodeReport{MapVersion: 1, Weight: 1}}
	}
	client.mu.health.nodes = health
	health[1].Report.IncompleteGroups = []uint32{0}
	require.Equal(t, []chunk.GroupID{0, 1}, client.listChoicesLocked(clusterMap).groups)
	health[3].IsReachable = false
	require.Equal(t, []chunk.GroupID{1}, client.listChoicesLocked(clusterMap).groups)
	health[1].Report.UnreadyGroups = []uint32{1}
	require.Equal(t, []chunk.GroupID{0}, client.listChoicesLocked(clusterMap).groups)
}

// newClientOfHealthyCluster puts node n in region (n-1) % 3. Group 0 and the only shard are on nodes 1 to 3, and group 1 is on nodes 4 to 6.
func newClientOfHealthyCluster(t *testing.T) (*Client, *clusterpb.ClusterMap, map[volume.NodeID]*chunkpb.NodeHealth) {
	var nodes []*clusterpb.Node
	health := make(map[volume.NodeID]*chunkpb.NodeHealth)
	for index := range uint32(6) {
		nodes = append(nodes, &clusterpb.Node{Id: index + 1, Region: index % 3})
		health[volume.NodeID(index+1)] = &chunkpb.NodeHealth{IsReachable: true, Report: &chunkpb.NodeReport{MapVersion: 1, Weight: 1, Capacity: 100, Free: 80}}
	}
	clusterMap, err := clustermap.NewInitial([]string{"east", "west", "europe"}, nodes, 1, 2)
	require.NoError(t, err)
	client := &Client{config: Config{ClusterMap: func() *clusterpb.ClusterMap { return clusterMap }}}
	client.mu.health.nodes = health
	return client, clusterMap, health
}

func TestWritersAvoidTwoCopiesOnNodesThatShareNoShard(t *testing.T) {
	client, clusterMap, health := newClientOfHealthyCluster(t)
	require.Equal(t, []chunk.GroupID{0, 1}, client.listChoicesLocked(clusterMap).groups)
	health[4].Report.UnlinkedNodes = []uint32{6}
	require.Equal(t, []chunk.GroupID{0}, client.listChoicesLocked(clusterMap).groups)
	health[4].Report.UnlinkedNodes, health[3].IsReachable, health[6].IsReachable = nil, false, false
	health[1].Report.IncompleteGroups = []uint32{0}
	require.Equal(t, []chunk.GroupID{0}, client.listChoicesLocked(clusterMap).groups)
}

func TestCommitFollowsAnUploadThatRecoveryMightNotRollBack(t *testing.T) {
	client, _, health := newClientOfHealthyCluster(t)
	isDelayed := func(group chunk.GroupID) bool {
		return client.isDelayedLocked(chunk.Reference{ID: chunk.ID{Group: group}, Size: 1})
	}
	health[1].Report.IncompleteGroups = []uint32{0}
	require.True(t, isDelayed(0))
	require.False(t, isDelayed(1))
	health[6].IsReachable = false
	require.False(t, isDelayed(1))
	health[5].Report.IsDiskHung = true
	require.True(t, isDelayed(1))
}

func TestVolumeIsFullOnceEachGroupHasAFullNode(t *testing.T) {
	_, clusterMap, health := newClientOfHealthyCluster(t)
	health[3].Report = nil
	require.EqualValues(t, 160, computeUsableBytes(clusterMap, health))
	health[1].Report.Free, health[1].Report.Weight = 1, 0
	require.False(t, isEveryGroupFull(clusterMap, health))
	require.EqualValues(t, 81, computeUsableBytes(clusterMap, health))
	health[5].Report.Free, health[5].Report.Weight = 2, 0
	require.True(t, isEveryGroupFull(clusterMap, health))
	require.EqualValues(t, 3, computeUsableBytes(clusterMap, health))
}
