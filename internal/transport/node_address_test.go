package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/netsim"
)

func TestPoolLeavesAnAddressAtWhichAnotherProcessAccepts(t *testing.T) {
	for name, formerAddress := range map[string]string{"another node": "europe:7400", "silent listener": "balancer:7400"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := newFixture(t, netsim.DefaultRoundTrips())
				balancer := nodes.network.NewHost("balancer", "west")
				defer balancer.Close()
				defer balancer.Listen("balancer:7400").Close()
				endpoint := nodes.loadAdminEndpoint()
				endpoint.Cluster.Nodes[west-1].Address = formerAddress
				pool := nodes.newPool(endpoint)
				_, err := requestIdentity(t.Context(), pool)
				require.Error(t, err)
				time.Sleep(2 * time.Second)
				_, err = requestIdentity(t.Context(), pool)
				require.NoError(t, err)
			})
		})
	}
}
