package transport

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/tools/netsim"
)

func runWithFixture(t *testing.T, test func(t *testing.T, nodes *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, netsim.DefaultRoundTrips())) })
}

func TestServicesAcceptOnlyTheirRoles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		admin := nodes.newPool(nodes.loadAdminEndpoint())
		client := nodes.newPool(nodes.loadEndpoint(provision.GetClientPath(nodes.directory.Path, "east")))
		identity, err := requestIdentity(t.Context(), admin)
		require.NoError(t, err)
		require.Equal(t, `admin "admin"`, identity)

		for _, pool := range []*Pool{client, nodes.meshes[east].pool} {
			_, err := requestIdentity(t.Context(), pool)
			require.Equal(t, codes.PermissionDenied, status.Code(err))
			require.ErrorContains(t, err, "requires a role in [admin]")
		}
		for _, pool := range []*Pool{client, admin} {
			stream, err := meshpb.NewMeshClient(pool.Get(west, ClassMetadata)).Link(t.Context())
			require.NoError(t, err)
			_, err = stream.Recv()
			require.Equal(t, codes.PermissionDenied, status.Code(err))
		}
	})
}

func TestMismatchedCallersGetTheCause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		olderProtocol := nodes.newPool(nodes.loadAdminEndpoint())
		olderProtocol.headers[protocolHeader] = "1"
		newerProtocol := nodes.newPool(nodes.loadAdminEndpoint())
		newerProtocol.headers[protocolHeader] = "4"

		editedFile := nodes.loadAdminEndpoint()
		editedFile.Cluster.ShardCount++

		otherCluster := nodes.loadEndpoint(filepath.Join(createDirectory(t).Path, provision.AdminFileName))

		otherAuthority := nodes.loadAdminEndpoint()
		authority, err := pki.NewAuthority(otherAuthority.Cluster.ID)
		require.NoError(t, err)
		otherAuthority.Credentials, err = authority.IssueCredentials(otherAuthority.Credentials.Identity())
		require.NoError(t, err)

		otherNode := nodes.loadAdminEndpoint()
		dial := otherNode.Dial
		otherNode.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, "europe:7400") }

		for expected, pool := range map[string]*Pool{
			`protocol version "1"`:                  olderProtocol,
			`protocol version "4"`:                  newerProtocol,
			"cluster file":                          nodes.newPool(editedFile),
			"not node-2." + otherCluster.Cluster.ID: nodes.newPool(otherCluster),
			"signed by unknown authority":           nodes.newPool(otherAuthority),
			"valid for node-3.":                     nodes.newPool(otherNode),
		} {
			_, err := requestIdentity(t.Context(), pool)
			require.ErrorContains(t, err, expected)
		}
	})
}

func TestAuthorityRotationRevokesOldCertificatesAndTheirConnections(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		directory := nodes.directory
		// This client's files are not rotated after the first step.
		require.NoError(t, directory.WriteClient("departed", pki.RoleAdmin, config.Client{}))
		departedPath := provision.GetClientPath(directory.Path, "departed")
		admin := nodes.loadAdminEndpoint()
		time.Sleep(time.Second)
		linkChanged := nodes.meshes[east].Watch()
		rotate := func(step func() error) {
			require.NoError(t, step())
			time.Sleep(pki.PeerCheckInterval + 2*time.Second)
			_, err := requestIdentity(t.Context(), nodes.newPool(admin))
			require.NoError(t, err)
		}

		rotate(directory.AddAuthority)
		require.ErrorContains(t, directory.RetireAuthorities(), "earlier authority")
		movedPath := filepath.Join(t.TempDir(), "departed")
		require.NoError(t, os.Rename(filepath.Dir(departedPath), movedPath))
		departed := nodes.loadEndpoint(filepath.Join(movedPath, filepath.Base(departedPath)))
		rotate(directory.RenewCertificates)
		establishedPool := nodes.newPool(departed)
		_, err := requestIdentity(t.Context(), establishedPool)
		require.NoError(t, err)
		select {
		case <-linkChanged:
			t.Fatal("a link went down while its certificates were valid")
		default:
		}

		rotate(directory.RetireAuthorities)
		for _, pool := range []*Pool{establishedPool, nodes.newPool(departed)} {
			_, err = requestIdentity(t.Context(), pool)
			require.ErrorContains(t, err, "unknown certificate authority")
		}
		for node, mesh := range nodes.meshes {
			for peer := range nodes.meshes {
				require.True(t, peer == node || mesh.IsReachable(peer), "node %d cannot reach node %d", node, peer)
			}
		}
	})
}

func TestConnectionEndsWithItsCertificate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		nodes.directory.Validity = time.Minute
		require.NoError(t, nodes.directory.WriteClient("temporary", pki.RoleAdmin, config.Client{}))
		pool := nodes.newPool(nodes.loadEndpoint(provision.GetClientPath(nodes.directory.Path, "temporary")))
		_, err := requestIdentity(t.Context(), pool)
		require.NoError(t, err)
		time.Sleep(time.Minute + pki.PeerCheckInterval + time.Second)
		_, err = requestIdentity(t.Context(), pool)
		require.ErrorContains(t, err, "expired certificate")
	})
}

func TestInvalidReplacementKeepsThePreviousCertificate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		keyPath := filepath.Join(filepath.Dir(provision.GetNodePath(nodes.directory.Path, "west-node-0")), "tls.key")
		require.NoError(t, os.WriteFile(keyPath, nil, 0o600))
		time.Sleep(2 * time.Second)
		_, err := requestIdentity(t.Context(), nodes.newPool(nodes.loadAdminEndpoint()))
		require.NoError(t, err)
	})
}

func TestCallsEndDuringSilentPartitionAndResumeAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		pool := nodes.newPool(nodes.loadAdminEndpoint())
		_, err := requestIdentity(t.Context(), pool)
		require.NoError(t, err)

		require.NoError(t, nodes.network.Partition("west"))
		ctx, cancel := context.WithTimeout(t.Context(), clientKeepaliveInterval+keepaliveTimeout+time.Second)
		defer cancel()
		_, err = requestIdentity(ctx, pool)
		require.Equal(t, codes.Unavailable, status.Code(err))
		_, err = requestIdentity(t.Context(), pool)
		require.Equal(t, codes.Unavailable, status.Code(err))

		time.Sleep(time.Minute)
		require.NoError(t, nodes.network.Heal("west"))
		time.Sleep(time.Second)
		_, err = requestIdentity(t.Context(), pool)
		require.NoError(t, err)
	})
}

func TestPoolStopsDialingANodeThatIsNoLongerCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, err := config.LoadClient(filepath.Join(createDirectory(t).Path, provision.AdminFileName))
		require.NoError(t, err)
		endpoint, err := LoadEndpoint(settings)
		require.NoError(t, err)
		var dialCount atomic.Int64
		endpoint.Dial = func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		pool := NewPool(endpoint, func() *clusterpb.ClusterMap { return nil })
		defer pool.Close()
		_, err = requestIdentity(t.Context(), pool)
		require.ErrorContains(t, err, "connection refused")
		time.Sleep(2 * idleTimeout)
		require.Positive(t, dialCount.Swap(0))
		time.Sleep(idleTimeout)
		require.Zero(t, dialCount.Load())
	})
}
