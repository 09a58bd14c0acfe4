package transport

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/tools/netsim"
)

func TestServerRefusesCallersOfAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newFixture(t, netsim.DefaultRoundTrips())
		nodes.stops[west]()
		nodes.configure = func(endpoint *Endpoint) { endpoint.Cluster.History = "second" }
		nodes.startNode(west)
		getCode := func(endpoint Endpoint, history string) codes.Code {
			endpoint.Cluster.History = history
			_, err := requestIdentity(t.Context(), nodes.newPool(endpoint))
			return status.Code(err)
		}
		require.Equal(t, codes.OK, getCode(nodes.loadAdminEndpoint(), "second"))
		require.Equal(t, codes.Unavailable, getCode(nodes.loadAdminEndpoint(), "first"))
		require.Equal(t, codes.Unavailable, getCode(nodes.loadAdminEndpoint(), ""))

		// The check of the role follows that of the history, and the service is for administrators.
		client := nodes.loadEndpoint(provision.GetClientPath(nodes.directory.Path, "east"))
		require.Equal(t, codes.PermissionDenied, getCode(client, ""))
		require.Equal(t, codes.Unavailable, getCode(client, "first"))
		require.False(t, nodes.meshes[west].IsReachable(east))
	})
}
