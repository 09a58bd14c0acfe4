package clustermap

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

var regions = []string{"east", "west", "europe"}

func newNodes(count int) (nodes []*clusterpb.Node) {
	for index := range uint32(count) {
		nodes = append(nodes, &clusterpb.Node{Id: index + 1, Name: fmt.Sprint("node-", index), Region: index % volume.RegionCount})
	}
	return nodes
}

func TestInitialMapIsBalancedAndIndependentOfNodeOrder(t *testing.T) {
	for nodeCount := 3; nodeCount < 70; nodeCount++ {
		nodes := newNodes(nodeCount)
		clusterMap, err := NewInitial(regions, nodes, 16, 256)
		require.NoError(t, err)
		require.NoError(t, Validate(clusterMap))
		slices.Reverse(nodes)
		reversed, err := NewInitial(regions, nodes, 16, 256)
		require.NoError(t, err)
		require.True(t, proto.Equal(clusterMap, reversed))

		for region := range volume.Region(volume.RegionCount) {
			for _, placements := range [][]*clusterpb.Placement{GetRaftPlacements(clusterMap), clusterMap.PlacementGroups} {
				var counts []int
				for _, node := range GetRegionNodes(clusterMap, region) {
					counts = append(counts, CountMemberships(placements, volume.NodeID(node.Id)))
				}
				require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
			}
		}
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for expectedMessage, damage := range map[string]func(*clusterpb.ClusterMap){
		"2 regions":             func(clusterMap *clusterpb.ClusterMap) { clusterMap.Regions = regions[:2] },
		"unique and ascending":  func(clusterMap *clusterpb.ClusterMap) { clusterMap.Nodes[1].Id = 1 },
		"region index 3":        func(clusterMap *clusterpb.ClusterMap) { clusterMap.Nodes[3].Region = 3 },
		`"west" has no node`:    func(clusterMap *clusterpb.ClusterMap) { clusterMap.Nodes[1].Region = 0 },
		"shard count 0":         func(clusterMap *clusterpb.ClusterMap) { clusterMap.Shards = nil },
		"placement has 0 nodes": func(clusterMap *clusterpb.ClusterMap) { clusterMap.Control = nil },
		"names node 2":          func(clusterMap *clusterpb.ClusterMap) { clusterMap.Shards[0].Nodes[0] = 2 },
		"names node 4": func(clusterMap *clusterpb.ClusterMap) {
			clusterMap.Nodes[3].State = clusterpb.NodeState_NODE_STATE_REMOVED
		},
		"incoming node 9": func(clusterMap *clusterpb.ClusterMap) { clusterMap.Shards[0].IncomingNode = 9 },
	} {
		clusterMap, err := NewInitial(regions, newNodes(4), 2, 2)
		require.NoError(t, err)
		damage(clusterMap)
		require.ErrorContains(t, Validate(clusterMap), expectedMessage)
	}
}

func TestHolderPublishesOnlyNewerMaps(t *testing.T) {
	holder := NewHolder(&clusterpb.ClusterMap{Version: 2})
	_, changed := holder.Watch()
	require.False(t, holder.Update(&clusterpb.ClusterMap{Version: 2}))
	select {
	case <-changed:
		t.Fatal("a map of the same version signalled a change")
	default:
	}
	require.True(t, holder.Update(&clusterpb.ClusterMap{Version: 3}))
	<-changed
	require.EqualValues(t, 3, holder.Get().Version)
}
