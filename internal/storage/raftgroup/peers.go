package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// envelopeFlushSize is the entry data at which an envelope is closed, and the next one begins.
	envelopeFlushSize = 512 << 10
	// peerTimeout is the time without a node heartbeat after which a peer counts as disconnected.
	peerTimeout = 3 * MaintenanceInterval
	// idleHeartbeatCount is the number of heartbeats per maintenance round that are shared by the
	// peers with which no Raft message is exchanged, so that their cost does not grow with the cluster.
	idleHeartbeatCount = 6
)

// peer is what the Node knows about another node.
type peer struct {
	id volume.NodeID
	peerDiskValidation
	heartbeat     *raftgrouppb.NodeHeartbeat
	heartbeatTime time.Time
	// messageTick is the tick of the last Raft message to or from the peer.
	messageTick    uint64
	urgent, normal outbox
	// latency rates the round trips of normal packets.
	latency latencyMonitor
}

// outbox collects one envelope between two calls of Node.Advance.
type outbox struct {
	peer     *peer
	isUrgent bool
	envelope *raftgrouppb.Envelope
	size     int
}

// peerTable tracks the other nodes, and batches the messages of all groups into one envelope per peer and urgency.
type peerTable struct {
	shared          *sharedState
	byID            map[volume.NodeID]*peer
	pendingOutboxes []*outbox
	// ledGroups holds the groups that this node led in the last maintenance round. Heartbeats share it, so it is immutable.
	ledGroups []uint32
}

func newPeerTable(shared *sharedState) *peerTable {
	return &peerTable{shared: shared, byID: make(map[volume.NodeID]*peer)}
}

func (peers *peerTable) getPeer(id volume.NodeID) *peer {
	if existing := peers.byID[id]; existing != nil {
		return existing
	}
	added := &peer{id: id}
	added.urgent, added.normal = outbox{peer: added, isUrgent: true}, outbox{peer: added}
	if position := (&raftgrouppb.DiskPosition{}); readRecord(peers.shared.Store, getPeerKey(peerPositionTag, id), position) {
		added.position, added.durablePosition = position, position
	}
	added.witness = &raftgrouppb.WitnessRecord{}
	readRecord(peers.shared.Store, getPeerKey(witnessRecordTag, id), added.witness)
	peers.byID[id] = added
	return added
}

func (peers *peerTable) getEnvelope(outbox *outbox) *raftgrouppb.Envelope {
	if outbox.envelope == nil {
		outbox.envelope = &raftgrouppb.Envelope{Version: wireVersion}
		peers.pendingOutboxes = append(peers.pendingOutboxes, outbox)
	}
	return outbox.envelope
}

func (peers *peerTable) flushOutboxes() {
	for _, outbox := range peers.pendingOutboxes {
		peers.flushOutbox(outbox)
	}
	peers.pendingOutboxes = peers.pendingOutboxes[:0]
}

func (peers *peerTable) flushOutbox(outbox *outbox) {
	if outbox.envelope == nil {
		return
	}
	if peers.canExchange(outbox.peer) {
		outbox.envelope.Position = peers.shared.disk.getPosition()
	}
	packet := Packet{To: outbox.peer.id, Payload: mustMarshal(outbox.envelope), IsUrgent: outbox.isUrgent}
	peers.shared.output.Packets = append(peers.shared.output.Packets, packet)
	outbox.envelope, outbox.size = nil, 0
}

func (peers *peerTable) sendRaftMessage(message *raftgrouppb.RaftMessage) {
	peer := peers.getPeer(getReplicaNode(message.To))
	if !peers.canExchange(peer) {
		return
	}
	peer.messageTick = peers.shared.tickCount
	outbox := &peer.urgent
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgProp, raftpb.MsgApp, raftpb.MsgAppResp:
		outbox = &peer.normal
	default:
	}
	envelope := peers.getEnvelope(outbox)
	envelope.Messages = append(envelope.Messages, message)
	for _, entry := range message.Entries {
		outbox.size += len(entry.Data) + entryOverhead
	}
	if outbox.size >= envelopeFlushSize {
		peers.flushOutbox(outbox)
	}
}

func (peers *peerTable) sendSyncNotice(node volume.NodeID, notice *raftgrouppb.SyncNotice) {
	envelope := peers.getEnvelope(&peers.getPeer(node).normal)
	envelope.SyncNotices = append(envelope.SyncNotices, notice)
}

// observeEnvelope takes an envelope that disk validation has admitted.
func (peers *peerTable) observeEnvelope(sender *peer, envelope *raftgrouppb.Envelope) {
	if len(envelope.Messages) > 0 {
		sender.messageTick = peers.shared.tickCount
	}
	peers.receiveLatencyProbes(sender, envelope)
	if envelope.Heartbeat == nil {
		return
	}
	sender.heartbeat, sender.heartbeatTime = envelope.Heartbeat, peers.shared.now
	if envelope.Heartbeat.MapVersion < peers.shared.clusterMap.Version {
		peers.getEnvelope(&sender.urgent).ClusterMap = peers.shared.clusterMap
	}
}

// getOtherNodes returns the peers that the cluster map lists and has not removed.
func (peers *peerTable) getOtherNodes() []*peer {
	var others []*peer
	for _, node := range peers.shared.clusterMap.Nodes {
		if id := volume.NodeID(node.Id); id != peers.shared.ID && !clustermap.IsRemoved(node) {
			others = append(others, peers.getPeer(id))
		}
	}
	return others
}

func (peers *peerTable) maintain() {
	peers.shared.diskLatency.finishRound()
	heartbeat, others := peers.newHeartbeat(), peers.getOtherNodes()
	round, idlePeriod := peers.shared.tickCount/uint64(MaintenanceInterval/TickInterval), uint64(len(others)+idleHeartbeatCount-1)/idleHeartbeatCount
	for position, peer := range others {
		isDue := peers.shared.tickCount-peer.messageTick < uint64(peerTimeout/TickInterval) || (round+uint64(position))%idlePeriod == 0
		if isDue && peers.canExchange(peer) {
			peers.getEnvelope(&peer.urgent).Heartbeat = heartbeat
			peers.sendLatencyProbe(peer)
		} else if !peer.isVerified {
			peers.requestDiskValidation(peer)
		}
		if peer.position != peer.durablePosition {
			peers.storePosition(peer)
		}
	}
}

func (peers *peerTable) newHeartbeat() *raftgrouppb.NodeHeartbeat {
	heartbeat := &raftgrouppb.NodeHeartbeat{MapVersion: peers.shared.clusterMap.Version, IsStopping: peers.isNodeStopping(peers.shared.ID)}
	heartbeat.LedGroups = peers.ledGroups
	heartbeat.IsDiskSlow = peers.shared.diskLatency.penalty >= suspectPenalty
	for _, peer := range peers.getOtherNodes() {
		if peers.isLinkSuspect(peers.shared.ID, peer.id) {
			heartbeat.SlowNodes = append(heartbeat.SlowNodes, uint32(peer.id))
		}
		isDirect := peers.hasDirectLink(peers.shared.ID, peer.id)
		if isDirect {
			heartbeat.DirectNodes = append(heartbeat.DirectNodes, uint32(peer.id))
		}
		if position := peer.getHighestPosition(); position != nil && (!isDirect || peer.isAbandoned()) {
			heartbeat.RelayedPositions = append(heartbeat.RelayedPositions, &raftgrouppb.RelayedPosition{Node: uint32(peer.id), Position: position})
		}
	}
	return heartbeat
}

// isConnected applies to nodes with which Raft messages are exchanged. The others send heartbeats less often.
func (peers *peerTable) isConnected(node volume.NodeID) bool {
	return node == peers.shared.ID || peers.shared.now.Sub(peers.getPeer(node).heartbeatTime) < peerTimeout
}

// hasDirectLink reports whether source, as far as this node knows, reaches target without a relay.
func (peers *peerTable) hasDirectLink(source, target volume.NodeID) bool {
	switch source {
	case target:
		return true
	case peers.shared.ID:
		return peers.shared.Environment.IsDirect(target)
	default:
		// A delayed heartbeat reports links that have failed since, so this node's own measurement overrides it.
		return slices.Contains(peers.getPeer(source).heartbeat.GetDirectNodes(), uint32(target)) &&
			(target != peers.shared.ID || peers.shared.Environment.IsDirect(source))
	}
}

// isNodeStopping also holds for a node whose disk is hung.
func (peers *peerTable) isNodeStopping(node volume.NodeID) bool {
	if node == peers.shared.ID {
		return peers.shared.isStopping || peers.shared.Environment.IsDiskHung()
	}
	return peers.getPeer(node).heartbeat.GetIsStopping()
}

func (peers *peerTable) canExchange(peer *peer) bool {
	return peers.shared.disk.isValidated && peer.isVerified
}

func (peers *peerTable) requestDiskValidation(peer *peer) {
	peers.getEnvelope(&peer.urgent).DiskValidationRequest = &raftgrouppb.DiskValidationRequest{BootNonce: peers.shared.disk.getBootNonce()}
}

func (peers *peerTable) storePosition(peer *peer) {
	key, position := getPeerKey(peerPositionTag, peer.id), peer.position
	peers.shared.submitWrite(LogWrite{
		isBookkeeping: true,
		encode:        encodeRecord(key, position),
		onDurable:     func() { peer.durablePosition = position },
	})
}
