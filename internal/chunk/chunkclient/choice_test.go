package chunkclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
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
