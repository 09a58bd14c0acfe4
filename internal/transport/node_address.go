package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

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

// dialNode returns the first connection to an address of node. The handshake then verifies the node.
func (pool *Pool) dialNode(ctx context.Context, node volume.NodeID) (net.Conn, error) {
	switch addresses := pool.listAddresses(node); len(addresses) {
	case 0:
		return nil, fmt.Errorf("node ID %d is not in the cluster map", node)
	case 1:
		return pool.endpoint.Dial(ctx, addresses[0])
	default:
		firstCtx, cancel := context.WithTimeout(ctx, firstAddressTimeout)
		defer cancel()
		connection, firstErr := pool.endpoint.Dial(firstCtx, addresses[0])
		if firstErr == nil {
			return connection, nil
		}
		connection, err := pool.endpoint.Dial(ctx, addresses[1])
		if err != nil {
			return nil, errors.Join(firstErr, err)
		}
		return connection, nil
	}
}
