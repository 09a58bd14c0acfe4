package transport

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/testing/memnet"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

// The node IDs of a fixture.
const (
	east volume.NodeID = iota + 1
	west
	europe
)

// fixture is three nodes that run only the mesh and an admin service, inside a synctest bubble.
type fixture struct {
	t          *testing.T
	network    *memnet.Network
	directory  *provision.Directory
	clusterMap *clusterpb.ClusterMap
	// configure, if set, changes the endpoint of each node that starts.
	configure func(*Endpoint)
	meshes    map[volume.NodeID]*Mesh
	stops     map[volume.NodeID]func()
}

func createDirectory(t *testing.T) *provision.Directory {
	cluster := provision.NewCluster(netsim.Regions())
	for _, region := range cluster.Regions {
		provision.AddInitialMember(cluster, region, region+":7400")
	}
	directory, err := provision.Create(t.TempDir(), cluster, config.Node{})
	require.NoError(t, err)
	return directory
}

func newFixture(t *testing.T, roundTrips netsim.RoundTrips) *fixture {
	nodes := &fixture{
		t: t, network: memnet.New(roundTrips), directory: createDirectory(t),
		meshes: map[volume.NodeID]*Mesh{}, stops: map[volume.NodeID]func(){},
	}
	var err error
	nodes.clusterMap, err = nodes.directory.Cluster.NewInitialMap()
	require.NoError(t, err)
	for _, node := range []volume.NodeID{east, west, europe} {
		nodes.startNode(node)
	}
	// The first node's connections are refused until the others listen.
	time.Sleep(startupPeriod)
	return nodes
}

func (nodes *fixture) getMap() *clusterpb.ClusterMap { return nodes.clusterMap }

func (nodes *fixture) startNode(node volume.NodeID) {
	member := nodes.directory.Cluster.Nodes[node-1]
	settings, err := config.LoadNode(provision.GetNodePath(nodes.directory.Path, member.Name))
	require.NoError(nodes.t, err)
	endpoint, err := NewEndpoint(settings.Connection)
	require.NoError(nodes.t, err)
	host := nodes.network.NewHost(member.Name, member.Region)
	endpoint.Dial = host.Dial
	if nodes.configure != nil {
		nodes.configure(&endpoint)
	}
	server, pool, listener := NewServer(endpoint), NewPool(endpoint, nodes.getMap), host.Listen(member.Address)
	statuspb.RegisterStatusServer(server.Allow(pki.RoleAdmin), identityService{})
	mesh := NewMesh(server, pool, volume.Region(node-1), slog.New(slog.DiscardHandler), prometheus.NewRegistry())

	ctx, cancel := context.WithCancel(nodes.t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { mesh.Run(ctx) })
	goroutines.Go(func() { assert.NoError(nodes.t, server.Serve(listener)) })
	nodes.meshes[node], nodes.stops[node] = mesh, sync.OnceFunc(func() {
		cancel()
		pool.Close()
		server.Stop()
		goroutines.Wait()
	})
	nodes.t.Cleanup(nodes.stops[node])
}

// loadEndpoint returns an endpoint in east for the client configuration at path.
func (nodes *fixture) loadEndpoint(path string) Endpoint {
	settings, err := config.LoadClient(path)
	require.NoError(nodes.t, err)
	endpoint, err := LoadEndpoint(settings)
	require.NoError(nodes.t, err)
	endpoint.Dial = nodes.network.NewHost("client", "east").Dial
	return endpoint
}

func (nodes *fixture) loadAdminEndpoint() Endpoint {
	return nodes.loadEndpoint(filepath.Join(nodes.directory.Path, provision.AdminFileName))
}

func (nodes *fixture) newPool(endpoint Endpoint) *Pool {
	pool := NewPool(endpoint, nodes.getMap)
	nodes.t.Cleanup(pool.Close)
	return pool
}

// identityService returns the caller's identity in the version field.
type identityService struct {
	statuspb.UnimplementedStatusServer
}

func (identityService) GetReport(ctx context.Context, _ *statuspb.ReportRequest) (*statuspb.Report, error) {
	return &statuspb.Report{Version: PeerIdentity(ctx).String()}, nil
}

func requestIdentity(ctx context.Context, pool *Pool) (string, error) {
	report, err := statuspb.NewStatusClient(pool.Get(west, ClassMetadata)).GetReport(ctx, &statuspb.ReportRequest{})
	return report.GetVersion(), err
}
