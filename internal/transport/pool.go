package transport

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Class is a kind of traffic. Classes use separate connections, so that one never queues behind another.
type Class uint8

// The traffic classes.
const (
	ClassHeartbeat Class = iota
	ClassMetadata
	ClassBulk
)

// idleTimeout closes a connection without calls. It also ends the attempts to reconnect to a removed node.
const idleTimeout = 5 * time.Minute

// reconnectBackoff stays below 500 ms, jitter included.
var reconnectBackoff = backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 400 * time.Millisecond}

var errPoolClosed = status.Error(codes.Canceled, "connection pool is closed")

// MapSource returns the current cluster map.
type MapSource func() *clusterpb.ClusterMap

// Pool holds the outgoing connections of a process. They are opened on first
// use, and look up the node's address again whenever they reconnect.
type Pool struct {
	endpoint Endpoint
	getMap   MapSource
	headers  callHeaders
	// preferredAddresses maps the volume.NodeID of a node with two addresses to the one that nodeDialer tries first.
	preferredAddresses sync.Map
	// ctx ends at Close. goroutines are those of the dedicated streams.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mu          sync.RWMutex
	connections map[connectionKey]*pooledConnection // nil after Close.
}

type connectionKey struct {
	node  volume.NodeID
	class Class
}

// NewPool returns a pool with no connections.
func NewPool(endpoint Endpoint, getMap MapSource) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{
		ctx:         ctx,
		cancel:      cancel,
		endpoint:    endpoint,
		getMap:      getMap,
		headers:     newCallHeaders(endpoint.Cluster),
		connections: map[connectionKey]*pooledConnection{},
	}
}

func newCallHeaders(cluster *config.Cluster) callHeaders {
	return callHeaders{protocolHeader: ProtocolVersion, fingerprintHeader: cluster.Fingerprint()}
}

// Get returns a connection to node without blocking. Calls on it fail with
// Unavailable while node is unknown or refuses connections.
func (pool *Pool) Get(node volume.NodeID, class Class) grpc.ClientConnInterface {
	key := connectionKey{node, class}
	pool.mu.RLock()
	connection := pool.connections[key]
	pool.mu.RUnlock()
	if connection != nil {
		return connection
	}
	connection, err := pool.addConnection(key)
	if err != nil {
		return failedConnection{err}
	}
	return connection
}

// Close closes all connections. Pending and later calls fail with Canceled.
func (pool *Pool) Close() {
	pool.mu.Lock()
	connections := pool.connections
	pool.connections = nil
	pool.mu.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
	pool.cancel()
	pool.goroutines.Wait()
}

func (pool *Pool) addConnection(key connectionKey) (*pooledConnection, error) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.connections == nil {
		return nil, errPoolClosed
	}
	if connection := pool.connections[key]; connection != nil {
		return connection, nil
	}
	dialer := pool.newNodeDialer(key.node, "h2")
	connection, err := grpc.NewClient(fmt.Sprintf("passthrough:///node-%d", key.node),
		grpc.WithContextDialer(dialer.dialNode),
		grpc.WithTransportCredentials(dialer),
		grpc.WithPerRPCCredentials(pool.headers),
		grpc.WithDefaultCallOptions(grpc.CallContentSubtype(codecName), grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.MaxCallSendMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithWriteBufferSize(ioBufferSize),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: clientKeepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithDisableRetry(),
	)
	if err != nil {
		return nil, err
	}
	pool.connections[key] = &pooledConnection{connection, pool, key}
	return pool.connections[key], nil
}

// failedConnection fails every call with err.
type failedConnection struct{ err error }

func (failed failedConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return failed.err
}

func (failed failedConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, failed.err
}
