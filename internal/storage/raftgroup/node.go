package raftgroup

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// MaintenanceInterval is the period of node heartbeats and of every decision about membership and leadership.
const MaintenanceInterval = 5 * TickInterval

// Environment answers a Node's questions about its process. No method may block.
type Environment interface {
	// IsDirect reports whether packets reach node without a relay.
	IsDirect(node volume.NodeID) bool
	// GetHub returns the region that should lead.
	GetHub() volume.Region
	// IsDiskHung makes the node transfer its leaderships, whose background work may wait for the disk.
	IsDiskHung() bool
	// HasMachine reports whether the process has a state machine for group. The node runs no other group.
	HasMachine(group GroupID) bool
}

// NodeConfig describes a Node.
type NodeConfig struct {
	ID volume.NodeID
	// IsCopied is set if the disk is known to be a copy. Every peer of another region must then confirm it.
	IsCopied bool
	// InitialMap is version 1 of the cluster map.
	InitialMap  *clusterpb.ClusterMap
	Store       Store
	Environment Environment
	// Random supplies timer jitter, replica IDs and nonces, so no two boots may share its seed.
	Random *rand.Rand
	Logger *slog.Logger
	// MaxLogSize is the log that one group keeps for a replica that is behind, in bytes.
	MaxLogSize uint64
	// ChecksumInterval is the longest time between two comparisons of a group's replicas under one leader.
	ChecksumInterval time.Duration
	// Wake, if set, is called on the proposer's goroutine when a Handle has proposals for the next Advance.
	Wake func()
	// IsEarlyCommitDisabled lets a benchmark measure what early commit gains: see journal/hub-led-logs.md.
	IsEarlyCommitDisabled bool
}

// Node is the replication protocol of one node, for all groups that the cluster map assigns to it.
// Its methods are events, and Advance returns the work that they caused. Equal events, times and
// random numbers give equal work. It is not safe for concurrent use.
type Node struct {
	shared    *sharedState
	peers     *peerTable
	validator *diskValidator
	// slots holds every group of the volume, and slotsByID indexes it.
	slots     []*groupSlot
	slotsByID map[uint32]*groupSlot

	status       *Status
	onHandedOver func()
	// previousOutput is the last result of Advance, whose buffers the next one reuses.
	previousOutput Output
}

// sharedState is what all parts of a Node use.
type sharedState struct {
	NodeConfig
	// now is the time of the current event.
	now       time.Time
	tickCount uint64

	clusterMap *clusterpb.ClusterMap
	// regionRanking lists the hub first.
	regionRanking  []volume.Region
	disk           localDisk
	isStopping     bool
	catchUpLimiter *rate.Limiter
	// diskLatency rates the log writes.
	diskLatency latencyMonitor

	output Output
}

// NewNode checks that the store belongs to this node, and adds this boot to it. No replica runs before Start.
func NewNode(config NodeConfig) (*Node, error) {
	disk, err := openLocalDisk(&config)
	if err != nil {
		return nil, err
	}
	shared := &sharedState{
		NodeConfig: config, clusterMap: config.InitialMap, disk: disk, catchUpLimiter: rate.NewLimiter(catchUpRate, catchUpBurstSize),
	}
	if stored := (&clusterpb.ClusterMap{}); readRecord(config.Store, []byte{clusterMapTag}, stored) {
		shared.clusterMap = stored
	}
	node := &Node{shared: shared, peers: newPeerTable(shared), slotsByID: make(map[uint32]*groupSlot), status: &Status{}}
	for _, group := range GetGroupIDs(config.InitialMap) {
		slot := &groupSlot{shared: shared, peers: node.peers, group: group}
		node.slots, node.slotsByID[uint32(group)] = append(node.slots, slot), slot
	}
	node.validator = newDiskValidator(shared, node.peers, node.slots)
	return node, nil
}

// Start begins to validate the disk with the peers. The replicas run once that has succeeded.
func (node *Node) Start(now time.Time) {
	node.shared.now = now
	node.validator.deadline = now.Add(DiskValidationTimeout)
	node.runMaintenance()
}

// TakeWrites steps the queued proposals, and returns the writes that the next Advance would return, which it then omits.
// If they are finished before that Advance, entries share their envelope with the notice of their sync. It reuses previous.
func (node *Node) TakeWrites(now time.Time, previous []LogWrite) []LogWrite {
	node.processReplicas(now)
	writes := node.shared.output.Writes
	node.shared.output.Writes = clearSlice(previous)
	return writes
}

func (node *Node) processReplicas(now time.Time) {
	node.shared.now = now
	for replica := range node.visitReplicas {
		replica.process()
	}
}

// Advance steps the queued proposals, and returns the work of all events since its last call.
// The result is valid until the next call.
func (node *Node) Advance(now time.Time) *Output {
	node.processReplicas(now)
	node.peers.flushOutboxes()
	node.previousOutput.reset()
	node.previousOutput, node.shared.output = node.shared.output, node.previousOutput
	return &node.previousOutput
}

// Tick must be called every TickInterval. Missed ticks are not made up for.
func (node *Node) Tick(now time.Time) {
	node.shared.now = now
	for replica := range node.visitReplicas {
		replica.tick()
		replica.process()
	}
	if node.shared.tickCount++; node.shared.tickCount%uint64(MaintenanceInterval/TickInterval) == 0 {
		node.runMaintenance()
	}
}

func (node *Node) runMaintenance() {
	shared := node.shared
	hub := shared.Environment.GetHub()
	shared.regionRanking = []volume.Region{hub, (hub + 1) % volume.RegionCount, (hub + 2) % volume.RegionCount}
	slices.Sort(shared.regionRanking[1:])
	node.peers.ledGroups = node.listLedGroups()
	node.peers.maintain()
	node.validator.recordContacts()
	node.validator.advance()
	node.validator.refreshAnswers()
	isLeader := false
	for _, slot := range node.slots {
		if shared.disk.isValidated {
			slot.maintain()
		}
		isLeader = isLeader || slot.replica != nil && slot.replica.canHandOver()
	}
	if node.onHandedOver != nil && !isLeader {
		node.onHandedOver()
		node.onHandedOver = nil
	}
	node.publishStatus()
}

func (node *Node) listLedGroups() (groups []uint32) {
	for replica := range node.visitReplicas {
		if replica.leader == replica.id {
			groups = append(groups, uint32(replica.slot.group))
		}
	}
	return groups
}

// HandOver moves this node's leaderships to other nodes and stops it from taking new ones.
// A later Tick calls onDone when it leads no group.
func (node *Node) HandOver(onDone func()) { node.shared.isStopping, node.onHandedOver = true, onDone }

// Close closes the Handle of every running replica. No event may follow.
func (node *Node) Close() {
	for replica := range node.visitReplicas {
		replica.handle.close()
	}
}

// GetClusterMap returns the last map of SetClusterMap, which may be from an earlier boot, or the initial one.
func (node *Node) GetClusterMap() *clusterpb.ClusterMap { return node.shared.clusterMap }

// SetClusterMap adopts and stores clusterMap, which must not be older than the current one.
func (node *Node) SetClusterMap(now time.Time, clusterMap *clusterpb.ClusterMap) {
	shared := node.shared
	shared.now = now
	if clusterMap == shared.clusterMap {
		return
	}
	shared.clusterMap = clusterMap
	shared.submitWrite(LogWrite{isBookkeeping: true, encode: encodeRecord([]byte{clusterMapTag}, clusterMap)})
	for replica := range node.visitReplicas {
		replica.publishRole()
	}
}

// Receive takes a result of DecodeEnvelope from the authenticated node senderID, which must be another node.
func (node *Node) Receive(now time.Time, senderID volume.NodeID, envelope *raftgrouppb.Envelope) {
	node.shared.now = now
	sender := node.peers.getPeer(senderID)
	if envelope.ClusterMap != nil && !node.isValidClusterMap(sender, envelope.ClusterMap) {
		envelope.ClusterMap = nil
	}
	isAdmitted := node.validator.admitEnvelope(sender, envelope)
	// The map of another history may be ahead of this one's control log.
	if envelope.ClusterMap != nil && sender.isTrusted() {
		node.shared.output.ClusterMaps = append(node.shared.output.ClusterMaps, envelope.ClusterMap)
	}
	if !isAdmitted {
		return
	}
	node.peers.observeEnvelope(sender, envelope)
	for _, message := range envelope.Messages {
		if slot := node.slotsByID[message.Group]; slot != nil {
			slot.receiveMessage(message)
		}
	}
	for _, notice := range envelope.SyncNotices {
		if replica := node.getRunningReplica(notice.Group); replica != nil {
			replica.receiveSyncNotice(notice)
		}
	}
	node.receiveMembership(sender, envelope)
	for _, checksum := range envelope.Checksums {
		if replica := node.getRunningReplica(checksum.Group); replica != nil && getReplicaNode(checksum.Replica) == sender.id {
			replica.compareChecksum(checksum)
		}
	}
}

func (node *Node) isValidClusterMap(sender *peer, clusterMap *clusterpb.ClusterMap) bool {
	shared := node.shared
	if err := clustermap.Validate(clusterMap); err != nil || len(clusterMap.Shards) != len(shared.InitialMap.Shards) {
		shared.Logger.Error("invalid cluster map", "peer_id", sender.id, "shard_count", len(clusterMap.Shards), "error", err)
		return false
	}
	return true
}

func (node *Node) receiveMembership(sender *peer, envelope *raftgrouppb.Envelope) {
	for _, request := range envelope.MembershipRequests {
		replica := node.getRunningReplica(request.Group)
		if replica == nil || replica.snapshot != nil || getReplicaNode(request.Replica) != sender.id {
			continue
		}
		if notice := replica.receiveMembershipRequest(request); notice != nil {
			reply := node.peers.getEnvelope(&sender.urgent)
			reply.RemovalNotices = append(reply.RemovalNotices, notice)
		}
	}
	for _, notice := range envelope.RemovalNotices {
		if replica := node.getReplica(notice.Group, notice.Replica); replica != nil {
			replica.slot.retireReplica("it was removed from its group")
		}
	}
}

// visitReplicas iterates over the running replicas.
func (node *Node) visitReplicas(visit func(*replica) bool) {
	for _, slot := range node.slots {
		if slot.replica != nil && !visit(slot.replica) {
			return
		}
	}
}

func (node *Node) getRunningReplica(group uint32) *replica {
	if slot := node.slotsByID[group]; slot != nil {
		return slot.replica
	}
	return nil
}

func (node *Node) getReplica(group uint32, id uint64) *replica {
	if replica := node.getRunningReplica(group); replica != nil && replica.id == id {
		return replica
	}
	return nil
}

// getReplicaRegion returns region 0 for a node that this node's map does not list yet.
func (shared *sharedState) getReplicaRegion(replicaID uint64) volume.Region {
	return volume.Region(clustermap.GetNode(shared.clusterMap, getReplicaNode(replicaID)).GetRegion())
}

func (shared *sharedState) getPlacement(group GroupID) *clusterpb.Placement {
	return GetPlacement(shared.clusterMap, group)
}
