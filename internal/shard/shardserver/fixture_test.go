package shardserver_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/driver"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
)

// All durations in these tests are virtual, so they count round trips and timeouts.
const (
	// minRoundTrip is the shortest round trip between two regions.
	minRoundTrip = 30 * time.Millisecond
	// quietPeriod exceeds the time without writes after which a subtree is leased whole.
	quietPeriod = 4 * time.Second
)

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

// runWithCluster calls test once east, the hub, leads every shard.
func runWithCluster(t *testing.T, test func(t *testing.T, cluster *fixture)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, started *testcluster.Cluster) {
		cluster := &fixture{started, t}
		cluster.waitUntil("east leads every shard", func() bool {
			return !slices.ContainsFunc(cluster.Node("east").GetShards().GetReplicas(), func(replica *driver.Driver) bool { return !replica.IsLeader() })
		})
		test(t, cluster)
	})
}

// dialHub returns a connection to the node in east, with the certificate of host.
func (cluster *fixture) dialHub(host *testcluster.Client) grpc.ClientConnInterface {
	pool := transport.NewPool(host.Endpoint, func() *clusterpb.ClusterMap { return nil })
	cluster.t.Cleanup(pool.Close)
	return pool.Get(cluster.Node("east").ID, transport.ClassMetadata)
}

func (cluster *fixture) pinOwner(inode client.Inode, region string) {
	cluster.t.Helper()
	request := &metapb.SetOwnerRequest{Inode: uint64(inode), AssignedRegion: new(uint32(slices.Index(netsim.Regions(), region))), IsPinned: true}
	_, err := metapb.NewOwnershipClient(cluster.dialHub(cluster.Admin())).SetOwner(cluster.t.Context(), request)
	require.NoError(cluster.t, err)
	cluster.waitForOwner(inode, region)
}

func (cluster *fixture) waitForOwner(inode client.Inode, region string) {
	cluster.t.Helper()
	service := metapb.NewOwnershipClient(cluster.dialHub(cluster.Admin()))
	cluster.waitUntil(fmt.Sprintf("%s owns inode %d", region, inode), func() bool {
		owner, err := service.GetOwner(cluster.t.Context(), &metapb.GetOwnerRequest{Inode: uint64(inode)})
		return err == nil && netsim.Regions()[owner.Location.OwnerRegion] == region
	})
}

func (cluster *fixture) waitUntil(description string, condition func() bool) {
	cluster.t.Helper()
	poll.Poller{Interval: 50 * time.Millisecond, Timeout: time.Minute}.WaitUntil(cluster.t, description, condition)
}

func measureDuration(run func()) time.Duration {
	startTime := time.Now()
	run()
	return time.Since(startTime)
}

// testClient fails the test on errors. As its own client.CacheObserver, it can delay its acknowledgements.
type testClient struct {
	*client.Client
	t                    *testing.T
	metrics              *prometheus.Registry
	acknowledgementDelay atomic.Int64
}

func (cluster *fixture) connectClient(region string) *testClient {
	cluster.t.Helper()
	host, connected := cluster.NewClient(region), &testClient{t: cluster.t, metrics: prometheus.NewRegistry()}
	options := testclient.GetOptions(cluster.Cluster, host)
	options.Name, options.Registerer, options.Observer = "mount-"+host.Name, connected.metrics, connected
	connected.Client = testclient.ConnectWithOptions(cluster.t, options)
	return connected
}

func (c *testClient) Invalidate(client.Invalidation) {
	select {
	case <-time.After(time.Duration(c.acknowledgementDelay.Load())):
	case <-c.t.Context().Done():
	}
}

func (*testClient) ExpireLeases(func(client.Inode) bool) {}

func (c *testClient) makeDirectory(name string) client.Inode {
	c.t.Helper()
	require.NoError(c.t, c.MkdirAll(c.t.Context(), name, 0o755))
	attributes, err := c.Resolve(c.t.Context(), name)
	require.NoError(c.t, err)
	return attributes.Inode
}

func (c *testClient) saveFile(name, content string) {
	c.t.Helper()
	require.NoError(c.t, c.WriteFile(c.t.Context(), name, []byte(content), 0o644))
}

func (c *testClient) requireContent(name, expected string) {
	c.t.Helper()
	content, err := c.ReadFile(c.t.Context(), name)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(content), name)
}

func (c *testClient) getRequestCount() float64 {
	c.t.Helper()
	families, err := c.metrics.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == "kivo_client_metadata_requests_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(c.t, "the client has no request counter")
	return 0
}

// cacheReads repeats read until it makes no request.
func (c *testClient) cacheReads(read func()) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		requestCount := c.getRequestCount()
		if read(); c.getRequestCount() == requestCount {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "the reads never became cached")
	}
}

func (c *testClient) cacheFile(name, expected string) {
	c.t.Helper()
	c.cacheReads(func() { c.requireContent(name, expected) })
}
