package chunkserver

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// reportInterval is how often a node asks each peer for its report.
const reportInterval = time.Second

// getReportLocked describes this node for the writers' choice of groups.
func (replica *replica) getReportLocked() *chunkpb.NodeReport {
	usage := replica.store.GetUsage()
	report := &chunkpb.NodeReport{
		Capacity:         uint64(usage.LiveBytes + usage.FreeBytes),
		Free:             uint64(usage.FreeBytes),
		MapVersion:       replica.state.mapVersion,
		DelayNanoseconds: int64(replica.state.load.delay),
		IsDiskHung:       replica.isHung(anyAccess),
		Weight:           replica.state.load.computeWeight(usage.FreeBytes, usage.LiveBytes+usage.FreeBytes),
	}
	for _, group := range replica.state.groups {
		if !group.canAcknowledge && group.placement.IsAssigned(replica.config.Node) {
			report.UnreadyGroups = append(report.UnreadyGroups, uint32(group.id))
		}
	}
	return report
}

// runReports is apart from runPulls, which waits for repair just when the load changes.
func (replica *replica) runReports(peer *peer) {
	for waitForSignal(peer.ctx, peer.reportSignal, reportInterval) {
		replica.state.Lock()
		request := &chunkpb.ReportRequest{Node: uint32(replica.config.Node), DelayNanoseconds: int64(peer.outboundDelay)}
		replica.state.Unlock()
		// Failures show in the exchanges of changes.
		_ = replica.callNode(peer.ctx, peer.id, func(ctx context.Context) error {
			report, err := chunkpb.NewReplicationClient(replica.config.Pool.Get(peer.id, transport.ClassMetadata)).GetReport(ctx, request)
			if err == nil {
				replica.state.Lock()
				peer.report = report
				replica.state.Unlock()
			}
			return err
		})
	}
}

func (replica *replica) serveReport(request *chunkpb.ReportRequest) *chunkpb.NodeReport {
	replica.state.Lock()
	defer replica.state.Unlock()
	if peer := replica.state.peers[volume.NodeID(request.Node)]; peer != nil {
		peer.inboundDelay = time.Duration(request.DelayNanoseconds)
	}
	return replica.getReportLocked()
}

// measureLoadLocked runs once per maintenanceInterval.
func (replica *replica) measureLoadLocked() {
	var sample loadSample
	for _, peer := range replica.state.peers {
		if !peer.isDirect() {
			peer.outboundDelay, peer.inboundDelay = 0, 0
			continue
		}
		peer.outboundDelay = smoothDelay(peer.outboundDelay, peer.puts.GetMaxDelay())
		sample.outboundDelays = append(sample.outboundDelays, peer.outboundDelay)
		sample.inboundDelays = append(sample.inboundDelays, peer.inboundDelay)
		if peer.region == replica.config.Region && peer.report != nil {
			sample.regionDelays = append(sample.regionDelays, time.Duration(peer.report.DelayNanoseconds))
		}
	}
	replica.state.load.update(sample, maintenanceInterval)
}

// getHealthLocked returns this node's view of all nodes, and publishes its digest.
func (replica *replica) getHealthLocked() *chunkpb.Health {
	self := replica.config.Node
	nodes := map[volume.NodeID]*chunkpb.NodeHealth{self: {Node: uint32(self), IsReachable: true, Report: replica.getReportLocked()}}
	for node, peer := range replica.state.peers {
		roundTrip, _ := replica.config.Links.RoundTrip(node)
		nodes[node] = &chunkpb.NodeHealth{Node: uint32(node), IsReachable: peer.isServing(), RoundTripNanoseconds: int64(roundTrip), Report: peer.report}
	}
	health := &chunkpb.Health{}
	for _, node := range slices.Sorted(maps.Keys(nodes)) {
		health.Nodes = append(health.Nodes, nodes[node])
	}
	health.Digest = computeDigest(health.Nodes)
	replica.healthDigest.Store(health.Digest)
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
		}
	}
	return xxh3.Hash(encodeIntegers(integers...))
}
