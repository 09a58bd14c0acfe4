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
