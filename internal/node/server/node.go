// Package server assembles the subsystems of a node and manages their lifecycle.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// Options are a node's configuration and its access to the outside. Restart and those for tests are optional.
type Options struct {
	Config   *config.Node
	Endpoint transport.Endpoint
	// Listener is closed when the node stops or fails to start.
	Listener net.Listener
	FS       vfs.FS
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	// Restart replaces the process with a new run of the same node. It returns only if that fails.
	Restart func()
	// SupportedVersion replaces LatestClusterVersion in what the node reports, so that a test can imitate an older build.
	SupportedVersion volume.ClusterVersion
}

// Node is a running server. Each subsystem has a start method and an embedded
// struct in its own file. Start methods run before the node accepts
// connections, and must not wait for the network.
type Node struct {
	Options
	ID         volume.NodeID
	Region     volume.Region
	ClusterMap *clustermap.Holder
	Services   *transport.Server
	Pool       *transport.Pool
	Mesh       *transport.Mesh

	raftArea
	controlArea
	chunksArea
	shardsArea
	maintenanceArea
	diskArea
	statusArea

	// ctx ends when the node stops or fails.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// hasMoved is set if the data directory was first used under another address.
	hasMoved   bool
	drainHooks []func(context.Context)
	stopHooks  []func() error
}

// Start opens the data directory and starts serving.
func Start(options Options) (*Node, error) {
	options.SupportedVersion = cmp.Or(options.SupportedVersion, volume.LatestClusterVersion)
	node := &Node{Options: options, ID: options.Config.ID}
	node.ctx, node.cancel = context.WithCancelCause(context.Background())
	for _, start := range []func() error{
		node.checkCertificate, node.openDataDirectory, node.releaseBallastIfNeeded, node.discoverNodes, node.startTransport,
		node.startRaft, node.startControl, node.startChunks, node.startShards, node.startMaintenance, node.startStatus,
		node.startSnapshots, node.startDiskChecks, node.startStoreMetrics, node.runRaft,
	} {
		if err := start(); err != nil {
			return nil, errors.Join(err, node.Stop())
		}
	}
	node.Go(func(ctx context.Context) error {
		node.Mesh.Run(ctx)
		return nil
	})
	node.Go(func(context.Context) error { return node.Services.Serve(node.Listener) })
	node.Go(node.watchDiscovery)
	return node, nil
}

func (node *Node) checkCertificate() error {
	if identity := node.Endpoint.Credentials.Identity(); identity.Role != pki.RoleNode || identity.Node != node.ID {
		return fmt.Errorf("certificate %s is for %s, not for node %q with ID %d", node.Config.TLS.Certificate, identity, node.Config.Name, node.ID)
	}
	return nil
}

func (node *Node) startTransport() error {
	initialMap, err := node.Endpoint.Cluster.NewInitialMap()
	if err != nil {
		return err
	}
	if node.Region, err = node.Config.Cluster.FindRegion(node.Config.Region); err != nil {
		return err
	}
	node.ClusterMap = clustermap.NewHolder(initialMap)
	node.Services = transport.NewServer(node.Endpoint)
	transport.RegisterDiscovery(node.Services, node.ClusterMap.Get)
	node.Pool = transport.NewPool(node.Endpoint, node.ClusterMap.Get)
	node.Mesh = transport.NewMesh(node.Services, node.Pool, node.Region, node.Logger, node.Metrics)
	return nil
}

// DataPath returns the path of name in the data directory.
func (node *Node) DataPath(name string) string {
	return node.FS.PathJoin(node.Config.DataDirectory, name)
}

// Go calls run in a goroutine. Its context ends when the node stops, and Stop
// waits for it before it calls the stop hooks. An earlier error fails the node.
func (node *Node) Go(run func(ctx context.Context) error) {
	node.goroutines.Go(func() {
		if err := run(node.ctx); err != nil {
			node.Fail(err)
		}
	})
}

// Fail records a fatal error and closes Done. It has no effect on a node that is already stopping.
func (node *Node) Fail(err error) { node.cancel(err) }

// OnDrain adds a hook to Drain. Only start methods may call it.
func (node *Node) OnDrain(hook func(ctx context.Context)) {
	node.drainHooks = append(node.drainHooks, hook)
}

// OnStop adds a hook that releases resources. Hooks run in reverse order, after
// all calls and goroutines have returned. Only start methods may call it.
func (node *Node) OnStop(hook func() error) { node.stopHooks = append(node.stopHooks, hook) }

// Done is closed when the node has failed or Stop was called.
func (node *Node) Done() <-chan struct{} { return node.ctx.Done() }

// drainTimeout bounds Drain.
const drainTimeout = 5 * time.Second

// Drain hands the node's work to other nodes, so that a following Stop delays
// no client. The hooks run in reverse order, while the node still serves.
func (node *Node) Drain() {
	ctx, cancel := context.WithTimeout(node.ctx, drainTimeout)
	defer cancel()
	for _, hook := range slices.Backward(node.drainHooks) {
		hook(ctx)
	}
}

var errStopped = errors.New("node stopped")

// Stop closes all connections and releases all resources. It returns the error
// that failed the node, if any. It must be called exactly once.
func (node *Node) Stop() error {
	node.cancel(errStopped)
	if node.Services != nil {
		node.Pool.Close()
		node.Services.Stop()
	}
	node.Listener.Close()
	node.goroutines.Wait()
	var failures []error
	if cause := context.Cause(node.ctx); !errors.Is(cause, errStopped) {
		failures = append(failures, cause)
	}
	for _, hook := range slices.Backward(node.stopHooks) {
		failures = append(failures, hook())
	}
	return errors.Join(failures...)
}
