package devcluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
)

const testRoundTrip = 30 * time.Millisecond

// connectThroughProxy returns both ends of a connection from east to west, and east's dialer.
func connectThroughProxy(t testing.TB, options ...func(*network)) (proxies *network, dial transport.Dialer, east, west net.Conn) {
	proxies = &network{Partitions: netsim.NewPartitions(), roundTrips: netsim.DefaultRoundTrips()}
	for _, option := range options {
		option(proxies)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { cancel(); proxies.goroutines.Wait() })
	require.NoError(t, proxies.startForwarders(ctx))
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxies.serveProxy(ctx, proxy, netsim.Host{Name: "east-0", Region: "east"})
	node, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer node.Close()
	proxies.destinations.Store(node.Addr().String(), netsim.Host{Name: "west-node-0", Region: "west"})
	dial = transport.NewProxyDialer(proxy.Addr().String())
	east, err = dial(ctx, node.Addr().String())
	require.NoError(t, err)
	west, err = node.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { east.Close(); west.Close() })
	return proxies, dial, east, west
}

func transferByte(t testing.TB, from, to net.Conn) {
	_, err := from.Write([]byte{1})
	require.NoError(t, err)
	_, err = to.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestProxyAddsADelayAndDiscardsTheDataOfALostHost(t *testing.T) {
	proxies, _, east, west := connectThroughProxy(t)
	const delay = 5 * testRoundTrip
	require.NoError(t, proxies.Delay("east-0>*", delay))
	startTime := time.Now()
	transferByte(t, east, west)
	require.GreaterOrEqual(t, time.Since(startTime), delay)

	require.NoError(t, proxies.Partition("east-0"))
	_, err := east.Write([]byte("lost"))
	require.NoError(t, err)
	require.NoError(t, east.Close())
	proxies.discardSentData("east-0")
	require.NoError(t, proxies.Heal(netsim.AllTargets))
	received, err := io.ReadAll(west)
	require.NoError(t, err)
	require.Empty(t, received)
}

func TestProxyDelaysAndHoldsTraffic(t *testing.T) {
	proxies, _, east, west := connectThroughProxy(t)
	startTime := time.Now()
	transferByte(t, east, west)
	transferByte(t, west, east)
	require.GreaterOrEqual(t, time.Since(startTime), testRoundTrip)

	require.NoError(t, proxies.Partition("east>west"))
	transferByte(t, west, east)
	_, err := east.Write([]byte("held"))
	require.NoError(t, err)
	require.NoError(t, east.Close())
	require.NoError(t, west.SetReadDeadline(time.Now().Add(5*testRoundTrip)))
	_, err = west.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, proxies.Heal("east>west"))
	require.NoError(t, west.SetReadDeadline(time.Time{}))
	content, err := io.ReadAll(west)
	require.NoError(t, err)
	require.Equal(t, "held", string(content))
}

func TestProxyConnectsOnlyToNodes(t *testing.T) {
	_, dial, _, _ := connectThroughProxy(t)
	other, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	_, err = dial(t.Context(), other.Addr().String())
	require.ErrorContains(t, err, "is not a started node")
}

func TestProxyKeepsTheDataOfAReceiverThatReadsLate(t *testing.T) {
	_, _, east, west := connectThroughProxy(t)
	sent := make([]byte, 32<<20) // This exceeds the buffers of the sockets.
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	_, err := east.Write(sent)
	require.NoError(t, err)
	require.NoError(t, east.Close())
	received, err := io.ReadAll(west)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received), "received %d bytes of %d, or other ones", len(received), len(sent))
}

func TestProxyRedirectsOnlyConnectionsWithinARegion(t *testing.T) {
	proxies, dial, _, _ := connectThroughProxy(t, func(proxies *network) { proxies.isDirectInRegion = true })
	for region, isDirect := range map[string]bool{"east": true, "west": false} {
		node, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		proxies.destinations.Store(node.Addr().String(), netsim.Host{Name: region + "-node-1", Region: region})
		connection, err := dial(t.Context(), node.Addr().String())
		require.NoError(t, err)
		require.Equal(t, isDirect, connection.RemoteAddr().String() == node.Addr().String(), region)
		require.NoError(t, errors.Join(connection.Close(), node.Close()))
	}
	for target, isAllowed := range map[string]bool{"east": true, "east-west": true, "east>*": true, "east-0": false, "west>east-node-0": false} {
		require.Equal(t, isAllowed, isBetweenRegions(target), target)
	}
}

func BenchmarkProxyRoundTrip(b *testing.B) {
	_, _, east, west := connectThroughProxy(b)
	for b.Loop() {
		transferByte(b, east, west)
		transferByte(b, west, east)
	}
}

func BenchmarkProxyThroughput(b *testing.B) {
	const transferSize = 1 << 30
	_, _, east, west := connectThroughProxy(b)
	b.SetBytes(transferSize)
	for b.Loop() {
		go func() {
			block := make([]byte, 1<<20)
			for range transferSize / len(block) {
				_, _ = east.Write(block)
			}
		}()
		_, err := io.CopyN(io.Discard, west, transferSize)
		require.NoError(b, err)
	}
}
