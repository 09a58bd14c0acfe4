package client_test

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

// testClient is a client whose helpers fail the test on errors.
type testClient struct {
	*client.Client
	t       *testing.T
	host    *testcluster.Client
	metrics *prometheus.Registry
}

func runWithCluster(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, test)
}

func connectClient(t *testing.T, cluster *testcluster.Cluster, region string, adjustments ...func(*client.Options)) *testClient {
	t.Helper()
	connected := &testClient{t: t, host: cluster.NewClient(region), metrics: prometheus.NewRegistry()}
	options := testclient.GetOptions(cluster, connected.host)
	options.Registerer = connected.metrics
	for _, adjust := range adjustments {
		adjust(&options)
	}
	connected.Client = testclient.ConnectWithOptions(t, options)
	return connected
}

// generateData returns size bytes that depend only on seed.
func generateData(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	return data
}

func (c *testClient) save(name string, data []byte) {
	c.t.Helper()
	require.NoError(c.t, c.WriteFile(c.t.Context(), name, data, 0o644))
}

func (c *testClient) open(name string, flags int) *client.File {
	c.t.Helper()
	file, err := c.OpenFile(c.t.Context(), name, flags, 0o644)
	require.NoError(c.t, err)
	return file
}

func (c *testClient) stat(name string) client.Attributes {
	c.t.Helper()
	attributes, err := c.Resolve(c.t.Context(), name)
	require.NoError(c.t, err)
	return attributes
}

func (c *testClient) listNames(name string) []string {
	c.t.Helper()
	entries, err := c.ReadDir(c.t.Context(), name)
	require.NoError(c.t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func (c *testClient) requireContent(name string, expected []byte) {
	c.t.Helper()
	actual, err := c.ReadFile(c.t.Context(), name)
	require.NoError(c.t, err)
	require.Len(c.t, actual, len(expected), name)
	require.True(c.t, bytes.Equal(expected, actual), "content of %s differs", name)
}

func (c *testClient) requireAbsent(name string) {
	c.t.Helper()
	_, err := c.Lstat(c.t.Context(), name)
	require.ErrorIs(c.t, err, syscall.ENOENT)
}

// getMetric returns the sum of the counters or gauges called name.
func (c *testClient) getMetric(name string) float64 {
	c.t.Helper()
	families, err := c.metrics.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == name {
			var sum float64
			for _, metric := range family.GetMetric() {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
			return sum
		}
	}
	require.FailNow(c.t, "no such metric", name)
	return 0
}

// countRequests returns the number of metadata requests that the client sends during run.
func (c *testClient) countRequests(run func()) int {
	c.t.Helper()
	before := c.getMetric("kivo_client_metadata_requests_total")
	run()
	return int(c.getMetric("kivo_client_metadata_requests_total") - before)
}

func writeAll(t *testing.T, file *client.File, data []byte) {
	t.Helper()
	_, err := file.Write(data)
	require.NoError(t, err)
}

// waitUntil polls condition for one minute of virtual time.
var waitUntil = poll.Poller{Interval: 50 * time.Millisecond, Timeout: time.Minute}.WaitUntil
