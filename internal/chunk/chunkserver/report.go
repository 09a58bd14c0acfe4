package chunkserver

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// reportInterval is how often a node asks each peer for its report.
const reportInterval = time.Second

// reporter exchanges the reports of space and load, by which writers choose groups.
type reporter struct {
	*openStore
	view *clusterView
	// load is guarded by view.mu.
	load loadState
	// healthDigest is at most maintenanceInterval old.
	healthDigest atomic.Uint64
}

// getStoreReportLocked is getReportLocked without the groups that are unready only because they are unsafe.
func (reporter *reporter) getStoreReportLocked() *chunkpb.NodeReport {
	usage := reporter.store.GetUsage()
	return &chunkpb.NodeReport{
		Capacity:         uint64(usage.LiveBytes + usage.FreeBytes),
		Free:             uint64(usage.FreeBytes),
		MapVersion:       reporter.view.groups.mapVersion,
		DelayNanoseconds: int64(reporter.load.delay),
		IsDiskHung:       reporter.isHung(anyAccess),
		Weight:           reporter.load.computeWeight(usage.FreeBytes, usage.LiveBytes+usage.FreeBytes),
		UnreadyGroups:    reporter.view.groups.listUnreadyGroups(),
		IncompleteGroups: reporter.view.groups.listIncompleteGroups(),
		UnlinkedNodes:    reporter.view.peers.listUnlinked(),
	}
}

// isAnyNodeShort reports whether a node was last known to have less than a quarter of its space free.
func (reporter *reporter) isAnyNodeShort() bool {
	reporter.view.mu.Lock()
	defer reporter.view.mu.Unlock()
	isShort := func(report *chunkpb.NodeReport) bool { return report != nil && report.Free <= report.Capacity/4 }
	for _, peer := range reporter.view.peers.byID {
		if isShort(peer.report) {
			return true
		}
	}
	return isShort(reporter.getStoreReportLocked())
}

// runReports is apart from runPulls, which waits for repair just when the load changes.
func (reporter *reporter) runReports(peer *peer) {
	for waitForSignal(peer.ctx, peer.reportSignal, reportInterval) {
		reporter.view.mu.Lock()
		request := &chunkpb.ReportRequest{Node: uint32(reporter.config.Node), DelayNanoseconds: int64(peer.outboundDelay)}
		reporter.view.mu.Unlock()
		// Failures show in the exchanges of changes.
		_ = reporter.view.callNode(peer.ctx, peer.id, func(ctx context.Context) error {
			report, err := chunkpb.NewReplicationClient(reporter.config.Pool.Get(peer.id, transport.ClassMetadata)).GetReport(ctx, request)
			if err == nil {
				reporter.view.mu.Lock()
				peer.report = report
				reporter.view.mu.Unlock()
			}
			return err
		})
	}
}

func (reporter *reporter) serveReport(request *chunkpb.ReportRequest) *chunkpb.NodeReport {
	reporter.view.mu.Lock()
	defer reporter.view.mu.Unlock()
	if peer := reporter.view.peers.byID[volume.NodeID(request.Node)]; peer != nil {
		peer.inboundDelay = time.Duration(request.DelayNanoseconds)
	}
	return reporter.getReportLocked()
}

// measureLoad runs once per maintenanceInterval.
func (reporter *reporter) measureLoad() {
	reporter.view.mu.Lock()
	defer reporter.view.mu.Unlock()
	var sample loadSample
	for _, peer := range reporter.view.peers.byID {
		if !peer.isDirect() {
			peer.outboundDelay, peer.inboundDelay = 0, 0
			continue
		}
		peer.outboundDelay = smoothDelay(peer.outboundDelay, peer.puts.GetMaxDelay())
		sample.outboundDelays = append(sample.outboundDelays, peer.outboundDelay)
		sample.inboundDelays = append(sample.inboundDelays, peer.inboundDelay)
		if peer.region == reporter.config.Region && peer.report != nil {
			sample.regionDelays = append(sample.regionDelays, time.Duration(peer.report.DelayNanoseconds))
		}
	}
	reporter.load.update(sample, maintenanceInterval)
}

// getHealth returns this node's view of all nodes, and publishes its digest.
func (reporter *reporter) getHealth() *chunkpb.Health {
	reporter.view.mu.Lock()
	defer reporter.view.mu.Unlock()
	self := reporter.config.Node
	nodes := map[volume.NodeID]*chunkpb.NodeHealth{self: {Node: uint32(self), IsReachable: true, Report: reporter.getReportLocked()}}
	for node, peer := range reporter.view.peers.byID {
		roundTrip, _ := reporter.config.Links.RoundTrip(node)
		nodes[node] = &chunkpb.NodeHealth{Node: uint32(node), IsReachable: peer.isServing(), RoundTripNanoseconds: int64(roundTrip), Report: peer.report}
	}
	health := &chunkpb.Health{}
	for _, node := range slices.Sorted(maps.Keys(nodes)) {
		health.Nodes = append(health.Nodes, nodes[node])
	}
	health.Digest = computeDigest(health.Nodes)
	reporter.healthDigest.Store(health.Digest)
	return health
}

// computeDigest covers what the choice of a group depends on, and nothing that differs between nodes that agree on that.
func computeDigest(nodes []*chunkpb.NodeHealth) uint64 {
	var integers []uint64
	for _, node := range nodes {
		if report := node.GetReport(); node.IsReachable && !report.GetIsDiskHung() {
			integers = append(integers, math.MaxUint64, uint64(node.Node), uint64(report.GetWeight()), report.GetMapVersion())
			for _, group := range report.GetUnreadyGroups() {
				integers = append(integers, uint64(group))
			}
			for _, group := range report.GetIncompleteGroups() {
				integers = append(integers, math.MaxUint64-2, uint64(group))
			}
			for _, other := range report.GetUnlinkedNodes() {
				integers = append(integers, math.MaxUint64-1, uint64(other))
			}
		}
	}
	return xxh3.Hash(encodeIntegers(integers...))
}
