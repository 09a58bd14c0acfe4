package raftgroup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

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
// witness.go decides whether it may start without the answers of some peers.

const (
	// diskValidationTimeout is how long a starting node waits for the other peers once one has answered.
	diskValidationTimeout = time.Second
	// maxBootCount bounds the boot history.
	maxBootCount = 256
)

type diskValidation struct {
	disk *raftgrouppb.DiskRecord
	// isDiskValidated is set while replicas may run.
	isDiskValidated bool
	// isWritingDisk is set while a new generation is not yet durable.
	isWritingDisk          bool
	diskValidationDeadline time.Time
	// mayBootstrap is set by AllowBootstrap. It is never stored.
	mayBootstrap bool
	// awaitedNodes and wasRolledBack are as in Status.
	awaitedNodes  []volume.NodeID
	wasRolledBack bool
	// recentPositions holds this node's position in the last rounds of recordContacts, oldest first.
	recentPositions []*raftgrouppb.DiskPosition
}

type peerDiskValidation struct {
	// answer is the peer's last answer to this boot.
	answer *raftgrouppb.DiskValidationResponse
	// isVerified is set once answer came from an initialized disk.
	isVerified bool
	// position is the peer's own latest position, and durablePosition the stored one. Both are immutable.
	position, durablePosition *raftgrouppb.DiskPosition
	// witness is stored, or about to be.
	witness *raftgrouppb.WitnessRecord
	// wasHeard is set when an envelope of the peer is used, and cleared by recordContacts.
	wasHeard bool
}

func getInitialMapDigest(initialMap *clusterpb.ClusterMap) uint64 {
	return xxh3.Hash(mustMarshal(&clusterpb.ClusterMap{Shards: initialMap.Shards, Control: initialMap.Control}))
}

// loadDisk validates the disk record and adds this boot to it.
func (host *Host) loadDisk() error {
	config, digest := host.config, getInitialMapDigest(host.initialMap)
	disk := &raftgrouppb.DiskRecord{}
	if !host.store.readLogRecord([]byte{diskRecordTag}, disk) {
		disk = &raftgrouppb.DiskRecord{Version: formatVersion, Node: uint32(config.Node), InitialMapDigest: digest}
	}
	switch {
	case disk.Version != formatVersion:
		return fmt.Errorf("%s has format version %d, expected %d", config.Directory, disk.Version, formatVersion)
	case disk.Node != uint32(config.Node):
		return fmt.Errorf("%s belongs to node %d, not to node %d", config.Directory, disk.Node, config.Node)
	case disk.InitialMapDigest != digest:
		return fmt.Errorf("%s was created with another shard count or list of founding nodes than the cluster configuration has", config.Directory)
	}
	host.syncCount.Store(host.store.readSyncCount())
	disk.Boots = append(disk.Boots, &raftgrouppb.Boot{Nonce: newNonce(), StartSyncCount: host.syncCount.Load()})
	disk.Boots = disk.Boots[max(len(disk.Boots)-maxBootCount, 0):]
	host.store.writeLog(func(batch logBatch) { batch.setRecord([]byte{diskRecordTag}, disk) })
	host.disk = disk

	if stored := (&clusterpb.ClusterMap{}); host.store.readLogRecord([]byte{clusterMapTag}, stored) {
		config.ClusterMap.Update(stored)
		host.clusterMap = stored
	}
	return nil
}

func (host *Host) getBootNonce() uint64 { return host.disk.Boots[len(host.disk.Boots)-1].Nonce }

func (host *Host) getDiskPosition() *raftgrouppb.DiskPosition {
	return &raftgrouppb.DiskPosition{Generation: host.disk.Generation, BootNonce: host.getBootNonce(), SyncCount: host.syncCount.Load()}
}

// hasLostState reports whether a peer has seen position, and disk has never been there.
func hasLostState(disk *raftgrouppb.DiskRecord, position *raftgrouppb.DiskPosition) bool {
	if position == nil || position.Generation != disk.Generation {
		// An earlier generation's loss has been handled.
		return position.GetGeneration() > disk.Generation
	}
	boots := disk.Boots
	index := slices.IndexFunc(boots, func(boot *raftgrouppb.Boot) bool { return boot.Nonce == position.BootNonce })
	if index < 0 {
		isOlderThanHistory := len(boots) == maxBootCount && position.SyncCount <= boots[0].StartSyncCount
		return !isOlderThanHistory
	}
	return index < len(boots)-1 && position.SyncCount > boots[index+1].StartSyncCount
}

func (host *Host) canExchange(peer *peer) bool { return host.isDiskValidated && peer.isVerified }

func (host *Host) requestDiskValidation(peer *peer) {
	host.getEnvelope(&peer.urgent).DiskValidationRequest = &raftgrouppb.DiskValidationRequest{BootNonce: host.getBootNonce()}
}

func (host *Host) answerDiskValidation(peer *peer, bootNonce uint64) {
	reply := host.getEnvelope(&peer.urgent)
	reply.DiskValidationResponse = &raftgrouppb.DiskValidationResponse{
		BootNonce: bootNonce, IsInitialized: host.disk.IsInitialized && !host.isWritingDisk,
		Position: peer.position, RelayedPosition: peer.witness.RelayedPosition, InitialMapDigest: host.disk.InitialMapDigest,
	}
	if host.clusterMap.Version > 1 {
		reply.ClusterMap = host.clusterMap
	}
}

func (host *Host) receiveDiskValidation(sender *peer, envelope *raftgrouppb.Envelope) {
	if request := envelope.DiskValidationRequest; request != nil {
		host.answerDiskValidation(sender, request.BootNonce)
		if !sender.isVerified && envelope.DiskValidationResponse == nil {
			host.requestDiskValidation(sender)
		}
	}
	answer := envelope.DiskValidationResponse
	if answer == nil || answer.BootNonce != host.getBootNonce() || host.isWritingDisk || sender.isAbandoned() {
		return
	}
	// A further answer matters only if it says that this disk has been abandoned.
	if sender.isVerified && (!answer.IsInitialized || answer.RelayedPosition.GetGeneration() <= host.disk.Generation) {
		return
	}
	if answer.InitialMapDigest != host.disk.InitialMapDigest {
		host.metrics.invalidEnvelopeLog.Do(func() {
			host.config.Logger.Error("peer's cluster configuration has another shard count or list of founding nodes", "peer_id", sender.id)
		})
		return
	}
	sender.answer, sender.isVerified = answer, answer.IsInitialized
	host.advanceDiskValidation()
	if host.canExchange(sender) {
		host.getEnvelope(&sender.urgent).Heartbeat = host.newHeartbeat()
	}
}

// advanceDiskValidation acts on the answers so far. A peer that answers after the
// replicas have started can still prove that they are stale.
func (host *Host) advanceDiskValidation() {
	if host.isWritingDisk {
		return
	}
	isLost, hasRemoteWitness, hasAllAnswers, mayBootstrap := false, false, true, host.mayBootstrap
	generation := host.disk.Generation
	var witnessedPosition *raftgrouppb.DiskPosition
	self := clustermap.GetNode(host.clusterMap, host.config.Node)
	for _, peer := range host.getOtherNodes() {
		hasAllAnswers = hasAllAnswers && peer.answer != nil
		if peer.isVerified {
			mayBootstrap = true // The peer's disk descends from the one bootstrap that was allowed.
			position := getHigherPosition(peer.answer.Position, peer.answer.RelayedPosition)
			isLost = isLost || hasLostState(host.disk, peer.answer.Position) || hasLostState(host.disk, peer.answer.RelayedPosition)
			generation = max(generation, position.GetGeneration())
			if clustermap.GetNode(host.clusterMap, peer.id).Region != self.GetRegion() {
				hasRemoteWitness, witnessedPosition = true, getHigherPosition(witnessedPosition, position)
			}
		}
	}
	isComplete := hasRemoteWitness && (hasAllAnswers || time.Now().After(host.diskValidationDeadline))
	isInitialMember := clustermap.CountMemberships(clustermap.GetRaftPlacements(host.initialMap), host.config.Node) > 0
	switch {
	case isLost && (isComplete || host.isDiskValidated):
		host.config.Logger.Warn("the data directory was wiped or rolled back; rebuilding every replica from its peers")
		if host.isDiskValidated {
			// The old replicas may have elected a leader that lacked entries, so the other two may differ.
			for _, slot := range host.slots {
				slot.comparisonTime = time.Now()
			}
		}
		host.wasRolledBack, host.awaitedNodes = host.disk.IsInitialized, nil
		host.startGeneration(generation + 1)
	case isLost || host.isDiskValidated:
	case host.disk.IsInitialized && isComplete:
		host.finishDiskValidationIfWitnessed(witnessedPosition)
	case !host.disk.IsInitialized && !isInitialMember && isComplete:
		host.startGeneration(0)
	case !host.disk.IsInitialized && isInitialMember && mayBootstrap && hasAllAnswers && !clustermap.IsRemoved(self):
		// An empty disk is new only if no listed node has seen this one before.
		// Otherwise two empty disks could found a second history.
		host.createInitialReplicas()
		host.finishDiskValidation()
	}
}

// AllowBootstrap lets this run create the groups on an empty disk, once every
// other node has answered. Empty disks cannot tell a new cluster from one that
// has lost or replaced them all, so the caller must allow this once per cluster.
func (host *Host) AllowBootstrap() {
	host.events.push(func() {
		host.mayBootstrap = true
		host.advanceDiskValidation()
	})
}

// IsInitialized reports whether the disk belongs to a cluster that has been bootstrapped.
func (host *Host) IsInitialized(ctx context.Context) (bool, error) {
	result := make(chan bool, 1)
	host.events.push(func() { result <- host.disk.IsInitialized })
	select {
	case isInitialized := <-result:
		return isInitialized, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// createInitialReplicas starts each group at index 1, so that no log reaches
// back to an empty replica and every later replica begins with a snapshot.
func (host *Host) createInitialReplicas() {
	replicaID := getInitialReplicaID(host.config.Node)
	var groups []GroupID
	for _, slot := range host.slots {
		placement := GetPlacement(host.initialMap, slot.group)
		if !clustermap.IsAssigned(placement, host.config.Node) {
			continue
		}
		applied := &raftgrouppb.AppliedState{Replica: replicaID, Index: 1, Term: 1, Configuration: &raftgrouppb.Configuration{}}
		for _, node := range placement.Nodes {
			applied.Configuration.Voters = append(applied.Configuration.Voters, getInitialReplicaID(volume.NodeID(node)))
		}
		host.store.resetState(slot.group, applied)
		groups = append(groups, slot.group)
	}
	host.store.check(host.store.state.Flush())
	host.disk.IsInitialized = true
	host.store.writeLog(func(batch logBatch) {
		for _, group := range groups {
			batch.setRecord(getReplicaRecordKey(group),
				&raftgrouppb.ReplicaRecord{Replica: replicaID, Term: 1, CommitIndex: 1, TruncatedIndex: 1, TruncatedTerm: 1})
		}
		batch.setRecord([]byte{diskRecordTag}, host.disk)
	})
}

// startGeneration marks every replica on the disk as stale. Their state stays
// until a snapshot replaces it, which proves that the group has a quorum without them.
func (host *Host) startGeneration(generation uint64) {
	host.isDiskValidated = false
	host.disk.Generation, host.disk.IsInitialized = generation, true
	for _, slot := range host.slots {
		if slot.replica != nil {
			host.stopReplica(slot)
		}
	}
	host.finishDiskValidationAfterWrite(GetGroupIDs(host.initialMap))
}

// finishDiskValidationAfterWrite stores a new generation of the disk, in which the replicas of staleGroups never run.
func (host *Host) finishDiskValidationAfterWrite(staleGroups []GroupID) {
	host.isWritingDisk = true
	disk := host.disk.CloneVT()
	host.submitWrite(logWrite{
		encode: func(batch logBatch) {
			for _, group := range staleGroups {
				batch.setRecord(getReplicaRecordKey(group), &raftgrouppb.ReplicaRecord{IsStale: true})
			}
			batch.setRecord([]byte{diskRecordTag}, disk)
		},
		onDurable: func() {
			host.isWritingDisk = false
			host.finishDiskValidation()
		},
	})
}

func (host *Host) finishDiskValidation() {
	host.isDiskValidated = true
	for _, slot := range host.slots {
		host.loadSlot(slot)
	}
	host.maintainPeers()
}

// recordPosition notes a peer's position, and reports whether its messages may
// be used. They may not until its boot is on this disk, so that a node that
// has had any effect on this one is recognized if it returns with an empty disk.
func (host *Host) recordPosition(sender *peer, position *raftgrouppb.DiskPosition) bool {
	previous := sender.position
	if position.Generation < previous.GetGeneration() {
		return false
	}
	if position.Generation < sender.witness.RelayedPosition.GetGeneration() {
		host.answerDiskValidation(sender, position.BootNonce) // A node that has not restarted does not ask.
		return false
	}
	if !isSameBoot(position, previous) {
		sender.position = position
		host.storePosition(sender)
	} else if position.SyncCount > previous.SyncCount {
		sender.position = position
	}
	return isSameBoot(position, sender.durablePosition)
}

func isSameBoot(position, other *raftgrouppb.DiskPosition) bool {
	return other != nil && position.BootNonce == other.BootNonce && position.Generation == other.Generation
}

func (host *Host) storePosition(peer *peer) {
	key, position := getPeerKey(peerPositionTag, peer.id), peer.position
	host.submitWrite(logWrite{
		isBookkeeping: true,
		encode:        func(batch logBatch) { batch.setRecord(key, position) },
		onDurable:     func() { peer.durablePosition = position },
	})
}
