package transport

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/tools/netsim"
)

func TestDiscoveryUsesOnlyValidResponsesOfThisCluster(t *testing.T) {
	for name, test := range map[string]struct {
		isForeign     bool
		node          *clusterpb.Node
		expectedError string
	}{
		"valid":           {node: &clusterpb.Node{Id: 9, Name: "added", Region: 1, Address: "added:7400"}},
		"foreign_cluster": {isForeign: true, expectedError: "x509"},
		"invalid_region":  {node: &clusterpb.Node{Id: 9, Name: "added", Region: 3, Address: "added:7400"}, expectedError: "region index 3"},
		"invalid_address": {node: &clusterpb.Node{Id: 9, Name: "added", Address: "added"}, expectedError: "expected HOST:PORT"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := newFixture(t, netsim.DefaultRoundTrips())
				directory := nodes.directory
				if test.isForeign {
					directory = createDirectory(t)
				}
				settings, err := config.LoadNode(provision.GetNodePath(directory.Path, "west-node-0"))
				require.NoError(t, err)
				serverEndpoint, err := NewEndpoint(settings.Connection)
				require.NoError(t, err)
				server, listener := NewServer(serverEndpoint), nodes.network.NewHost("discovery", "west").Listen("discovery:7400")
				removed := &clusterpb.Node{Id: 8, Name: "removed", Address: "removed:7400", State: clusterpb.NodeState_NODE_STATE_REMOVED}
				RegisterDiscovery(server, func() *clusterpb.ClusterMap {
					return &clusterpb.ClusterMap{Nodes: []*clusterpb.Node{nodes.clusterMap.Nodes[0], removed, test.node}}
				})
				go func() { assert.NoError(t, server.Serve(listener)) }()
				defer server.Stop()

				endpoint := nodes.loadAdminEndpoint()
				endpoint.Cluster.Discovery = map[string]string{"west": "discovery:7400"}
				cluster, err := DiscoverNodes(t.Context(), endpoint)
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
					require.Empty(t, cluster.AddedNodes)
					return
				}
				require.NoError(t, err)
				require.Equal(t, []config.Member{{ID: 9, Name: "added", Region: "west", Address: "added:7400"}}, cluster.AddedNodes)
				require.Equal(t, endpoint.Cluster.Fingerprint(), cluster.Fingerprint())
			})
		})
	}
}
