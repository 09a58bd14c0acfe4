package chunkserver

import (
	"math"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/volume"
)

// groupReadiness is what a node may say about a group. Both flags are false at every
// start, because the disk may be empty or old, and after every new assignment.
type groupReadiness struct {
	placement chunk.Placement
	// canAcknowledge means that the store has every refusal that this region has made in the group.
	canAcknowledge bool
	// canDeny means that the store has every chunk that this region has
	// acknowledged in the group, so that it may answer "absent".
	canDeny bool
}

// groupState is the node's progress in one placement group.
type groupState struct {
	groupReadiness
	id chunk.GroupID
	// refilledVersion is the since-version of the assignment for which a refill
	// last finished, or 0. It is persisted.
	refilledVersion uint64
	// importedVersion is the since-version of the assignment for which the store
	// last got all refusals of its region, or 0. It is persisted.
	importedVersion uint64
	// isPredecessor means that this node could acknowledge until the region's current assignment directly followed its own.
	isPredecessor bool
	// term increases whenever earlier answers of peers stop counting.
	term    uint64
	sources map[volume.NodeID]*sourceProgress
	// followerSequences holds how far each member has applied this store's log, under the current placement.
	followerSequences map[volume.NodeID]uint64
	// isDropping keeps repair away while a leftover copy is being removed.
	isDropping bool
	// trimmedSequence is how far tombstones have been trimmed. Only runTrimming uses it.
	trimmedSequence uint64
}

// sourceProgress is how much of one peer's log of a group this node has applied.
type sourceProgress struct {
	cursor chunkstore.Cursor // Persisted.
	// handshakeTime is zero, or when in this term the peer's refusals were
	// imported and its cursor was checked for a rollback of this store.
	handshakeTime        time.Time
	isNew, isPredecessor bool   // As in chunkpb.GroupChanges.
	firstMapVersion      uint64 // As in peer.
	// drainTime is zero, or a time in this term before which all of the peer's changes have been applied.
	drainTime   time.Time
	storedBytes int64
}

func (source *sourceProgress) isHandshakeDone() bool { return !source.handshakeTime.IsZero() }

func (source *sourceProgress) isDrainedSince(start time.Time) bool {
	return !source.drainTime.Before(start)
}

func (group *groupState) getSource(node volume.NodeID) *sourceProgress {
	if group.sources[node] == nil {
		group.sources[node] = &sourceProgress{}
	}
	return group.sources[node]
}

// startTerm withdraws the node's readiness. Cursors stay, because they describe this disk whatever its age.
func (group *groupState) startTerm() {
	group.term++
	group.canAcknowledge, group.canDeny = false, false
	for _, source := range group.sources {
		*source = sourceProgress{cursor: source.cursor}
	}
}

// evaluate raises the readiness of the node that is assigned in region.
// expectedPeers are the nodes that are up or may be: any of them may hold data
// of the group from an earlier placement, so all must have answered.
//
// An acknowledged chunk, like a decisive refusal, is in two regions. So a store
// that may have lost either gets them all back from the two other regions
// together. One region is enough after a restart, provided that the disk is confirmed and that region has not seen it go back.
//
// The node that had the group until this assignment can supply the refusals by
// itself, so that a move does not make uploads depend on both other regions. That
// holds only if no earlier run of this node refused anything under the assignment.
// To refuse, it needed both partners to know the assignment. So the proof is a
// partner, assigned since before, that did not know it yet when it first answered this run.
//
// Only a listing that began after the last handshake counts. Until its handshake,
// a peer may complete an upload with an acknowledgement from this node's previous disk.
func (group *groupState) evaluate(region volume.Region, expectedPeers []volume.NodeID, isDiskConfirmed bool) {
	var lastHandshake time.Time
	hasPredecessor := false
	for _, source := range group.sources {
		hasPredecessor = hasPredecessor || source.isPredecessor
		if source.handshakeTime.After(lastHandshake) {
			lastHandshake = source.handshakeTime
		}
	}
	areAllDrained := true
	for _, node := range expectedPeers {
		source := group.getSource(node)
		if !source.isHandshakeDone() {
			return
		}
		areAllDrained = areAllDrained && source.isDrainedSince(lastHandshake)
	}
	sinceVersion := group.placement.SinceVersions[region]
	handshakeCount, drainedCount, isPartnerNew, isFirstRun := 0, 0, false, false
	for partnerRegion, node := range group.placement.Nodes {
		if volume.Region(partnerRegion) == region {
			continue
		}
		if source := group.getSource(node); source.isHandshakeDone() {
			handshakeCount++
			isPartnerNew = isPartnerNew || source.isNew
			isFirstRun = isFirstRun || max(source.firstMapVersion, group.placement.SinceVersions[partnerRegion]) < sinceVersion
			if source.isDrainedSince(lastHandshake) {
				drainedCount++
			}
		}
	}
	getRequiredCount := func(isComplete bool) int {
		if isComplete {
			return 1
		}
		return volume.RegionCount - 1
	}
	if handshakeCount >= getRequiredCount(isDiskConfirmed && group.importedVersion == sinceVersion || hasPredecessor && isFirstRun) {
		group.canAcknowledge, group.importedVersion = true, sinceVersion
	}
	// Two new stores of a group that has never moved are a cluster whose third region
	// has not started yet. Neither can have refused anything, and they have no predecessors.
	group.canAcknowledge = group.canAcknowledge || isPartnerNew && group.placement.IsInitial()
	if areAllDrained && drainedCount >= getRequiredCount(isDiskConfirmed && group.refilledVersion == sinceVersion) {
		group.canDeny, group.refilledVersion = true, sinceVersion
	}
}

// isDrainedSince reports whether the changes that every other assigned node made before start have been applied.
func (group *groupState) isDrainedSince(self volume.NodeID, start time.Time) bool {
	for _, node := range group.placement.Nodes {
		if node != self && !group.getSource(node).isDrainedSince(start) {
			return false
		}
	}
	return true
}

// getFollowedSequence returns the sequence through which every other assigned node has applied this store's log.
func (group *groupState) getFollowedSequence(self volume.NodeID) uint64 {
	sequence := uint64(math.MaxUint64)
	for _, node := range group.placement.Nodes {
		if node != self {
			sequence = min(sequence, group.followerSequences[node])
		}
	}
	return sequence
}
