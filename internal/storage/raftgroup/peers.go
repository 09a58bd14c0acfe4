package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxReceivedSize bounds the envelopes that wait for the event loop, in bytes.
	maxReceivedSize = 256 << 20
	// envelopeFlushSize is the entry data at which an envelope is sent without waiting for the iteration to end.
	envelopeFlushSize = 512 << 10
	// peerTimeout is the time without a node heartbeat after which a peer counts as disconnected.
	peerTimeout = 3 * maintenanceInterval
	// idleHeartbeatCount is the number of heartbeats per maintenance round that are shared by the
	// peers with which no Raft message is exchanged, so that their cost does not grow with the cluster.
	idleHeartbeatCount = 6
)

// peer is what the event loop knows about another node.
type peer struct {
	id volume.NodeID
	peerDiskValidation
	heartbeat     *raftgrouppb.NodeHeartbeat
	heartbeatTime time.Time
	// messageTick is the tick of the last Raft message to or from the peer.
	messageTick    uint64
	urgent, normal outbox
}

// outbox collects one envelope during an iteration of the event loop.
type outbox struct {
	peer     *peer
	isUrgent bool
	envelope *raftgrouppb.Envelope
	size     int
}

func (host *Host) getPeer(id volume.NodeID) *peer {
	if existing := host.peers[id]; existing != nil {
		return existing
	}
	added := &peer{id: id}
	added.urgent, added.normal = outbox{peer: added, isUrgent: true}, outbox{peer: added}
	if position := (&raftgrouppb.DiskPosition{}); host.store.readLogRecord(getPeerKey(peerPositionTag, id), position) {
		added.position, added.durablePosition = position, position
	}
	added.witness = &raftgrouppb.WitnessRecord{}
	host.store.readLogRecord(getPeerKey(witnessRecordTag, id), added.witness)
	host.peers[id] = added
	return added
}

func (host *Host) getEnvelope(outbox *outbox) *raftgrouppb.Envelope {
	if outbox.envelope == nil {
		outbox.envelope = &raftgrouppb.Envelope{Version: wireVersion}
		host.pendingOutboxes = append(host.pendingOutboxes, outbox)
	}
	return outbox.envelope
}

func (host *Host) flushOutbox(outbox *outbox) {
	if outbox.envelope == nil {
		return
	}
	if host.canExchange(outbox.peer) {
		outbox.envelope.Position = host.getDiskPosition()
	}
	host.config.Network.Send(outbox.peer.id, mustMarshal(outbox.envelope), outbox.isUrgent)
	host.metrics.sentEnvelopes.Inc()
	outbox.envelope, outbox.size = nil, 0
}

func (host *Host) sendRaftMessage(message *raftgrouppb.RaftMessage) {
	peer := host.getPeer(getReplicaNode(message.To))
	if !host.canExchange(peer) {
		return
	}
	peer.messageTick = host.tickCount
	outbox := &peer.urgent
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgProp, raftpb.MsgApp, raftpb.MsgAppResp:
		outbox = &peer.normal
	default:
	}
	envelope := host.getEnvelope(outbox)
	envelope.Messages = append(envelope.Messages, message)
	for _, entry := range message.Entries {
		outbox.size += len(entry.Data) + entryOverhead
	}
	if outbox.size >= envelopeFlushSize {
		host.flushOutbox(outbox)
	}
}

func (host *Host) sendSyncNotice(node volume.NodeID, notice *raftgrouppb.SyncNotice) {
	envelope := host.getEnvelope(&host.getPeer(node).normal)
	envelope.SyncNotices = append(envelope.SyncNotices, notice)
}

// Receive takes a payload of Network.Send from the authenticated node sender. It does not block.
func (host *Host) Receive(sender volume.NodeID, payload []byte) {
	size := int64(len(payload))
	if host.receivedSize.Load() > maxReceivedSize || sender == host.config.Node {
		host.metrics.droppedEnvelopes.Inc()
		return
	}
	envelope, err := decodeEnvelope(sender, payload)
	if err != nil {
		host.metrics.droppedEnvelopes.Inc()
		host.metrics.invalidEnvelopeLog.Do(func() { host.config.Logger.Error("invalid Raft envelope", "peer_id", sender, "error", err) })
		return
	}
	host.receivedSize.Add(size)
	host.events.push(func() {
		host.receivedSize.Add(-size)
		host.handleEnvelope(host.getPeer(sender), envelope)
	})
}

func (host *Host) handleEnvelope(sender *peer, envelope *raftgrouppb.Envelope) {
	if envelope.ClusterMap != nil {
		host.receiveClusterMap(sender, envelope.ClusterMap)
	}
	host.receiveDiskValidation(sender, envelope)
	// These do not wait for recordPosition, so that an abandoned disk is known before any vote of the sender counts.
	host.receiveRelayedPositions(envelope.Heartbeat.GetRelayedPositions())
	if envelope.Position == nil || !host.recordPosition(sender, envelope.Position) || !host.canExchange(sender) {
		return
	}
	sender.wasHeard = true
	if envelope.Heartbeat != nil {
		sender.heartbeat, sender.heartbeatTime = envelope.Heartbeat, time.Now()
		if envelope.Heartbeat.MapVersion < host.clusterMap.Version {
			host.getEnvelope(&sender.urgent).ClusterMap = host.clusterMap
		}
	}
	for _, message := range envelope.Messages {
		sender.messageTick = host.tickCount
		if replica := host.getOrCreateReplica(message.Group, message.To); replica != nil {
			replica.receiveMessage(message)
		}
	}
	for _, notice := range envelope.SyncNotices {
		if replica := host.getRunningReplica(notice.Group); replica != nil {
			replica.receiveSyncNotice(notice)
		}
	}
	host.receiveMembership(sender, envelope)
	for _, checksum := range envelope.Checksums {
		if replica := host.getRunningReplica(checksum.Group); replica != nil && getReplicaNode(checksum.Replica) == sender.id {
			replica.compareChecksum(checksum)
		}
	}
}

func (host *Host) receiveClusterMap(sender *peer, clusterMap *clusterpb.ClusterMap) {
	if err := clustermap.Validate(clusterMap); err != nil || len(clusterMap.Shards) != len(host.initialMap.Shards) {
		host.config.Logger.Error("invalid cluster map", "peer_id", sender.id, "shard_count", len(clusterMap.Shards), "error", err)
		return
	}
	host.config.ClusterMap.Update(clusterMap)
}

// getOtherNodes returns the peers that the cluster map lists and has not removed.
func (host *Host) getOtherNodes() []*peer {
	var peers []*peer
	for _, node := range host.clusterMap.Nodes {
		if id := volume.NodeID(node.Id); id != host.config.Node && !clustermap.IsRemoved(node) {
			peers = append(peers, host.getPeer(id))
		}
	}
	return peers
}

func (host *Host) maintainPeers() {
	heartbeat, peers := host.newHeartbeat(), host.getOtherNodes()
	round, idlePeriod := host.tickCount/uint64(maintenanceInterval/tickInterval), uint64(len(peers)+idleHeartbeatCount-1)/idleHeartbeatCount
	for position, peer := range peers {
		isDue := host.tickCount-peer.messageTick < uint64(peerTimeout/tickInterval) || (round+uint64(position))%idlePeriod == 0
		if isDue && host.canExchange(peer) {
			host.getEnvelope(&peer.urgent).Heartbeat = heartbeat
		} else if !peer.isVerified {
			host.requestDiskValidation(peer)
		}
		if peer.position != peer.durablePosition {
			host.storePosition(peer)
		}
	}
}

func (host *Host) newHeartbeat() *raftgrouppb.NodeHeartbeat {
	heartbeat := &raftgrouppb.NodeHeartbeat{MapVersion: host.clusterMap.Version, IsStopping: host.isNodeStopping(host.config.Node)}
	for _, peer := range host.getOtherNodes() {
		isDirect := host.hasDirectLink(host.config.Node, peer.id)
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
func (host *Host) isConnected(node volume.NodeID) bool {
	return node == host.config.Node || time.Since(host.getPeer(node).heartbeatTime) < peerTimeout
}

// hasDirectLink reports whether source, as far as this node knows, reaches target without a relay.
func (host *Host) hasDirectLink(source, target volume.NodeID) bool {
	switch source {
	case target:
		return true
	case host.config.Node:
		return host.config.Network.IsDirect(target)
	default:
		return slices.Contains(host.getPeer(source).heartbeat.GetDirectNodes(), uint32(target))
	}
}

// isNodeStopping also holds for a node whose disk is hung.
func (host *Host) isNodeStopping(node volume.NodeID) bool {
	if node == host.config.Node {
		return host.isStopping || host.config.IsDiskHung()
	}
	return host.getPeer(node).heartbeat.GetIsStopping()
}
