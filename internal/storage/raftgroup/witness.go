package raftgroup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A peer that answers a disk validation is a witness only for the time in which it was in contact with this node, directly or
// through a third. So a node stores how far its disk was when it last received a message from each peer. If a peer does
// not answer, a witness in another region must know the disk at least that far. Otherwise the two were a
// quorum without the witness, and may have gone on after the disk was copied. The node then waits for that
// peer, or for TrustDisk. See journal/lost-disks.md.

const (
	// contactInterval is the period of recordContacts.
	contactInterval = 2 * MaintenanceInterval
	// WitnessTolerance is how far a witness may be behind. It covers the heartbeats and writes
	// that are in flight when all nodes lose power together.
	WitnessTolerance = 2 * time.Second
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

func (validator *diskValidator) storeWitnessRecord(peer *peer) {
	validator.shared.submitWrite(LogWrite{encode: encodeRecord(getPeerKey(witnessRecordTag, peer.id), peer.witness.CloneVT())})
}

// recordContacts runs at every maintenance round. Its writes raise the sync count, so an idle node's position advances too.
func (validator *diskValidator) recordContacts() {
	if !validator.shared.disk.isValidated || validator.shared.tickCount%uint64(contactInterval/TickInterval) != 0 {
		return
	}
	validator.recentPositions = append(validator.recentPositions, validator.shared.disk.getPosition())
	if len(validator.recentPositions) > 1+int(WitnessTolerance/contactInterval) {
		validator.recentPositions = validator.recentPositions[1:]
	}
	recent := &raftgrouppb.RecentPositions{Positions: slices.Clone(validator.recentPositions)}
	validator.shared.submitWrite(LogWrite{isBookkeeping: true, encode: encodeRecord([]byte{recentPositionsTag}, recent)})
	// On a new disk, the first of them needs one more round to reach the disks of the witnesses.
	if len(validator.recentPositions) <= 2 {
		return
	}
	for _, peer := range validator.peers.getOtherNodes() {
		if peer.hadContact {
			peer.hadContact, peer.witness.ContactPosition = false, validator.recentPositions[0]
			peer.witness.ContactGeneration = peer.position.GetGeneration()
			validator.storeWitnessRecord(peer)
		}
	}
}

// isWitness is false for a peer that has lost its disk since the last contact, and with it this node's position.
// Any other peer that has no position has never used a message of this node.
func (peer *peer) isWitness() bool {
	return peer.isVerified && (peer.answer.Position != nil || peer.answer.Generation <= peer.witness.ContactGeneration)
}

func (validator *diskValidator) receiveRelayedPositions(positions []*raftgrouppb.RelayedPosition) {
	for _, relayed := range positions {
		node := volume.NodeID(relayed.Node)
		if node == validator.shared.ID || clustermap.GetNode(validator.shared.clusterMap, node) == nil {
			continue
		}
		if peer := validator.peers.getPeer(node); comparePositions(relayed.Position, peer.getHighestPosition()) > 0 {
			peer.witness.RelayedPosition = relayed.Position
			validator.storeWitnessRecord(peer)
		}
	}
}

// finishIfWitnessed takes the highest position of this disk that a node of another region knows.
func (validator *diskValidator) finishIfWitnessed(witnessedPosition *raftgrouppb.DiskPosition) {
	var awaitedNodes []volume.NodeID
	isOverridden := false
	for _, peer := range validator.peers.getOtherNodes() {
		contact := peer.witness.ContactPosition
		switch {
		// Two nodes of one region are no quorum.
		case validator.getRegion(peer.id) == validator.getRegion(validator.shared.ID), peer.isWitness():
		// The contacts of a copy end when it was taken, and the original may have continued with any peer.
		case !validator.shared.IsCopied &&
			(contact.GetGeneration() < validator.shared.disk.record.Generation || comparePositions(contact, witnessedPosition) <= 0):
		case peer.isAbandoned():
			isOverridden = true
		default:
			awaitedNodes = append(awaitedNodes, peer.id)
		}
	}
	if len(awaitedNodes) > 0 && !slices.Equal(awaitedNodes, validator.awaitedNodes) {
		validator.shared.Logger.Warn("no reachable node can confirm that the data directory is current; waiting", "peer_ids", awaitedNodes)
	}
	switch validator.awaitedNodes = awaitedNodes; {
	case len(awaitedNodes) > 0:
	case isOverridden:
		// In a new generation, what the abandoned nodes remember of this disk no longer counts as a loss.
		validator.shared.disk.record.Generation++
		validator.finishAfterWrite(false, func(LogBatch) {})
	default:
		validator.finish()
	}
}

// TrustDisk ends the wait for awaitedNodes, which must be those of the current Status, and discards whatever
// only they have stored. Their logs may contradict those that continue without them. So this node and, through
// its heartbeats, the others refuse their messages until they have started to rebuild their replicas.
// Unless it fails, the Node calls onDurable once that decision is stored.
func (node *Node) TrustDisk(now time.Time, awaitedNodes []volume.NodeID, onDurable func()) error {
	node.shared.now = now
	validator := node.validator
	if err := validator.checkOverride(awaitedNodes); err != nil {
		return err
	}
	validator.shared.Logger.Warn("an operator trusts this disk; abandoning the replicas of the awaited nodes", "peer_ids", awaitedNodes)
	for _, id := range awaitedNodes {
		validator.abandonPeer(validator.peers.getPeer(id))
	}
	validator.advance()
	validator.shared.submitWrite(LogWrite{onDurable: onDurable})
	return nil
}

func (validator *diskValidator) abandonPeer(peer *peer) {
	generation := max(peer.getHighestPosition().GetGeneration(), peer.answer.GetGeneration())
	peer.witness.RelayedPosition = &raftgrouppb.DiskPosition{Generation: generation + 1}
	validator.storeWitnessRecord(peer)
}

func (validator *diskValidator) checkOverride(awaitedNodes []volume.NodeID) error {
	if len(awaitedNodes) == 0 || !slices.Equal(awaitedNodes, validator.awaitedNodes) {
		return fmt.Errorf("the node waits for nodes %v, not for %v", validator.awaitedNodes, awaitedNodes)
	}
	for _, slot := range validator.slots {
		if !slot.hasStoredReplica() && clustermap.IsAssigned(validator.shared.getPlacement(slot.group), validator.shared.ID) {
			return fmt.Errorf("the node has no replica of %s, which would never have a quorum again", slot.group)
		}
	}
	return nil
}
