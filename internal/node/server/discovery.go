package server

import (
	"context"
	"errors"
	"time"

	"github.com/kivane/kivo/internal/transport"
)

const rediscoveryInterval = 15 * time.Second

var errNodesDiscovered = errors.New("discovery has found nodes that this node could not find at its start: restart it to contact them")

// discoverNodes extends the added nodes of the endpoint's cluster file. Disk validation treats them like those of the file.
func (node *Node) discoverNodes() error {
	cluster, err := transport.DiscoverNodes(node.ctx, node.Endpoint)
	if err != nil {
		node.Logger.Warn("discovery is incomplete", "error", err)
	}
	node.Endpoint.Cluster = cluster
	return nil
}

// watchDiscovery fails a node that has received no cluster map for rediscoveryInterval after discovery has reported
// further nodes. Disk validation fixes its first peers at the start, so only a restart contacts those.
func (node *Node) watchDiscovery(ctx context.Context) error {
	for hasUnlistedNodes := false; len(node.Endpoint.Cluster.Discovery) > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(rediscoveryInterval):
		}
		if node.ClusterMap.Get().GetVersion() > 1 {
			return nil
		}
		if hasUnlistedNodes {
			return errNodesDiscovered
		}
		hasUnlistedNodes = transport.HasUnlistedNodes(ctx, node.Endpoint)
	}
	return nil
}
