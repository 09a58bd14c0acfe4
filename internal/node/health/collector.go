// Package health gathers the reports of all nodes and evaluates the state of the cluster.
package health

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	reportTimeout = 4 * time.Second
	pollInterval  = 250 * time.Millisecond
)

// Collector asks nodes for their reports. It needs an admin certificate.
type Collector struct {
	// Pool and ClusterMap follow the newest map that a node of the current history has reported.
	Pool       *transport.Pool
	ClusterMap *clustermap.Holder
	clusterID  string
	initialMap *clusterpb.ClusterMap
}

// result is a node's report, or the reason why there is none.
type result struct {
	report *statuspb.Report
	err    error
	// isExcluded is set by markExcludedNodes.
	isExcluded bool
}

// NewCollector returns a collector, which must be closed.
func NewCollector(endpoint transport.Endpoint) (*Collector, error) {
	initialMap, err := endpoint.Cluster.NewInitialMap()
	if err != nil {
		return nil, err
	}
	if identity := endpoint.Credentials.Identity(); identity.Role != pki.RoleAdmin {
		return nil, fmt.Errorf("the configuration has the certificate of %s: expected an admin certificate, as in admin.yaml", identity)
	}
	holder := clustermap.NewHolder(initialMap)
	return &Collector{Pool: transport.NewPool(endpoint, holder.Get), ClusterMap: holder, clusterID: endpoint.Cluster.ID, initialMap: initialMap}, nil
}

// Close closes the collector's connections.
func (collector *Collector) Close() { collector.Pool.Close() }

// GetStatus asks every node of the newest cluster map once.
func (collector *Collector) GetStatus(ctx context.Context) *Status {
	results := map[volume.NodeID]*result{}
	for {
		clusterMap := collector.ClusterMap.Get()
		var requests sync.WaitGroup
		for _, member := range clusterMap.GetNodes() {
			if node := volume.NodeID(member.GetId()); results[node] == nil && !clustermap.IsRemoved(member) {
				pending := &result{}
				results[node] = pending
				requests.Go(func() { pending.report, pending.err = collector.requestReport(ctx, node) })
			}
		}
		requests.Wait()
		collector.adoptMap(results)
		if collector.ClusterMap.Get() == clusterMap {
			return newStatus(collector.clusterID, clusterMap, results)
		}
	}
}

// adoptMap publishes the newest map of the nodes that are not excluded. Only a quorum of the control log can lower the version.
func (collector *Collector) adoptMap(results map[volume.NodeID]*result) {
	hasQuorum, newest := markExcludedNodes(results), collector.initialMap
	for _, node := range slices.Sorted(maps.Keys(results)) {
		if reported := results[node].report.GetClusterMap(); !results[node].isExcluded && reported.GetVersion() > newest.Version {
			newest = reported
		}
	}
	if !collector.ClusterMap.Update(newest) && hasQuorum && !proto.Equal(newest, collector.ClusterMap.Get()) {
		collector.ClusterMap.Reset(newest)
	}
}

// WaitUntilHealthy polls until the cluster is healthy or ctx ends. It returns the last status in both cases.
func (collector *Collector) WaitUntilHealthy(ctx context.Context) (*Status, error) {
	status := collector.GetStatus(ctx)
	for !status.IsHealthy {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return status, fmt.Errorf("cluster is not healthy: %s", strings.Join(status.Problems, "; "))
		}
		// A poll that ctx interrupts would report every node as unreachable.
		if next := collector.GetStatus(ctx); ctx.Err() == nil {
			status = next
		}
	}
	return status, nil
}

func (collector *Collector) requestReport(ctx context.Context, node volume.NodeID) (*statuspb.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := statuspb.NewStatusClient(collector.Pool.Get(node, transport.ClassMetadata)).GetReport(ctx, &statuspb.ReportRequest{})
	if err != nil {
		return nil, err
	}
	if err := clustermap.Validate(report.GetClusterMap()); err != nil {
		return nil, fmt.Errorf("node reported an invalid cluster map: %w", err)
	}
	return report, nil
}
