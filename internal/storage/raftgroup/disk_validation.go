package raftgroup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// Disk validation detects a wiped or rolled-back disk, on which Raft is unsafe.
//
// Every envelope carries the sender's position: its boot and its count of
// synced log writes. The receiver stores it. A node that starts asks each peer
// for that position, and exchanges no Raft message with the peer until it has
// found the position in its own history. If it does not, all of its replicas
// are stale: they never run again, and the node rejoins under new replica IDs.
// witness.go decides whether it may start without the answers of some peers, and conflict.go when it may discard its replicas.

// DiskValidationTimeout is how long a starting node waits for the other peers once one has answered.
const DiskValidationTimeout = time.Second

// diskValidator decides when the replicas of slots may run, and which envelopes they may receive.
type diskValidator struct {
	shared *sharedState
	peers  *peerTable
	slots  []*groupSlot

	// isWritingDisk is set while a new generation is not yet durable.
	isWritingDisk bool
	deadline      time.Time
	// mayBootstrap is set by AllowBootstrap. It is never stored.
	mayBootstrap bool
	// awaitedNodes, conflictingNodes and wasRolledBack are as in Status.
	awaitedNodes, conflictingNodes []volume.NodeID
	wasRolledBack                  bool
	// recentPositions holds this node's position in the last rounds of recordContacts, oldest first.
	// It continues across restarts, because a witness is as far behind after a short run as after a long one.
	recentPositions []*raftgrouppb.DiskPosition
	foreignPeerLog  rate.Sometimes
}

func newDiskValidator(shared *sharedState, peers *peerTable, slots []*groupSlot) *diskValidator {
	recent := &raftgrouppb.RecentPositions{}
	readRecord(shared.Store, []byte{recentPositionsTag}, recent)
	return &diskValidator{
		shared: shared, peers: peers, slots: slots, recentPositions: recent.Positions, foreignPeerLog: rate.Sometimes{Interval: 10 * time.Second},
	}
}

type peerDiskValidation struct {
	// answer is the peer's last answer to this boot.
	answer *raftgrouppb.DiskValidationResponse
	// answerMap is the cluster map that the peer had then.
	answerMap *clusterpb.ClusterMap
	// If answer came from an initialized disk, isVerified means that this disk has its positions, and isConflicting that it lacks one.
	isVerified, isConflicting bool
	// position is the peer's own latest position, and durablePosition the stored one. Both are immutable.
	position, durablePosition *raftgrouppb.DiskPosition
	// witness is stored, or about to be.
	witness *raftgrouppb.WitnessRecord
	// hadContact is set when an envelope of the peer is used, and cleared by recordContacts.
	hadContact bool
	// requestTime is when the peer's boot with requestNonce first asked for an answer.
	requestNonce uint64
	requestTime  time.Time
}

// admitEnvelope handles the fields of envelope that concern disks, and reports whether the others may be used.
func (validator *diskValidator) admitEnvelope(sender *peer, envelope *raftgrouppb.Envelope) bool {
	validator.receiveExchange(sender, envelope)
	// These do not wait for recordPosition, so that an abandoned disk is known before any vote of the sender counts.
	if sender.isTrusted() {
		validator.receiveRelayedPositions(envelope.Heartbeat.GetRelayedPositions())
	}
	if envelope.Position == nil || sender.isConflicting && !sender.isAbandoned() || !validator.recordPosition(sender, envelope.Position) || !validator.peers.canExchange(sender) {
		return false
	}
	sender.hadContact = true
	return true
}

// isTrusted reports whether the peer is known to share this disk's history.
func (peer *peer) isTrusted() bool { return peer.isVerified && !peer.isAbandoned() }

func (validator *diskValidator) sendAnswer(peer *peer, bootNonce uint64) {
	if peer.requestNonce != bootNonce {
		peer.requestNonce, peer.requestTime = bootNonce, validator.shared.now
	}
	reply := validator.peers.getEnvelope(&peer.urgent)
	answer := &raftgrouppb.DiskValidationResponse{
		BootNonce: bootNonce, IsInitialized: validator.shared.disk.record.IsInitialized && !validator.isWritingDisk,
		Position: peer.position, RelayedPosition: peer.witness.RelayedPosition, InitialMapDigest: validator.shared.disk.record.InitialMapDigest,
		IsValidated: validator.shared.disk.isValidated, Generation: validator.shared.disk.record.Generation,
	}
	for _, other := range validator.peers.getOtherNodes() {
		if other.isTrusted() {
			answer.VerifiedNodes = append(answer.VerifiedNodes, uint32(other.id))
			answer.VerifiedGenerations = append(answer.VerifiedGenerations, max(other.answer.GetGeneration(), other.position.GetGeneration()))
			answer.PeerLedGroups = append(answer.PeerLedGroups, validator.getLedGroups(other, peer)...)
		} else if other.isConflicting || other.isAbandoned() {
			answer.ConflictingNodes = append(answer.ConflictingNodes, uint32(other.id))
		}
	}
	for _, slot := range validator.slots {
		if slot.replica != nil || slot.failure != nil || !answer.IsValidated && slot.hasStoredReplica() {
			answer.StoredGroups = append(answer.StoredGroups, uint32(slot.group))
		}
		if slot.replica != nil && slot.replica.leader != 0 && validator.shared.now.Sub(peer.requestTime) >= quorumLossDelay {
			answer.RunningGroups = append(answer.RunningGroups, uint32(slot.group))
		}
	}
	if reply.DiskValidationResponse = answer; answer.IsValidated {
		reply.Heartbeat = validator.peers.newHeartbeat() // The peer has ignored the relayed positions of earlier ones.
	}
	if validator.shared.clusterMap.Version > 1 {
		reply.ClusterMap = validator.shared.clusterMap
	}
}

func (validator *diskValidator) receiveExchange(sender *peer, envelope *raftgrouppb.Envelope) {
	if request := envelope.DiskValidationRequest; request != nil {
		validator.sendAnswer(sender, request.BootNonce)
		if !sender.isVerified && !sender.isConflicting && envelope.DiskValidationResponse == nil {
			validator.peers.requestDiskValidation(sender)
		}
	}
	answer := envelope.DiskValidationResponse
	if answer == nil || answer.BootNonce != validator.shared.disk.getBootNonce() || validator.isWritingDisk {
		return
	}
	// The answer of a rebuilt disk counts. Two nodes that have abandoned each other send no position before they have used one.
	if sender.isAbandoned() && (!answer.IsInitialized || answer.Generation < sender.witness.RelayedPosition.GetGeneration()) {
		return
	}
	if sender.isVerified && !answer.IsInitialized || sender.witness.IsForeign && !validator.admitForeignPeer(sender) {
		return
	}
	if answer.InitialMapDigest != validator.shared.disk.record.InitialMapDigest {
		validator.foreignPeerLog.Do(func() {
			validator.shared.Logger.Error("peer's cluster configuration has another shard count or list of initial nodes", "peer_id", sender.id)
		})
		return
	}
	record, wasConflicting := validator.shared.disk.record, sender.isConflicting
	sender.answer, sender.answerMap = answer, cmp.Or(envelope.ClusterMap, validator.shared.InitialMap)
	sender.isConflicting = answer.IsInitialized && (hasLostState(record, answer.Position) || hasLostState(record, answer.RelayedPosition))
	sender.isVerified = answer.IsInitialized && !sender.isConflicting
	validator.advance()
	if sender.isConflicting && !wasConflicting {
		validator.shared.Logger.Warn("a peer has seen state that the data directory lacks", "peer_id", sender.id)
		validator.refreshAnswers()
	}
	if validator.peers.canExchange(sender) {
		validator.peers.getEnvelope(&sender.urgent).Heartbeat = validator.peers.newHeartbeat()
	}
}

// advance acts on the answers so far. A peer that answers after the
// replicas have started can still prove that they are stale.
func (validator *diskValidator) advance() {
	if validator.isWritingDisk {
		return
	}
	shared, disk := validator.shared, &validator.shared.disk
	isLost, hasRemoteWitness, hasAllAnswers, mayBootstrap := validator.resolveConflicts(), false, true, validator.mayBootstrap
	generation := disk.record.Generation
	var witnessedPosition *raftgrouppb.DiskPosition
	self := clustermap.GetNode(shared.clusterMap, shared.ID)
	for _, peer := range validator.peers.getOtherNodes() {
		hasAllAnswers = hasAllAnswers && peer.answer != nil
		if peer.isVerified || peer.isConflicting && !peer.isAbandoned() {
			mayBootstrap = true // The peer's disk descends from the one bootstrap that was allowed.
			position := getHigherPosition(peer.answer.Position, peer.answer.RelayedPosition)
			generation = max(generation, position.GetGeneration())
			if clustermap.GetNode(shared.clusterMap, peer.id).Region != self.GetRegion() {
				hasRemoteWitness, witnessedPosition = true, getHigherPosition(witnessedPosition, position)
			}
		}
	}
	isComplete := hasRemoteWitness && (hasAllAnswers || shared.now.After(validator.deadline))
	isInitialMember := clustermap.CountMemberships(clustermap.GetRaftPlacements(shared.InitialMap), shared.ID) > 0
	// A disk that runs on stale replicas, or that the other regions have abandoned, has nothing left to protect.
	var source *peerHistory
	if isLost && !disk.isValidated && (!disk.record.IsInitialized || validator.findPrevailingMap() == nil) {
		source = validator.findRebuildSource()
		if isLost = source != nil && (disk.record.IsInitialized || validator.adoptMap(source.clusterMap)); !isLost && !disk.record.IsInitialized {
			return
		}
	}
	switch {
	case isLost && (isComplete || disk.isValidated):
		shared.Logger.Warn("the data directory was wiped or rolled back; rebuilding every replica from its peers")
		if disk.isValidated {
			// The old replicas may have elected a leader that lacked entries, so the other two may differ.
			for _, slot := range validator.slots {
				slot.comparisonTime = shared.now
			}
		}
		validator.wasRolledBack, validator.awaitedNodes, validator.conflictingNodes = disk.record.IsInitialized, nil, nil
		source = cmp.Or(source, validator.findPrevailingHistory())
		validator.startGeneration(generation + 1)
		if source != nil {
			validator.excludeOtherHistories(source)
		}
	case len(validator.conflictingNodes) > 0:
		validator.wasRolledBack, validator.awaitedNodes = disk.record.IsInitialized, nil
	case disk.isValidated:
	case disk.record.IsInitialized && isComplete:
		validator.finishIfWitnessed(witnessedPosition)
	case !disk.record.IsInitialized && !isInitialMember && isComplete:
		validator.startGeneration(0)
	case !disk.record.IsInitialized && isInitialMember && mayBootstrap && hasAllAnswers && !clustermap.IsRemoved(self):
		// An empty disk is new only if no listed node has seen this one before.
		// Otherwise two empty disks could found a second history.
		validator.createInitialReplicas()
		validator.finish()
	}
}

// AllowBootstrap lets this run create the groups on an empty disk, once every
// other node has answered. Empty disks cannot tell a new cluster from one that
// has lost or replaced them all, so the caller must allow this once per cluster.
func (node *Node) AllowBootstrap(now time.Time) {
	node.shared.now, node.validator.mayBootstrap = now, true
	node.validator.advance()
}

// IsInitialized reports whether the disk belongs to a cluster that has been bootstrapped.
func (node *Node) IsInitialized() bool { return node.shared.disk.record.IsInitialized }

// createInitialReplicas starts each group at index 1, so that no log reaches
// back to an empty replica and every later replica begins with a snapshot.
func (validator *diskValidator) createInitialReplicas() {
	replicaID := getInitialReplicaID(validator.shared.ID)
	states := make(map[GroupID]*raftgrouppb.AppliedState)
	for _, slot := range validator.slots {
		placement := GetPlacement(validator.shared.InitialMap, slot.group)
		if !clustermap.IsAssigned(placement, validator.shared.ID) {
			continue
		}
		applied := &raftgrouppb.AppliedState{Replica: replicaID, Index: 1, Term: 1, Configuration: &raftgrouppb.Configuration{}}
		for _, node := range placement.Nodes {
			applied.Configuration.Voters = append(applied.Configuration.Voters, getInitialReplicaID(volume.NodeID(node)))
		}
		states[slot.group] = applied
	}
	validator.shared.Store.CreateStates(states)
	validator.shared.disk.record.IsInitialized = true
	validator.shared.Store.WriteLog(func(batch LogBatch) {
		for _, group := range slices.Sorted(maps.Keys(states)) {
			setRecord(batch, getReplicaRecordKey(group),
				&raftgrouppb.ReplicaRecord{Replica: replicaID, Term: 1, CommitIndex: 1, TruncatedIndex: 1, TruncatedTerm: 1})
		}
		setRecord(batch, []byte{diskRecordTag}, validator.shared.disk.record)
	})
}

// startGeneration marks every replica on the disk as stale. Their state stays
// until a snapshot replaces it, which proves that the group has a quorum without them.
func (validator *diskValidator) startGeneration(generation uint64) {
	prevailingMap := validator.findPrevailingMap()
	encodePeers := validator.resetPeers(prevailingMap != nil)
	// Versions of the map only rise within a process, so returning to a lower one takes a restart.
	isMapDiscarded := validator.shared.isMapDiscarded(prevailingMap)
	validator.shared.disk.isValidated = false
	validator.shared.disk.record.Generation, validator.shared.disk.record.IsInitialized = generation, true
	for _, slot := range validator.slots {
		if slot.replica != nil {
			slot.stopReplica()
		}
	}
	groups := GetGroupIDs(validator.shared.InitialMap)
	validator.finishAfterWrite(isMapDiscarded, func(batch LogBatch) {
		for _, group := range groups {
			setRecord(batch, getReplicaRecordKey(group), &raftgrouppb.ReplicaRecord{IsStale: true})
		}
		encodePeers(batch)
		if isMapDiscarded {
			setRecord(batch, []byte{clusterMapTag}, prevailingMap)
		}
	})
}

// finishAfterWrite stores a new generation of the disk together with the changes of encode.
func (validator *diskValidator) finishAfterWrite(needsRestart bool, encode func(LogBatch)) {
	validator.isWritingDisk = true
	disk := validator.shared.disk.record.CloneVT()
	validator.shared.submitWrite(LogWrite{
		encode: func(batch LogBatch) {
			encode(batch)
			setRecord(batch, []byte{diskRecordTag}, disk)
		},
		onDurable: func() {
			if needsRestart {
				validator.shared.output.NeedsRestart = true
				return
			}
			validator.isWritingDisk = false
			validator.finish()
		},
	})
}

func (validator *diskValidator) finish() {
	validator.shared.disk.isValidated = true
	for _, slot := range validator.slots {
		slot.load()
	}
	validator.peers.maintain()
}

// recordPosition notes a peer's position, and reports whether its messages may
// be used. They may not until its boot is on this disk, so that a node that
// has had any effect on this one is recognized if it returns with an empty disk.
func (validator *diskValidator) recordPosition(sender *peer, position *raftgrouppb.DiskPosition) bool {
	previous := sender.position
	if position.Generation < previous.GetGeneration() {
		return false
	}
	if position.Generation < sender.witness.RelayedPosition.GetGeneration() {
		validator.sendAnswer(sender, position.BootNonce) // A node that has not restarted does not ask.
		return false
	}
	if sender.isAbandoned() {
		sender.isConflicting = false // It has discarded the history in which it saw that position.
	}
	if !isSameBoot(position, previous) {
		sender.position = position
		validator.peers.storePosition(sender)
	} else if position.SyncCount > previous.SyncCount {
		sender.position = position
	}
	return isSameBoot(position, sender.durablePosition)
}

func isSameBoot(position, other *raftgrouppb.DiskPosition) bool {
	return other != nil && position.BootNonce == other.BootNonce && position.Generation == other.Generation
}
