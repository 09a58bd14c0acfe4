package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// packetCounter counts the writes and reads on all connections of a client. The test network delivers each write by itself.
type packetCounter struct{ count atomic.Int64 }

type countedConnection struct {
	net.Conn
	counter *packetCounter
}

func (connection countedConnection) Write(data []byte) (int, error) {
	connection.counter.count.Add(1)
	return connection.Conn.Write(data)
}

func (connection countedConnection) Read(buffer []byte) (int, error) {
	defer connection.counter.count.Add(1)
	return connection.Conn.Read(buffer)
}

func (counter *packetCounter) install(options *client.Options) {
	dial := options.Dial
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return countedConnection{connection, counter}, err
	}
}

// countPackets returns the mean number of packets during repeatCount calls of run.
func (counter *packetCounter) countPackets(repeatCount int, run func(index int)) float64 {
	before := counter.count.Load()
	for index := range repeatCount {
		run(index)
	}
	return float64(counter.count.Load()-before) / float64(repeatCount)
}

func TestPacketsOfIdleClientAndOfSave(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		var counter packetCounter
		east := connectClient(t, cluster, "east", counter.install)
		for index := range 64 {
			require.NoError(t, east.Mkdir(t.Context(), fmt.Sprint(index), 0o755))
			east.listNames(fmt.Sprint(index))
		}
		idleCount := counter.countPackets(20, func(int) { time.Sleep(time.Second) })
		const repeatCount = 200
		start := time.Now()
		saveCount := counter.countPackets(repeatCount, func(index int) { east.save(fmt.Sprint("0/", index), []byte("inline")) })
		// Heartbeats and renewals continue meanwhile, in proportion to the duration of a save.
		saveCount -= idleCount * time.Since(start).Seconds() / repeatCount
		t.Logf("%.1f packets per idle second, %.2f per save", idleCount, saveCount)
		// Each of three nodes gets a heartbeat per second. The rest is for session renewals and keepalives.
		require.Less(t, idleCount, 12.0)
		// A lookup, the create, a write lease and the commit, each with its response.
		require.Less(t, saveCount, 8.25)
	})
}
