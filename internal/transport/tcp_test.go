package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestBothEndsBoundTheirRetransmissionTimeout(t *testing.T) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, connection := range []net.Conn{dialed, accepted} {
		if switching, isWrapped := connection.(*switchingConnection); isWrapped {
			connection = switching.Conn
		}
		socket, err := connection.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		var milliseconds int
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks TCP_RTO_MAX_MS")
		}
		require.EqualValues(t, maxRetransmissionTimeout.Milliseconds(), milliseconds)
	}
}

// countingConnection adds the size of its writes to writtenSize.
type countingConnection struct {
	net.Conn
	writtenSize *atomic.Int64
}

func (connection countingConnection) Write(data []byte) (int, error) {
	connection.writtenSize.Add(int64(len(data)))
	return connection.Conn.Write(data)
}

func TestWarmupPadsEachLinkOnceAndLosesNoMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		var writtenSize atomic.Int64
		nodes.stops[east]()
		nodes.configure = func(endpoint *Endpoint) {
			dial := endpoint.Dial
			endpoint.NeedsWarmup, endpoint.Dial = true, func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				return countingConnection{connection, &writtenSize}, err
			}
		}
		nodes.startNode(east)
		flow := newNumberedFlow(nodes, east, west, 1)
		flow.sendFor(3 * time.Second)
		require.Zero(t, flow.checkOrderAndCountLosses(t))
		const peerCount, paddingPerLink = 2, 2*lastPaddingSize - firstPaddingSize
		require.InEpsilon(t, peerCount*paddingPerLink, writtenSize.Load(), 0.05)
	})
}
