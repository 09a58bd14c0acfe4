package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"
)

func TestCongestionControlFollowsTrafficDensity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer local.Close()
		go io.Copy(io.Discard, remote) //nolint:errcheck // The copy ends when local is closed.
		var switches []string
		connection := &switchingConnection{
			Conn: local, lastWriteTime: time.Now(), setAlgorithm: func(algorithm string) { switches = append(switches, algorithm) },
		}
		writeEvery := func(interval time.Duration) {
			for range 2 * busyPeriod / interval {
				time.Sleep(interval)
				_, err := connection.Write([]byte{0})
				require.NoError(t, err)
			}
		}
		writeEvery(idleGap / 2)
		require.Empty(t, switches)
		writeEvery(idleGap)
		require.Equal(t, []string{"bbr"}, switches)
		writeEvery(idleGap / 2)
		require.Equal(t, []string{"bbr", "cubic"}, switches)
	})
}

func TestWarmupOpensEveryConnectionAndLosesNoMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		nodes.stops[east]()
		nodes.needsWarmup = true
		nodes.startNode(east)
		flow := newNumberedFlow(nodes, east, west, 1)
		flow.sendFor(time.Second)
		require.Zero(t, flow.checkOrderAndCountLosses(t))
		pool := nodes.meshes[east].pool
		pool.mu.RLock()
		defer pool.mu.RUnlock()
		require.Len(t, pool.connections, 2*(len([]Class{ClassMetadata, ClassSmallChunks})+MediumConnectionCount+BulkConnectionCount))
		for key, connection := range pool.connections {
			require.Equal(t, connectivity.Ready, connection.GetState(), key)
		}
	})
}
