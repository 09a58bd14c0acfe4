package rafthost

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/volume"
)

var testRoundTrips = [3][3]time.Duration{
	{0, 30 * time.Millisecond, 70 * time.Millisecond},
	{30 * time.Millisecond, 0, 80 * time.Millisecond},
	{70 * time.Millisecond, 80 * time.Millisecond, 0},
}

type testLink struct {
	urgent, normal chan testPacket
	isCut          atomic.Bool
	lastPayload    atomic.Pointer[[]byte]
	// congestion is a time.Duration that delays normal packets, so that urgent ones overtake them.
	congestion atomic.Int64
	// delay is a time.Duration that delays all packets.
	delay              atomic.Int64
	dropsNormalPackets atomic.Bool
	// lossPercent is the share of packets that are dropped.
	lossPercent, packetCount atomic.Int64
	// failsPings makes the source report the link as down, although packets arrive.
	failsPings atomic.Bool
}

type testPacket struct {
	arrival time.Time
	payload []byte
}

func (cluster *testCluster) deliverPackets(packets <-chan testPacket, link *testLink, source, target volume.NodeID) {
	for packet := range packets {
		time.Sleep(time.Until(packet.arrival))
		if boot := cluster.boots[target].Load(); boot != nil && !link.isCut.Load() {
			boot.host.Receive(source, packet.payload)
		}
	}
}

func (boot *testBoot) getLink(target volume.NodeID) *testLink {
	return boot.cluster.links[[2]volume.NodeID{boot.node, target}]
}

func (boot *testBoot) Send(node volume.NodeID, payload []byte, isUrgent bool) {
	link := boot.getLink(node)
	link.lastPayload.Store(&payload)
	if boot.isDead.Load() || link.packetCount.Add(1)*37%100 < link.lossPercent.Load() || !isUrgent && link.dropsNormalPackets.Load() {
		return
	}
	packets, delay := link.urgent, testRoundTrips[getTestRegion(boot.node)][getTestRegion(node)]/2+time.Duration(link.delay.Load())
	if !isUrgent {
		packets, delay = link.normal, delay+time.Duration(link.congestion.Load())
	}
	select {
	case packets <- testPacket{time.Now().Add(delay), payload}:
	default:
	}
}

func (boot *testBoot) IsDirect(node volume.NodeID) bool {
	other := boot.cluster.boots[node].Load()
	return other != nil && !boot.getLink(node).isCut.Load() && !other.getLink(boot.node).isCut.Load() && !boot.getLink(node).failsPings.Load()
}

func (boot *testBoot) GetHub() volume.Region { return volume.Region(boot.cluster.hub.Load()) }

func (boot *testBoot) GetConnection(node volume.NodeID) grpc.ClientConnInterface {
	if other := boot.cluster.boots[node].Load(); other != nil && !boot.isDead.Load() && boot.IsDirect(node) {
		return other.connection
	}
	return brokenConnection{}
}

type brokenConnection struct{ grpc.ClientConnInterface }

func (brokenConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.New("node is unreachable")
}

func (cluster *testCluster) cutOneWay(source, target volume.NodeID) {
	cluster.links[[2]volume.NodeID{source, target}].isCut.Store(true)
}

func (cluster *testCluster) cutLink(left, right volume.NodeID) {
	cluster.cutOneWay(left, right)
	cluster.cutOneWay(right, left)
}

func (cluster *testCluster) isolate(node volume.NodeID) {
	for _, other := range cluster.getNodes() {
		cluster.cutLink(node, other)
	}
}

func (cluster *testCluster) heal() {
	for _, link := range cluster.links {
		link.isCut.Store(false)
		link.congestion.Store(0)
		link.delay.Store(0)
		link.dropsNormalPackets.Store(false)
		link.lossPercent.Store(0)
	}
	for node := range cluster.syncDelays {
		cluster.syncDelays[node].Store(0)
	}
}
