package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/netsim"
)

const (
	localDelay = 100 * time.Microsecond
	// retransmissionTimeout is Linux's minimum. A lost segment delays itself and all later ones by it.
	retransmissionTimeout = 200 * time.Millisecond
	acceptBacklog         = 1024
)

// network is TCP between hosts: each direction of a connection delivers a prefix of what was written, in order.
type network struct {
	roundTrips netsim.RoundTrips
	// jitter is the largest random addition to a delay, as a fraction of it.
	jitter float64
	// hosts is indexed by name, which is also the address.
	hosts  map[string]*host
	faults []*linkFault
}

// route is one direction between two hosts.
type route struct {
	from, to *host
	*flow
}

// flow is what both directions of a connection share.
type flow struct {
	// id is random.
	id uint64
	// service is empty until a side has written one of serviceMarkers.
	service string
}

// serviceMarkers tell the kinds of connections apart by their first message: calls over HTTP/2, such as the renewals of
// sessions, and the dedicated streams of metadata, of chunks and between nodes.
var serviceMarkers = []string{"HTTP/2", "kivo.meta", chunkMarker, "kivo.mesh"}

const chunkMarker = "kivo.chunk"

// linkFault changes the routes for which isAffected reports true.
type linkFault struct {
	isAffected func(route) bool
	isBlocked  bool
	// isProxy means that something on the route acknowledges the blocked segments, so their connection does not time out.
	isProxy         bool
	delay           time.Duration
	lossProbability float64
}

// host is a machine on the network. It outlives its processes.
type host struct {
	network      *network
	name, region string
	// backlog is nil while no process listens.
	backlog      chan *connection
	connections  []*connection
	isPoweredOff bool
}

func (network *network) addHost(name, region string) *host {
	network.hosts[name] = &host{network: network, name: name, region: region}
	return network.hosts[name]
}

// addFault applies fault until remove is called.
func (network *network) addFault(fault *linkFault) (remove func()) {
	network.faults = append(network.faults, fault)
	return func() {
		network.faults = slices.DeleteFunc(network.faults, func(other *linkFault) bool { return other == fault })
	}
}

func (path route) reverse() route { return route{path.to, path.from, path.flow} }

func (path route) isBlocked() bool {
	return path.from.isPoweredOff || path.to.isPoweredOff ||
		slices.ContainsFunc(path.from.network.faults, func(fault *linkFault) bool { return fault.isBlocked && fault.isAffected(path) })
}

func (path route) hasProxy() bool {
	return slices.ContainsFunc(path.from.network.faults, func(fault *linkFault) bool { return fault.isProxy && fault.isAffected(path) })
}

// pickDelay returns the time that the next segment takes.
func (path route) pickDelay() time.Duration {
	network := path.from.network
	delay := max(network.roundTrips.Get(path.from.region, path.to.region)/2, localDelay)
	delay += time.Duration(float64(delay) * network.jitter * rand.Float64())
	for _, fault := range network.faults {
		if fault.isAffected(path) {
			for delay += fault.delay; rand.Float64() < fault.lossProbability; {
				delay += retransmissionTimeout
			}
		}
	}
	return delay
}

func (source *host) dial(ctx context.Context, address string) (net.Conn, error) {
	name, _, _ := net.SplitHostPort(address)
	if source.network.hosts[name] == nil {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.EHOSTUNREACH)
	}
	outbound := route{from: source, to: source.network.hosts[name], flow: &flow{id: rand.Uint64()}}
	for _, path := range []route{outbound, outbound.reverse()} {
		for delay, isDelivered := path.pickDelay(), false; !isDelivered; delay, isDelivered = retransmissionTimeout, !path.isBlocked() {
			if err := wait.Sleep(ctx, delay); err != nil {
				return nil, err
			}
		}
	}
	if backlog := outbound.to.backlog; len(backlog) == cap(backlog) {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	local, remote := newConnection(outbound), newConnection(outbound.reverse())
	local.peer, remote.peer = remote, local
	outbound.to.backlog <- remote
	return local, nil
}

// closeSockets does what the kernel does for a process that has ended. With dropsUnsent, segments in flight are lost.
func (source *host) closeSockets(dropsUnsent bool) {
	source.backlog = nil
	for _, open := range slices.Clone(source.connections) {
		if dropsUnsent {
			open.abort(net.ErrClosed)
		} else {
			_ = open.Close()
		}
	}
}

func (source *host) listen() net.Listener {
	source.backlog = make(chan *connection, acceptBacklog)
	return &listener{host: source, backlog: source.backlog}
}

type listener struct {
	host    *host
	backlog chan *connection
}

func (listener *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-listener.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (listener *listener) Close() error {
	if listener.host.backlog == listener.backlog {
		listener.host.backlog = nil
		close(listener.backlog)
	}
	return nil
}

func (listener *listener) Addr() net.Addr { return listener.host }

// Network implements net.Addr.
func (*host) Network() string { return "simulation" }

func (source *host) String() string { return source.name }
