// Package memnet is an in-memory network with delays and silent partitions. It works inside testing/synctest.
package memnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/tools/netsim"
)

const (
	// localDelay is the least one-way delay. Without it, a retry loop would never advance virtual time.
	localDelay    = 50 * time.Microsecond
	acceptBacklog = 1024
)

// Network connects hosts. A partition holds data, as TCP does, and delivers it when it heals.
type Network struct {
	*netsim.Partitions
	roundTrips netsim.RoundTrips

	mu        sync.Mutex
	listeners map[string]*listener // By address. A closed listener stays until it is replaced.
}

// New returns a network without hosts.
func New(roundTrips netsim.RoundTrips) *Network {
	return &Network{Partitions: netsim.NewPartitions(), roundTrips: roundTrips, listeners: map[string]*listener{}}
}

// Host is one run of a process on the network.
type Host struct {
	netsim.Host
	network *Network

	// Guarded by network.mu.
	connections map[*connection]bool // nil after Close.
	// isClosed fails all writes at once, so that the process cannot react to the end of one connection on another.
	isClosed atomic.Bool
}

// NewHost adds a process in one of netsim.Regions. A restarted process is a new Host with the same name.
func (network *Network) NewHost(name, region string) *Host {
	network.AddHost(name)
	return &Host{Host: netsim.Host{Name: name, Region: region}, network: network, connections: map[*connection]bool{}}
}

// Close closes the host's connections and refuses new ones, as the kernel does
// for a killed process. Its listeners block until their owners close them.
func (host *Host) Close() {
	host.isClosed.Store(true)
	host.network.mu.Lock()
	connections := host.connections
	host.connections = nil
	host.network.mu.Unlock()
	for connection := range connections {
		connection.Close()
	}
}

// Listen accepts connections to address, which is any string.
func (host *Host) Listen(address string) net.Listener {
	host.network.mu.Lock()
	defer host.network.mu.Unlock()
	created := &listener{host: host, address: address, backlog: make(chan *connection, acceptBacklog), closed: make(chan struct{})}
	host.network.listeners[address] = created
	return created
}

// Dial connects to address after one round trip. It blocks during a partition.
func (host *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	network := host.network
	refused := fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	network.mu.Lock()
	target := network.listeners[address]
	network.mu.Unlock()
	if target == nil {
		return nil, refused
	}
	outbound, inbound := network.newPipe(host.Host, target.host.Host), network.newPipe(target.host.Host, host.Host)
	for _, direction := range []*pipe{outbound, inbound} {
		select {
		case <-time.After(direction.delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err := network.WaitForPath(ctx, direction.from, direction.to); err != nil {
			return nil, err
		}
	}

	network.mu.Lock()
	defer network.mu.Unlock()
	target = network.listeners[address]
	if host.connections == nil || target.host.connections == nil || target.isClosed || len(target.backlog) == acceptBacklog {
		return nil, refused
	}
	local := &connection{host: host, incoming: inbound, outgoing: outbound}
	remote := &connection{host: target.host, incoming: outbound, outgoing: inbound}
	host.connections[local], target.host.connections[remote] = true, true
	target.backlog <- remote
	return local, nil
}

type listener struct {
	host     *Host
	address  string
	backlog  chan *connection
	closed   chan struct{}
	isClosed bool // Guarded by network.mu.
}

func (listener *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-listener.backlog:
		return accepted, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *listener) Close() error {
	listener.host.network.mu.Lock()
	if !listener.isClosed {
		listener.isClosed = true
		close(listener.closed)
	}
	listener.host.network.mu.Unlock()
	for {
		select {
		case pending := <-listener.backlog:
			pending.Close()
		default:
			return nil
		}
	}
}

func (listener *listener) Addr() net.Addr { return address(listener.address) }

type address string

func (address) Network() string { return "memory" }

func (address address) String() string { return string(address) }
