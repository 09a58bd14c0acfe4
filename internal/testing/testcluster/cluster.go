// Package testcluster runs a whole cluster inside a test process, on an
// in-memory network and in-memory disks. The regions are east, west and europe,
// and the nodes are east-node-0 and so on. KIVO_TEST_LOG sets the log level.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/node/server"
	"github.com/kivane/kivo/internal/testing/memnet"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// Defaults are smaller than in production, because idle replicas cost CPU time for each virtual second.
const (
	defaultShardCount          = 4
	defaultPlacementGroupCount = 8
	defaultCacheSize           = 8 << 20
	// DataDirectory is the path of the data directory on each node's Disk.
	DataDirectory = "/data"
	// healthTimeout bounds WaitUntilHealthy.
	healthTimeout = 5 * time.Minute
)

// Options describe a cluster. Zero fields select 1 node per region, 4 shards,
// 8 placement groups and the default round-trip times.
type Options struct {
	NodesPerRegion      int
	ShardCount          int
	PlacementGroupCount int
	RoundTrips          *netsim.RoundTrips
	// Node is the template of the node settings, such as Capacity.
	Node config.Node
	// WrapFS, if set, wraps a node's disk at each start, to inject errors.
	WrapFS func(nodeName string, disk vfs.FS) vfs.FS
	// SupportedVersion, if set, is what the nodes report as their latest cluster version, until SetSupportedVersion.
	SupportedVersion volume.ClusterVersion
}

// Cluster is a running cluster. Its methods fail the test on errors. Faults must come from one goroutine at a time.
type Cluster struct {
	// Directory has the configuration files, and issues further certificates.
	Directory *provision.Directory
	Network   *memnet.Network
	Logger    *slog.Logger

	t       testing.TB
	options Options
	admin   *Client

	mu          sync.Mutex
	machines    []*machine
	clientCount int
}

// Run calls test with a healthy cluster in a synctest bubble, where time is virtual.
func Run(t *testing.T, options Options, test func(t *testing.T, cluster *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, options)
		cluster.WaitUntilHealthy()
		test(t, cluster)
	})
}

// Start starts a cluster, inside or outside a synctest bubble, and stops it when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	settings := provision.NewCluster(netsim.Regions())
	settings.ShardCount = cmp.Or(options.ShardCount, defaultShardCount)
	settings.PlacementGroupCount = cmp.Or(options.PlacementGroupCount, defaultPlacementGroupCount)
	for index := range cmp.Or(options.NodesPerRegion, 1) {
		for _, region := range settings.Regions {
			provision.AddInitialMember(settings, region, fmt.Sprintf("%s-node-%d:7400", region, index))
		}
	}
	options.Node.DataDirectory = DataDirectory
	options.Node.CacheSize = cmp.Or(options.Node.CacheSize, defaultCacheSize)
	directory, err := provision.Create(t.TempDir(), settings, options.Node)
	require.NoError(t, err)

	var level slog.Level
	require.NoError(t, level.UnmarshalText([]byte(cmp.Or(os.Getenv("KIVO_TEST_LOG"), "info"))))
	cluster := &Cluster{
		Directory: directory,
		Network:   memnet.New(*cmp.Or(options.RoundTrips, new(netsim.DefaultRoundTrips()))),
		Logger:    slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: level})),
		t:         t,
		options:   options,
	}
	cluster.admin = cluster.newClient("admin", settings.Regions[0], filepath.Join(directory.Path, provision.AdminFileName))
	t.Cleanup(func() {
		for _, machine := range cluster.findMachines(netsim.AllTargets) {
			cluster.stopMachine(machine)
		}
	})
	for _, member := range settings.Nodes {
		cluster.addMachine(member)
	}
	cluster.Start(netsim.AllTargets)
	for _, member := range settings.Nodes {
		cluster.Node(member.Name).AllowBootstrap()
	}
	return cluster
}

// AddNode writes the configuration of a node that is not an initial member, and starts
// it on an empty disk. The caller adds it to the cluster map.
func (cluster *Cluster) AddNode(member config.Member) {
	cluster.t.Helper()
	settings := cluster.options.Node
	settings.Member = member
	require.NoError(cluster.t, cluster.Directory.WriteNode(settings))
	cluster.addMachine(member)
	cluster.Start(member.Name)
}

// Node returns the running node called name, or nil if it is stopped.
func (cluster *Cluster) Node(name string) *server.Node { return cluster.findMachine(name).node.Load() }

// Disk returns the current disk of the node called name.
func (cluster *Cluster) Disk(name string) *vfs.MemFS { return cluster.findMachine(name).disk }

// Metrics returns the metrics of the current run of the node called name.
func (cluster *Cluster) Metrics(name string) prometheus.Gatherer {
	return cluster.findMachine(name).metrics
}

// Client is a client's host and configuration. Its name is a target for Partition.
type Client struct {
	Name       string
	Region     string
	ConfigPath string
	// Endpoint has the credentials of ConfigPath, and Dial for the in-memory network.
	transport.Endpoint
	host *memnet.Host
}

// Disconnect closes the client's connections and refuses new ones, as if its process were killed.
func (client *Client) Disconnect() { client.host.Close() }

// NewClient adds a client host to region.
func (cluster *Cluster) NewClient(region string) *Client {
	cluster.t.Helper()
	cluster.mu.Lock()
	name := fmt.Sprintf("%s-%d", region, cluster.clientCount)
	cluster.clientCount++
	cluster.mu.Unlock()
	return cluster.newClient(name, region, provision.GetClientPath(cluster.Directory.Path, region))
}

// NewClientWithIdentity is NewClient with a new certificate for identity, whose name becomes that of the host.
func (cluster *Cluster) NewClientWithIdentity(region string, identity pki.Identity) *Client {
	cluster.t.Helper()
	require.NoError(cluster.t, cluster.Directory.WriteIdentity(identity, config.Client{Region: region}))
	return cluster.newClient(identity.Name, region, provision.GetClientPath(cluster.Directory.Path, identity.Name))
}

// Admin returns the administrator's host, which is in east.
func (cluster *Cluster) Admin() *Client { return cluster.admin }

func (cluster *Cluster) newClient(name, region, configPath string) *Client {
	cluster.t.Helper()
	settings, err := config.LoadClient(configPath)
	require.NoError(cluster.t, err)
	endpoint, err := transport.LoadEndpoint(settings)
	require.NoError(cluster.t, err)
	host := cluster.Network.NewHost(name, region)
	endpoint.Dial = host.Dial
	return &Client{Name: name, Region: region, ConfigPath: configPath, Endpoint: endpoint, host: host}
}

// GetStatus returns what `kivo status` would show on the Admin host.
func (cluster *Cluster) GetStatus() *health.Status {
	cluster.t.Helper()
	collector := cluster.newCollector()
	defer collector.Close()
	return collector.GetStatus(cluster.t.Context())
}

// WaitUntilHealthy waits until everything has three current copies.
func (cluster *Cluster) WaitUntilHealthy() {
	cluster.t.Helper()
	collector := cluster.newCollector()
	defer collector.Close()
	ctx, cancel := context.WithTimeout(cluster.t.Context(), healthTimeout)
	defer cancel()
	_, err := collector.WaitUntilHealthy(ctx)
	require.NoError(cluster.t, err)
}

func (cluster *Cluster) newCollector() *health.Collector {
	cluster.t.Helper()
	collector, err := health.NewCollector(cluster.admin.Endpoint)
	require.NoError(cluster.t, err)
	return collector
}
