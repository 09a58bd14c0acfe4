package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/credentials"

	"github.com/kivane/kivo/internal/volume"
)

// firstAddressTimeout leaves the rest of handshakeTimeout to a node's second address.
const firstAddressTimeout = handshakeTimeout / 2

// listAddresses returns the address of node in the cluster file, and then another one that the node has
// announced in the cluster map. Processes restart one at a time after a change, so either can be the current one.
func (pool *Pool) listAddresses(node volume.NodeID) (addresses []string) {
	for _, entry := range pool.endpoint.Cluster.ListMembers() {
		if entry.ID == node {
			addresses = append(addresses, entry.Address)
		}
	}
	for _, member := range pool.getMap().GetNodes() {
		if volume.NodeID(member.GetId()) == node {
			addresses = append(addresses, member.GetAddress())
		}
	}
	return slices.Compact(addresses)
}

// nodeDialer opens and secures one connection to target at a time. Only the handshake identifies a node: another
// process may accept at its former address. So after a failed handshake, the pool's next dial starts at the other address.
type nodeDialer struct {
	rotatingTLS
	pool *Pool
	// lastAddresses holds the addresses of the last dial, starting with the one that accepted. It is nil if the node has only one.
	lastAddresses atomic.Pointer[[2]string]
}

func (pool *Pool) newNodeDialer(node volume.NodeID, protocol string) *nodeDialer {
	return &nodeDialer{rotatingTLS: rotatingTLS{pool.endpoint.Credentials, node, protocol}, pool: pool}
}

// dialNode returns the first connection to an address of the node.
func (dialer *nodeDialer) dialNode(ctx context.Context, _ string) (net.Conn, error) {
	pool := dialer.pool
	dialer.lastAddresses.Store(nil)
	addresses := pool.listAddresses(dialer.target)
	switch len(addresses) {
	case 0:
		return nil, fmt.Errorf("node ID %d is not in the cluster map", dialer.target)
	case 1:
		return pool.endpoint.Dial(ctx, addresses[0])
	}
	first, second := addresses[0], addresses[1]
	if preferred, _ := pool.preferredAddresses.Load(dialer.target); preferred == second {
		first, second = second, first
	}
	firstCtx, cancel := context.WithTimeout(ctx, firstAddressTimeout)
	defer cancel()
	connection, firstErr := pool.endpoint.Dial(firstCtx, first)
	if firstErr == nil {
		dialer.lastAddresses.Store(&[2]string{first, second})
		return connection, nil
	}
	connection, err := pool.endpoint.Dial(ctx, second)
	if err != nil {
		return nil, errors.Join(firstErr, err)
	}
	dialer.lastAddresses.Store(&[2]string{second, first})
	return connection, nil
}

func (dialer *nodeDialer) ClientHandshake(ctx context.Context, _ string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := dialer.rotatingTLS.ClientHandshake(ctx, "", connection)
	if addresses := dialer.lastAddresses.Load(); addresses != nil && err == nil {
		dialer.pool.preferredAddresses.Store(dialer.target, addresses[0])
	} else if addresses != nil {
		dialer.pool.preferredAddresses.Store(dialer.target, addresses[1])
	}
	return secured, info, err
}

func (dialer *nodeDialer) Clone() credentials.TransportCredentials { return dialer }
