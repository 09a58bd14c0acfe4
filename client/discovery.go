package client

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const rediscoveryInterval = 5 * time.Second

var errNodesDiscovered = errors.New("discovery has reported further nodes")

// discoverAndConnect repeats connectInodeClient whenever discovery reports further nodes before a session is open.
// It returns the registry of the last attempt, because a failed one leaves its metrics registered.
func discoverAndConnect(
	ctx context.Context, endpoint transport.Endpoint, region volume.Region, options Options,
) (inodes *InodeClient, metrics *prometheus.Registry, err error) {
	for {
		if endpoint.Cluster, err = transport.DiscoverNodes(ctx, endpoint); err != nil {
			options.Logger.Warn("discovery is incomplete", "error", err)
		}
		metrics = prometheus.NewRegistry()
		attemptOptions := options
		attemptOptions.Registerer = metrics
		attemptCtx, cancel := context.WithCancelCause(ctx)
		go watchDiscovery(attemptCtx, endpoint, cancel)
		inodes, err = connectInodeClient(attemptCtx, endpoint, region, &attemptOptions)
		if cancel(nil); err == nil || !errors.Is(context.Cause(attemptCtx), errNodesDiscovered) {
			return inodes, metrics, err
		}
	}
}

// watchDiscovery calls cancel once discovery reports a node that endpoint lacks.
func watchDiscovery(ctx context.Context, endpoint transport.Endpoint, cancel context.CancelCauseFunc) {
	for len(endpoint.Cluster.Discovery) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rediscoveryInterval):
		}
		if transport.HasUnlistedNodes(ctx, endpoint) {
			cancel(errNodesDiscovered)
		}
	}
}
