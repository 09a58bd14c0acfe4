package devcluster

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
)

const (
	// connectTimeout ends a connection attempt that a partition blocks.
	connectTimeout        = 10 * time.Second
	maxConnectRequestSize = 4 << 10
)

// network is the set of HTTP CONNECT proxies of one cluster.
type network struct {
	*netsim.Partitions
	roundTrips netsim.RoundTrips
	// isDirectInRegion makes the proxies redirect each connection within a region to its destination.
	isDirectInRegion bool
	// forwarders is indexed by the region of the host that connects.
	forwarders map[string]*forwarder
	// destinations maps a node's address to its netsim.Host. The proxies refuse other addresses.
	destinations sync.Map
	// lossCounts maps the name of a host to its number of calls of discardSentData.
	lossCounts sync.Map
	goroutines sync.WaitGroup
}

// errDirectPath is the result of connect for a connection that needs no tunnel.
var errDirectPath = errors.New("the destination is in the same region")

// startForwarders precedes serveProxy. The forwarders stop when ctx ends.
func (network *network) startForwarders(ctx context.Context) error {
	network.forwarders = map[string]*forwarder{}
	for _, region := range netsim.Regions() {
		started, err := newForwarder()
		if err != nil {
			return fmt.Errorf("start the proxies of %s: %w", region, err)
		}
		network.forwarders[region] = started
		network.goroutines.Go(func() {
			if err := started.run(ctx, network.Partitions); err != nil {
				slog.Error("proxies stopped", "region", region, "error", err)
			}
		})
	}
	return nil
}

// serveProxy serves the outgoing connections of source until ctx ends.
func (network *network) serveProxy(ctx context.Context, listener net.Listener, source netsim.Host) {
	network.AddHost(source.Name)
	context.AfterFunc(ctx, func() { listener.Close() })
	network.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				if ctx.Err() == nil {
					slog.Error("proxy stopped", "host", source.Name, "error", err)
				}
				return
			}
			network.goroutines.Go(func() { network.serveTunnel(ctx, connection.(*net.TCPConn), source) })
		}
	})
}

func (network *network) serveTunnel(ctx context.Context, client *net.TCPConn, source netsim.Host) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	server, destination, err := network.connect(ctx, client, source)
	if errors.Is(err, errDirectPath) {
		fmt.Fprintf(client, "HTTP/1.1 %d %v\r\n\r\n", transport.StatusConnectDirectly, err)
		return
	} else if err != nil {
		fmt.Fprintf(client, "HTTP/1.1 502 %v\r\n\r\n", err)
		return
	}
	defer server.Close()
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	err = network.forwarders[source.Region].addTunnel(client, server, network.newPath(source, destination), network.newPath(destination, source))
	if err != nil && ctx.Err() == nil {
		slog.Error("proxy cannot forward a connection", "host", source.Name, "error", err)
	}
}

// connect reads the request and takes as long as a TCP handshake with the destination would.
func (network *network) connect(ctx context.Context, client net.Conn, source netsim.Host) (*net.TCPConn, netsim.Host, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(client, maxConnectRequestSize)))
	if err != nil {
		return nil, netsim.Host{}, errors.New("malformed request")
	}
	entry, _ := network.destinations.Load(request.Host)
	destination, isNode := entry.(netsim.Host)
	if request.Method != http.MethodConnect || !isNode {
		return nil, destination, fmt.Errorf("%q is not a started node of this dev cluster", request.Host)
	}
	if network.isDirectInRegion && source.Region == destination.Region {
		return nil, destination, errDirectPath
	}
	time.Sleep(network.roundTrips.Get(source.Region, destination.Region))
	if err := cmp.Or(network.WaitForPath(ctx, source, destination), network.WaitForPath(ctx, destination, source)); err != nil {
		return nil, destination, err
	}
	server, err := (&net.Dialer{}).DialContext(ctx, "tcp", request.Host)
	if err != nil {
		return nil, destination, err
	}
	return server.(*net.TCPConn), destination, nil
}

func (network *network) newPath(from, to netsim.Host) *path {
	lossCount := network.getLossCount(from.Name)
	initialCount := lossCount.Load()
	return &path{
		partitions: network.Partitions, from: from, to: to, baseDelay: network.roundTrips.Get(from.Region, to.Region) / 2,
		isSenderLost: func() bool { return lossCount.Load() != initialCount },
	}
}

// discardSentData drops what the host called name has sent and a delay or partition still holds, as the loss of its machine would.
func (network *network) discardSentData(name string) { network.getLossCount(name).Add(1) }

func (network *network) getLossCount(name string) *atomic.Int64 {
	count, _ := network.lossCounts.LoadOrStore(name, new(atomic.Int64))
	return count.(*atomic.Int64)
}
