// Package testclient connects package client to a test cluster.
package testclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

const closeTimeout = time.Minute

// GetOptions returns the options of a client that runs on host.
func GetOptions(cluster *testcluster.Cluster, host *testcluster.Client) client.Options {
	return client.Options{ConfigPath: host.ConfigPath, Dial: host.Dial, Logger: cluster.Logger}
}

// Connect returns a client on a new host in region. It must close without an error at the end of the test.
func Connect(t *testing.T, cluster *testcluster.Cluster, region string) *client.Client {
	t.Helper()
	return ConnectWithOptions(t, GetOptions(cluster, cluster.NewClient(region)))
}

// ConnectWithOptions is Connect for adjusted options.
func ConnectWithOptions(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	return connectClient(t, options, closeTimeout, func(err error) { assert.NoError(t, err) })
}

// ConnectForFaults is ConnectWithOptions for a client that the test disconnects or makes lose writes, so that Close may fail.
func ConnectForFaults(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	return connectClient(t, options, time.Second, func(error) {})
}

func connectClient(t *testing.T, options client.Options, timeout time.Duration, checkClose func(error)) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		checkClose(connected.Close(ctx))
	})
	return connected
}
