package transport

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// pingInterval applies to partners: the nodes that share a Raft group or a placement group with this one.
	pingInterval = 100 * time.Millisecond
	// pongTimeout is the silence after which the link to a partner is down. Pongs arrive
	// every pingInterval whatever the round-trip time. A relay therefore takes over
	// before a Raft election timeout ends.
	pongTimeout = 350 * time.Millisecond
	// stallTimeout is the silence of the urgent connection after which the normal one is pinged too.
	stallTimeout = 150 * time.Millisecond
	// otherPingsPerTick is shared by the other nodes, so that a node's pings do not
	// grow with the cluster. Their timeouts grow with their interval.
	otherPingsPerTick = 4
	// startupPeriod is the time that a new mesh allows its links to connect before it uses relays.
	startupPeriod = time.Second
	// roundTripWindow is the period of the minimum that removes queueing delay from round-trip
	// times. A rebuild keeps a link's queue full for minutes, which must not move the hub.
	roundTripWindow = 10 * time.Minute
)

var errNoPong = errors.New("no reply to pings")

// meshPeer is the state of the links to one node.
type meshPeer struct {
	mesh           *Mesh
	node           volume.NodeID
	name           string
	region         volume.Region
	urgent, normal *meshLink

	isDirect  atomic.Bool
	roundTrip atomic.Int64
	view      atomic.Pointer[meshpb.Pong] // The last pong, or nil.

	// Used only by the receiver of the urgent link.
	samples windowedMinimum

	// Used only by Mesh.Run.
	stop         context.CancelFunc
	lastDownTime time.Duration
	// pingPeriod is the number of ticks between two pings, and periodChangeTime when it was last set.
	pingPeriod       int
	periodChangeTime time.Duration
	// isStalled is set while only the normal connection answers.
	isStalled bool
}

func newMeshPeer(mesh *Mesh, member *clusterpb.Node) *meshPeer {
	peer := &meshPeer{mesh: mesh, node: volume.NodeID(member.GetId()), name: member.GetName(), region: volume.Region(member.GetRegion())}
	peer.urgent, peer.normal = newMeshLink(peer, urgentFlushInterval), newMeshLink(peer, 0)
	return peer
}

func (peer *meshPeer) start(ctx context.Context, links *sync.WaitGroup) {
	ctx, peer.stop = context.WithCancel(ctx)
	links.Go(func() { peer.urgent.run(ctx) })
	links.Go(func() { peer.normal.run(ctx) })
}

func (peer *meshPeer) getLink(channel Channel) *meshLink {
	if channel&Urgent != 0 {
		return peer.urgent
	}
	return peer.normal
}

// isNormalLinkVerified reports whether the normal link has answered since the
// urgent link was last down. The silence of the normal link is no failure, because
// it may be slow from its own load; but after an outage each TCP
// connection recovers at its own retransmission timeout.
func (peer *meshPeer) isNormalLinkVerified() bool {
	return time.Duration(peer.normal.lastPongTime.Load()) > peer.lastDownTime
}

// assignPingPeriods runs when the cluster map changes.
func (mesh *Mesh) assignPingPeriods(peers peerTable, clusterMap *clusterpb.ClusterMap) {
	isPartner := map[volume.NodeID]bool{}
	for _, placement := range clustermap.GetPlacements(clusterMap) {
		if clustermap.IsMember(placement, mesh.self) {
			for _, node := range append(slices.Clone(placement.GetNodes()), placement.GetIncomingNode()) {
				isPartner[volume.NodeID(node)] = peers[volume.NodeID(node)] != nil
			}
		}
	}
	otherCount := 0
	for node := range peers {
		if !isPartner[node] {
			otherCount++
		}
	}
	for node, peer := range peers {
		period := 1
		if !isPartner[node] {
			period = (otherCount + otherPingsPerTick - 1) / otherPingsPerTick
		}
		if period != peer.pingPeriod && peer.isDirect.Load() {
			peer.periodChangeTime = mesh.readClock()
		}
		peer.pingPeriod = period
	}
}

// isSilent reports whether link has not answered for timeout, scaled to the peer's ping period.
func (peer *meshPeer) isSilent(link *meshLink, now, timeout time.Duration) bool {
	lastPongTime := time.Duration(link.lastPongTime.Load())
	if link == peer.urgent {
		lastPongTime = max(lastPongTime, peer.periodChangeTime)
	}
	return lastPongTime == 0 || now-lastPongTime > timeout*time.Duration(peer.pingPeriod)
}

func (peer *meshPeer) sendPings(tickCount int) {
	if (tickCount+int(peer.node))%peer.pingPeriod != 0 {
		return
	}
	peer.urgent.enqueue(nil)
	// One lost packet stalls a TCP connection for a retransmission timeout, and rarely both at once.
	if !peer.isNormalLinkVerified() || peer.isSilent(peer.urgent, peer.mesh.readClock(), stallTimeout) {
		peer.normal.enqueue(nil)
	}
}

func (peer *meshPeer) recordPong(link *meshLink, pong *meshpb.Pong) {
	now := peer.mesh.readClock()
	if link == peer.urgent {
		peer.roundTrip.Store(max(int64(peer.samples.add(now, now-time.Duration(pong.GetPingTime()))), 1))
	}
	peer.view.Store(pong)
	link.lastPongTime.Store(int64(now))
}

func (peer *meshPeer) updateHealth(now time.Duration) {
	isDirect := !peer.isSilent(peer.urgent, now, pongTimeout)
	peer.isStalled = !isDirect && peer.roundTrip.Load() != 0 && !peer.isSilent(peer.normal, now, pongTimeout)
	isDirect = isDirect || peer.isStalled
	if !isDirect {
		peer.lastDownTime = now
	}
	if peer.isDirect.Swap(isDirect) == isDirect {
		return
	}
	if isDirect {
		peer.mesh.logger.Info("link is up", "peer", peer.name, "round_trip", time.Duration(peer.roundTrip.Load()))
	} else {
		peer.mesh.logger.Warn("link is down", "peer", peer.name, "error", peer.mesh.GetLinkError(peer.node))
	}
}

// GetLinkError returns why the direct link to node is down, or nil if it works.
func (mesh *Mesh) GetLinkError(node volume.NodeID) error {
	if mesh.IsDirect(node) {
		return nil
	}
	if peer := mesh.findPeer(node); peer != nil {
		if err := peer.urgent.lastError.Load(); err != nil {
			return *err
		}
	}
	return errNoPong
}

// updateRoutes derives link health, relays, round-trip times and the hub from the latest pongs.
func (mesh *Mesh) updateRoutes(peers peerTable) {
	now := mesh.readClock()
	view := &meshpb.Pong{RegionRoundTrips: make([]int64, volume.RegionCount)}
	var directPeers []*meshPeer
	var roundTrips linkRoundTrips
	for _, node := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[node]
		if peer.updateHealth(now); !peer.isDirect.Load() {
			continue
		}
		directPeers = append(directPeers, peer)
		view.DirectNodes = append(view.DirectNodes, uint32(node))
		roundTrip := peer.roundTrip.Load()
		if shortest := &view.RegionRoundTrips[peer.region]; *shortest == 0 || roundTrip < *shortest {
			*shortest = roundTrip
		}
		pong := peer.view.Load()
		roundTrips.addView(peer.region, pong.GetRegionRoundTrips())
		mesh.hub.merge(hubChoice{volume.Region(pong.GetHub()), pong.GetHubEpoch()})
	}
	roundTrips.addView(mesh.region, view.GetRegionRoundTrips())
	mesh.hub.observe(now, roundTrips)
	if !slices.Contains(roundTrips[:], 0) {
		mesh.completeRoundTrips.Store(&roundTrips)
	}
	view.Hub, view.HubEpoch = uint32(mesh.hub.choice.region), mesh.hub.choice.epoch
	previous := mesh.view.Swap(view)
	hasChanged := !slices.Equal(previous.GetDirectNodes(), view.GetDirectNodes())
	if previous.GetHub() != view.GetHub() {
		hasChanged = true
		mesh.logger.Info("hub changed", "hub", mesh.pool.endpoint.Cluster.Regions[view.GetHub()])
	}
	for _, peer := range peers {
		wasReachable := mesh.IsReachable(peer.node)
		peer.updateRelays(directPeers)
		hasChanged = hasChanged || mesh.IsReachable(peer.node) != wasReachable
	}
	if hasChanged {
		close(*mesh.changed.Swap(new(make(chan struct{}))))
	}
}

func (peer *meshPeer) updateRelays(directPeers []*meshPeer) {
	var urgentRelay, normalRelay *meshLink
	// A link that has never worked is usually still connecting, and relaying would only lose messages at the switch.
	isStarting := peer.urgent.lastPongTime.Load() == 0 && peer.mesh.readClock() < startupPeriod
	isDirect := peer.isDirect.Load()
	if !isStarting && (!isDirect || (peer.normal.relay.Load() != nil && !peer.isNormalLinkVerified())) {
		if relay := peer.selectRelay(directPeers); relay != nil {
			normalRelay = relay.normal
			if !isDirect {
				urgentRelay = relay.urgent
			}
		}
	}
	if peer.isStalled {
		urgentRelay = peer.normal
	}
	peer.urgent.relay.Store(urgentRelay)
	peer.normal.relay.Store(normalRelay)
}

// selectRelay returns a node with direct links to both ends, or nil. It keeps the
// current relay if possible, and otherwise spreads pairs of nodes over the candidates.
func (peer *meshPeer) selectRelay(directPeers []*meshPeer) *meshPeer {
	var candidates []*meshPeer
	for _, candidate := range directPeers {
		if slices.Contains(candidate.view.Load().GetDirectNodes(), uint32(peer.node)) {
			candidates = append(candidates, candidate)
		}
	}
	if current := peer.normal.relay.Load(); current != nil && slices.Contains(candidates, current.peer) {
		return current.peer
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[int(peer.node+peer.mesh.self)%len(candidates)]
}
