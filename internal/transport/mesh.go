package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/volume"
)

// Channel selects the handler of a mesh message.
type Channel uint8

// Urgent is set in the channels whose messages use the heartbeat connection.
// They overtake other messages, and should be small.
const Urgent Channel = 1 << 7

// MaxPayloadSize is the largest mesh payload, in bytes.
const MaxPayloadSize = MaxMessageSize - 1<<10

// Handler receives the messages of a channel and owns payload. It must not
// block. Calls for one source node and urgency are serialized.
type Handler func(source volume.NodeID, payload []byte)

// Mesh sends one-way messages between nodes. A message may be lost, but is
// never duplicated and never delivered after a later one of the same urgency
// from the same process. While the direct link to a node is down, messages are
// relayed by a node that reaches both ends.
type Mesh struct {
	self        volume.NodeID
	region      volume.Region
	incarnation uint64
	pool        *Pool
	logger      *slog.Logger
	metrics     *meshMetrics
	startTime   time.Time
	handlers    [1 << 8]atomic.Pointer[Handler]

	peers atomic.Pointer[peerTable]
	// view is what this node reports in pongs. It is replaced on every tick.
	view atomic.Pointer[meshpb.Pong]
	// completeRoundTrips is the last measurement in which every link worked. It starts as zero.
	completeRoundTrips atomic.Pointer[linkRoundTrips]
	// changed is closed and replaced when the reachability of a node or the hub changes.
	changed atomic.Pointer[chan struct{}]
	// sources maps a sourceKey to its *sourceOrder. It includes nodes that the local cluster map lacks.
	sources sync.Map

	// Used only by Run.
	hub      hubSelector
	peersMap *clusterpb.ClusterMap // The map that peers was built from.
}

// peerTable is immutable.
type peerTable map[volume.NodeID]*meshPeer

// NewMesh registers the mesh service on server. Messages are queued until Run is called.
func NewMesh(server *Server, pool *Pool, region volume.Region, logger *slog.Logger, registerer prometheus.Registerer) *Mesh {
	mesh := &Mesh{
		self:        pool.endpoint.Credentials.Identity().Node,
		region:      region,
		incarnation: rand.Uint64(),
		pool:        pool,
		logger:      logger,
		startTime:   time.Now(),
	}
	mesh.peers.Store(&peerTable{})
	mesh.completeRoundTrips.Store(&linkRoundTrips{})
	mesh.changed.Store(new(make(chan struct{})))
	mesh.view.Store(&meshpb.Pong{RegionRoundTrips: make([]int64, volume.RegionCount)})
	mesh.updatePeers(pool.getMap())
	mesh.metrics = newMeshMetrics(mesh, registerer)
	meshpb.RegisterMeshServer(server.Allow(pki.RoleNode), meshService{mesh: mesh})
	return mesh
}

// Handle sets the handler of channel. Messages of a channel without a handler are dropped.
func (mesh *Mesh) Handle(channel Channel, handler Handler) {
	if !mesh.handlers[channel].CompareAndSwap(nil, &handler) {
		panic(fmt.Sprintf("mesh channel %d already has a handler", channel))
	}
}

// Send queues payload for another node without blocking, and owns payload from
// then on. It returns false if it dropped the message; true does not imply delivery.
func (mesh *Mesh) Send(node volume.NodeID, channel Channel, payload []byte) bool {
	peer := mesh.findPeer(node)
	if peer == nil || len(payload) > MaxPayloadSize {
		mesh.metrics.droppedMessages.Inc()
		return false
	}
	message := &meshpb.Message{
		Source: uint32(mesh.self), Destination: uint32(node), Incarnation: mesh.incarnation, Channel: uint32(channel), Payload: payload,
	}
	direct := peer.getLink(channel)
	if channel&Urgent == 0 {
		// These messages are batches already, so each is written at once.
		sender := direct.sender.Load()
		sender.Hold()
		defer sender.Release()
	}
	direct.sequenceMu.Lock()
	defer direct.sequenceMu.Unlock()
	direct.lastSequence++
	message.Sequence = direct.lastSequence
	if relay := direct.relay.Load(); relay != nil {
		return relay.enqueue(message)
	}
	return direct.enqueue(message)
}

// IsDirect reports whether node answers pings on the direct link.
func (mesh *Mesh) IsDirect(node volume.NodeID) bool {
	peer := mesh.findPeer(node)
	return node == mesh.self || (peer != nil && peer.isDirect.Load())
}

// IsReachable reports whether node is reachable directly or through a relay.
// It becomes false within about a second of a failure, or later if the two nodes share no group in a large cluster.
func (mesh *Mesh) IsReachable(node volume.NodeID) bool { return mesh.GetNextHop(node) != 0 }

// GetNextHop returns node if it is direct, otherwise the node that relays to it, or 0.
func (mesh *Mesh) GetNextHop(node volume.NodeID) volume.NodeID {
	if mesh.IsDirect(node) {
		return node
	}
	if peer := mesh.findPeer(node); peer != nil {
		if relay := peer.urgent.relay.Load(); relay != nil {
			return relay.peer.node
		}
	}
	return 0
}

// RoundTrip returns the round-trip time of the direct link to node without queueing, if that link works.
func (mesh *Mesh) RoundTrip(node volume.NodeID) (roundTrip time.Duration, isDirect bool) {
	if peer := mesh.findPeer(node); peer != nil {
		return time.Duration(peer.roundTrip.Load()), peer.isDirect.Load()
	}
	return 0, node == mesh.self
}

// RegionRoundTrip returns the round-trip time to the nearest other node of region, or 0 if no direct link to it works.
func (mesh *Mesh) RegionRoundTrip(region volume.Region) time.Duration {
	return time.Duration(mesh.view.Load().GetRegionRoundTrips()[region])
}

// Hub returns the region opposite the longest link. Connected nodes agree on
// it within a few pings. It does not change while a region or link is down.
func (mesh *Mesh) Hub() volume.Region { return volume.Region(mesh.view.Load().GetHub()) }

// GetNearestRegion returns the other region with the shorter link to region, as
// last measured while all links worked. It therefore answers while region is down.
func (mesh *Mesh) GetNearestRegion(region volume.Region) volume.Region {
	return mesh.completeRoundTrips.Load().getNearest(region)
}

// GetRoundTrips returns the round-trip times as last measured while all links worked.
func (mesh *Mesh) GetRoundTrips() (roundTrips volume.RoundTrips) {
	for third, roundTrip := range mesh.completeRoundTrips.Load() {
		next, last := (third+1)%volume.RegionCount, (third+2)%volume.RegionCount
		roundTrips[next][last], roundTrips[last][next] = roundTrip, roundTrip
	}
	return roundTrips
}

// Watch returns a channel that is closed at the next change of IsDirect, IsReachable or Hub.
func (mesh *Mesh) Watch() <-chan struct{} { return *mesh.changed.Load() }

// Run maintains the links until ctx ends.
func (mesh *Mesh) Run(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for tickCount := 0; ; tickCount++ {
		peers := mesh.updatePeers(mesh.pool.getMap())
		mesh.updateRoutes(peers)
		for _, peer := range peers {
			if peer.stop == nil {
				peer.start(ctx, &links)
			}
			peer.sendPings(tickCount)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (mesh *Mesh) findPeer(node volume.NodeID) *meshPeer { return (*mesh.peers.Load())[node] }

// readClock returns the monotonic time since the mesh was created. It is never 0.
func (mesh *Mesh) readClock() time.Duration { return time.Since(mesh.startTime) + 1 }

func (mesh *Mesh) updatePeers(clusterMap *clusterpb.ClusterMap) peerTable {
	previous := *mesh.peers.Load()
	if clusterMap == mesh.peersMap {
		return previous
	}
	peers := peerTable{}
	for _, member := range clusterMap.GetNodes() {
		node := volume.NodeID(member.GetId())
		if node == mesh.self || member.GetState() == clusterpb.NodeState_NODE_STATE_REMOVED {
			continue
		}
		if peers[node] = previous[node]; peers[node] == nil {
			peers[node] = newMeshPeer(mesh, member)
		}
	}
	for node, peer := range previous {
		if peers[node] == nil && peer.stop != nil {
			peer.stop()
		}
	}
	mesh.assignPingPeriods(peers, clusterMap)
	mesh.peersMap = clusterMap
	mesh.peers.Store(&peers)
	return peers
}

type meshService struct {
	meshpb.UnimplementedMeshServer
	mesh *Mesh
}

func (service meshService) Link(stream meshpb.Mesh_LinkServer) error {
	neighbor := PeerIdentity(stream.Context()).Node
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if pingTime := batch.GetPingTime(); pingTime != 0 {
			pong := service.mesh.view.Load().CloneVT()
			pong.PingTime = pingTime
			if err := stream.Send(pong); err != nil {
				return err
			}
		}
		for _, message := range batch.GetMessages() {
			service.mesh.receiveMessage(neighbor, message)
		}
	}
}

func (mesh *Mesh) receiveMessage(neighbor volume.NodeID, message *meshpb.Message) {
	source, channel := volume.NodeID(message.GetSource()), Channel(message.GetChannel())
	if destination := volume.NodeID(message.GetDestination()); destination != mesh.self {
		if peer := mesh.findPeer(destination); peer != nil && source == neighbor {
			mesh.metrics.relayedMessages.Inc()
			peer.getLink(channel).enqueue(message)
		}
		return
	}
	order := mesh.getSourceOrder(sourceKey{source, channel & Urgent})
	order.mu.Lock()
	defer order.mu.Unlock()
	if handler := mesh.handlers[channel].Load(); handler != nil && order.advanceLocked(message) {
		(*handler)(source, message.GetPayload())
	} else {
		mesh.metrics.droppedMessages.Inc()
	}
}

type sourceKey struct {
	node    volume.NodeID
	urgency Channel
}

func (mesh *Mesh) getSourceOrder(key sourceKey) *sourceOrder {
	order, isKnown := mesh.sources.Load(key)
	if !isKnown {
		order, _ = mesh.sources.LoadOrStore(key, &sourceOrder{})
	}
	return order.(*sourceOrder)
}

// sourceOrder discards messages that a later one has overtaken on another path.
type sourceOrder struct {
	mu sync.Mutex
	// positions has the most recently seen processes of the source node, newest first.
	positions [4]struct{ incarnation, sequence uint64 }
}

func (order *sourceOrder) advanceLocked(message *meshpb.Message) bool {
	for index := range order.positions {
		if position := &order.positions[index]; position.incarnation == message.GetIncarnation() {
			isNew := message.GetSequence() > position.sequence
			position.sequence = max(position.sequence, message.GetSequence())
			return isNew
		}
	}
	copy(order.positions[1:], order.positions[:])
	order.positions[0].incarnation, order.positions[0].sequence = message.GetIncarnation(), message.GetSequence()
	return true
}
