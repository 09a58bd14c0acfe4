package raftgroup

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A peer conflicts with this disk if it has seen a position that the disk lacks. Nothing of such a peer is used.
// Rebuilding needs both other regions, so a node discards its replicas only once the third region is known to have no
// conflict with that peer. If it has one too, two regions were rolled back. Nothing is then
// discarded until an operator wipes the peer.

func (validator *diskValidator) getRegion(node volume.NodeID) uint32 {
	return clustermap.GetNode(validator.shared.clusterMap, node).GetRegion()
}

// isProvedStale reports whether the third region's answers confirm that conflicting, and not this disk, is current.
func (validator *diskValidator) isProvedStale(conflicting *peer) bool {
	disk := &validator.shared.disk
	if !disk.record.IsInitialized || disk.isAbandonedBy(conflicting.answer) {
		return true
	}
	// The third region's nodes may all have joined after this disk's map. A running quorum shows that they agree with the peer.
	isConfirmed := !disk.isValidated && len(conflicting.answer.RunningGroups)+len(conflicting.answer.PeerLedGroups) > 0
	for _, third := range validator.peers.getOtherNodes() {
		switch region := validator.getRegion(third.id); {
		case region == validator.getRegion(validator.shared.ID) || region == validator.getRegion(conflicting.id):
		case third.isVerified && slices.Contains(third.answer.ConflictingNodes, uint32(conflicting.id)):
			return false
		case third.isConflicting || third.hasVerified(conflicting):
			isConfirmed = true
		}
	}
	return isConfirmed && (!disk.isValidated || validator.doTrustedPeersConfirm(conflicting))
}

// doTrustedPeersConfirm reports whether the trusted peers of the other regions, if there are any, accept the history of conflicting.
// A running disk has its quorums with those, and no others can rebuild it.
func (validator *diskValidator) doTrustedPeersConfirm(conflicting *peer) bool {
	trusted := slices.DeleteFunc(validator.peers.getOtherNodes(), func(other *peer) bool {
		return !other.isTrusted() || validator.getRegion(other.id) == validator.getRegion(validator.shared.ID)
	})
	// A peer that has verified a later generation of conflicting has not accepted the history of its last answer.
	if slices.ContainsFunc(trusted, func(other *peer) bool {
		index, generations := slices.Index(other.answer.GetVerifiedNodes(), uint32(conflicting.id)), other.answer.GetVerifiedGenerations()
		return index >= 0 && index < len(generations) && generations[index] > conflicting.answer.Generation
	}) {
		return false
	}
	// A peer that has been rebuilt accepts any history, so each one that is up must have compared.
	mayConflict := func(other *peer) bool {
		return slices.Contains(other.answer.GetConflictingNodes(), uint32(conflicting.id)) ||
			validator.shared.Environment.IsDirect(other.id) && !other.hasVerified(conflicting)
	}
	return len(trusted) == 0 ||
		slices.ContainsFunc(trusted, func(other *peer) bool { return other.hasVerified(conflicting) }) && !slices.ContainsFunc(trusted, mayConflict)
}

// resolveConflicts updates conflictingNodes, and reports whether this disk is stale.
func (validator *diskValidator) resolveConflicts() (isStale bool) {
	validator.conflictingNodes = nil
	for _, peer := range validator.peers.getOtherNodes() {
		if peer.isConflicting && !peer.isAbandoned() {
			isStale = isStale || validator.isProvedStale(peer)
			validator.conflictingNodes = append(validator.conflictingNodes, peer.id)
		}
	}
	return isStale
}

// refreshAnswers asks all peers again while a conflict is undecided, or a witness is awaited.
// A disk that is not validated sends no position, so only a new answer tells it that the peers have abandoned it.
func (validator *diskValidator) refreshAnswers() {
	if len(validator.conflictingNodes)+len(validator.awaitedNodes) > 0 {
		for _, peer := range validator.peers.getOtherNodes() {
			validator.peers.requestDiskValidation(peer)
		}
	}
}

// isAbandonedBy reports whether answer says that the other regions have continued without this disk's history.
func (disk *localDisk) isAbandonedBy(answer *raftgrouppb.DiskValidationResponse) bool {
	relayed := answer.GetRelayedPosition()
	return relayed.GetBootNonce() == 0 && relayed.GetGeneration() > disk.record.Generation
}

// findPrevailingMap returns the newest map of the peers that have abandoned this disk, or nil if none has.
func (validator *diskValidator) findPrevailingMap() (newest *clusterpb.ClusterMap) {
	for _, peer := range validator.peers.getOtherNodes() {
		if validator.shared.disk.isAbandonedBy(peer.answer) && peer.answerMap.GetVersion() > newest.GetVersion() {
			newest = peer.answerMap
		}
	}
	return newest
}

// isMapDiscarded reports whether prevailing, a result of findPrevailingMap, cannot supersede the node's own map.
func (shared *sharedState) isMapDiscarded(prevailing *clusterpb.ClusterMap) bool {
	return prevailing != nil && prevailing.Version <= shared.clusterMap.Version && !proto.Equal(prevailing, shared.clusterMap)
}

// resetPeers makes this disk, which has lost state, a witness of no peer, and returns the write that stores that.
// What it has seen can still expose a rollback, unless isAbandoned: positions of a discarded history prove nothing.
func (validator *diskValidator) resetPeers(isAbandoned bool) func(LogBatch) {
	others := validator.peers.getOtherNodes()
	records := make([]*raftgrouppb.WitnessRecord, len(others))
	for index, peer := range others {
		witness := &raftgrouppb.WitnessRecord{IsForeign: peer.witness.IsForeign}
		if !isAbandoned {
			witness.RelayedPosition = peer.getHighestPosition()
		}
		peer.witness, peer.position, peer.durablePosition, records[index] = witness, nil, nil, witness.CloneVT()
		peer.isVerified, peer.isConflicting = peer.isVerified || peer.isConflicting, false
	}
	return func(batch LogBatch) {
		for index, peer := range others {
			batch.Delete(getPeerKey(peerPositionTag, peer.id))
			setRecord(batch, getPeerKey(witnessRecordTag, peer.id), records[index])
		}
	}
}
