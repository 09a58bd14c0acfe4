// Package transport carries all traffic between Kivo processes: gRPC over
// mutual TLS, with one connection per node and traffic class, and a connection
// of its own for each stream that carries many small messages.
package transport

import (
	"context"
	"net"
	"time"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
)

const (
	// ProtocolVersion is sent with every call. A server refuses any other version.
	ProtocolVersion = "3"
	// MaxMessageSize is the largest encoded gRPC message, in bytes.
	MaxMessageSize = 16 << 20

	// Static windows let the first large message on a stream arrive in one round trip.
	streamWindowSize     = 32 << 20
	connectionWindowSize = 64 << 20
	// ioBufferSize is the most that one read or write passes between gRPC and TLS.
	ioBufferSize = 128 << 10

	// A connection is closed when a keepalive ping, or any TCP segment, stays
	// unacknowledged for keepaliveTimeout. gRPC permits no client interval below 10 s.
	serverKeepaliveInterval = 5 * time.Second
	clientKeepaliveInterval = 10 * time.Second
	keepaliveTimeout        = 5 * time.Second
	handshakeTimeout        = 5 * time.Second

	protocolHeader    = "kivo-protocol"
	fingerprintHeader = "kivo-cluster"
)

// Dialer opens a byte stream to a node's address.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// Endpoint is one process's access to a cluster.
type Endpoint struct {
	Cluster     *config.Cluster
	Credentials *pki.Credentials
	Dial        Dialer
	// NeedsWarmup makes new wide-area streams open their congestion windows with padding.
	NeedsWarmup bool
}

// LoadEndpoint returns the endpoint of a client or administrator.
func LoadEndpoint(client *config.Client) (Endpoint, error) { return NewEndpoint(client.Connection) }

// NewEndpoint loads the credentials of connection and returns an endpoint that dials over TCP.
func NewEndpoint(connection config.Connection) (Endpoint, error) {
	credentials, err := pki.LoadCredentials(connection.Cluster.ID, connection.TLS)
	if err != nil {
		return Endpoint{}, err
	}
	endpoint := Endpoint{Cluster: connection.Cluster, Credentials: credentials, Dial: DialTCP}
	if connection.Proxy != "" {
		endpoint.Dial = NewProxyDialer(connection.Proxy)
	}
	return endpoint, nil
}
