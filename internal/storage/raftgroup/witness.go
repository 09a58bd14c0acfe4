package raftgroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A peer that answers a disk validation is a witness only for the time in which it heard this node, directly or
// through a third. So a node stores how far its disk was when it last heard from each peer. If a peer does
// not answer, a witness in another region must know the disk at least that far. Otherwise the two were a
// quorum without the witness, and may have gone on after the disk was copied. The node then waits for that
// peer, or for TrustDisk. See journal/lost-disks.md.

const (
	// contactInterval is the period of recordContacts.
	contactInterval = 2 * maintenanceInterval
	// witnessTolerance is how far a witness may be behind. It covers the heartbeats and writes
	// that are in flight when all nodes lose power together.
	witnessTolerance = 2 * time.Second
)

// comparePositions orders the positions of one history. nil is before all others.
func comparePositions(left, right *raftgrouppb.DiskPosition) int {
	return cmp.Or(cmp.Compare(left.GetGeneration(), right.GetGeneration()), cmp.Compare(left.GetSyncCount(), right.GetSyncCount()))
}

func getHigherPosition(left, right *raftgrouppb.DiskPosition) *raftgrouppb.DiskPosition {
	if left == nil || comparePositions(left, right) < 0 {
		return right
	}
	return left
}

func (peer *peer) getHighestPosition() *raftgrouppb.DiskPosition {
	return getHigherPosition(peer.position, peer.witness.RelayedPosition)
}

// isAbandoned reports whether TrustDisk, here or on another node, has overridden the peer, and it has not started to rebuild since.
func (peer *peer) isAbandoned() bool {
	relayed := peer.witness.RelayedPosition
	return relayed.GetBootNonce() == 0 && relayed.GetGeneration() > peer.position.GetGeneration()
}

func (host *Host) storeWitnessRecord(peer *peer) {
	key, record := getPeerKey(witnessRecordTag, peer.id), peer.witness.CloneVT()
	host.submitWrite(logWrite{encode: func(batch logBatch) { batch.setRecord(key, record) }})
}

// recordContacts runs at every maintenance round. Its writes raise the sync count, so an idle node's position advances too.
func (host *Host) recordContacts() {
	if !host.isDiskValidated || host.tickCount%uint64(contactInterval/tickInterval) != 0 {
		return
	}
	host.recentPositions = append(host.recentPositions, host.getDiskPosition())
	if len(host.recentPositions) > 1+int(witnessTolerance/contactInterval) {
		host.recentPositions = host.recentPositions[1:]
	}
	for _, peer := range host.getOtherNodes() {
		if peer.wasHeard {
			peer.wasHeard, peer.witness.ContactPosition = false, host.recentPositions[0]
			host.storeWitnessRecord(peer)
		}
	}
}

func (host *Host) receiveRelayedPositions(positions []*raftgrouppb.RelayedPosition) {
	for _, relayed := range positions {
		node := volume.NodeID(relayed.Node)
		if node == host.config.Node || clustermap.GetNode(host.clusterMap, node) == nil {
			continue
		}
		if peer := host.getPeer(node); comparePositions(relayed.Position, peer.getHighestPosition()) > 0 {
			peer.witness.RelayedPosition = relayed.Position
			host.storeWitnessRecord(peer)
		}
	}
}

// finishDiskValidationIfWitnessed takes the highest position of this disk that a node of another region knows.
func (host *Host) finishDiskValidationIfWitnessed(witnessedPosition *raftgrouppb.DiskPosition) {
	var awaitedNodes []volume.NodeID
	isOverridden := false
	for _, peer := range host.getOtherNodes() {
		contact := peer.witness.ContactPosition
		switch {
		case peer.isVerified || contact.GetGeneration() < host.disk.Generation || comparePositions(contact, witnessedPosition) <= 0:
		case peer.isAbandoned():
			isOverridden = true
		default:
			awaitedNodes = append(awaitedNodes, peer.id)
		}
	}
	if len(awaitedNodes) > 0 && !slices.Equal(awaitedNodes, host.awaitedNodes) {
		host.config.Logger.Warn("no reachable node can confirm that the data directory is current; waiting", "peer_ids", awaitedNodes)
	}
	switch host.awaitedNodes = awaitedNodes; {
	case len(awaitedNodes) > 0:
	case isOverridden:
		// In a new generation, what the abandoned nodes remember of this disk no longer counts as a loss.
		host.disk.Generation++
		host.finishDiskValidationAfterWrite(nil)
	default:
		host.finishDiskValidation()
	}
}

// TrustDisk ends the wait for awaitedNodes, which must be those of the current Status, and gives up whatever
// only they have stored. Their logs may contradict those that continue without them. So this node and, through
// its heartbeats, the others refuse their messages until they have started to rebuild their replicas.
func (host *Host) TrustDisk(ctx context.Context, awaitedNodes []volume.NodeID) error {
	result := make(chan error, 1)
	host.events.push(func() {
		if err := host.checkOverride(awaitedNodes); err != nil {
			result <- err
			return
		}
		host.config.Logger.Warn("an operator trusts this disk; abandoning the replicas of the awaited nodes", "peer_ids", awaitedNodes)
		for _, node := range awaitedNodes {
			peer := host.getPeer(node)
			peer.witness.RelayedPosition = &raftgrouppb.DiskPosition{Generation: peer.getHighestPosition().GetGeneration() + 1}
			host.storeWitnessRecord(peer)
		}
		host.advanceDiskValidation()
		host.submitWrite(logWrite{onDurable: func() { result <- nil }})
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (host *Host) checkOverride(awaitedNodes []volume.NodeID) error {
	if len(awaitedNodes) == 0 || !slices.Equal(awaitedNodes, host.awaitedNodes) {
		return fmt.Errorf("the node waits for nodes %v, not for %v", host.awaitedNodes, awaitedNodes)
	}
	for _, slot := range host.slots {
		record := &raftgrouppb.ReplicaRecord{}
		hasReplica := host.store.readLogRecord(getReplicaRecordKey(slot.group), record) && !record.IsStale
		if !hasReplica && clustermap.IsAssigned(GetPlacement(host.clusterMap, slot.group), host.config.Node) {
			return fmt.Errorf("the node has no replica of %s, which would never have a quorum again", slot.group)
		}
	}
	return nil
}
