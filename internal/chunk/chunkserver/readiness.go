package chunkserver

import (
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/volume"
)

// peerGrace is how long a peer still counts as possibly up: after this node's start, and after a failed exchange.
const peerGrace = 2 * time.Second

// DiskVerdict is the outcome of the disk validation of the node's Raft groups, which share the data directory.
// A partner's cursors cannot replace it, because they expose only a rollback past what that partner saw.
type DiskVerdict uint8

// The verdicts.
const (
	DiskConfirmed DiskVerdict = iota
	DiskUnconfirmed
	DiskRolledBack
)

func (replica *replica) adoptPlacementLocked(group *groupState, placement chunk.Placement) {
	previous, self, region := group.placement, replica.config.Node, replica.config.Region
	if placement == previous {
		return
	}
	group.placement = placement
	group.followerSequences = map[volume.NodeID]uint64{}
	if placement.SinceVersions[region] != previous.SinceVersions[region] {
		// If this node skipped a version of the map, another may have had the group in between.
		group.isPredecessor = group.canAcknowledge && placement.SinceVersions[region] == replica.state.mapVersion+1
		group.startTerm()
	}
	if !placement.IsAssigned(self) {
		// The group's chunks will be dropped, so a later assignment must start from the beginning.
		for node := range group.sources {
			replica.saveMetadata(makeMetadataKey(group.id, node), nil)
		}
		clear(group.sources)
		return
	}
	for _, peer := range replica.state.peers {
		peer.wake()
	}
}

// saveMetadata stores a value, which is durable within maintenanceInterval. It
// ignores errors, which mean that the store has failed and is about to be reopened.
func (replica *replica) saveMetadata(key uint64, value []byte) {
	_ = replica.store.SetMetadata(key, value)
	replica.hasUnsyncedMetadata.Store(true)
}

// evaluateGroupsLocked raises the readiness of each assigned group as far as the peers' answers allow.
func (replica *replica) evaluateGroupsLocked() {
	var expectedPeers []volume.NodeID
	for node, peer := range replica.state.peers {
		isStarting := !peer.isOut && time.Since(replica.startTime) < peerGrace
		if isStarting || peer.isServing() {
			expectedPeers = append(expectedPeers, node)
		}
	}
	isDiskConfirmed := replica.config.GetDiskVerdict() == DiskConfirmed
	for _, group := range replica.state.groups {
		if group.canDeny || !group.placement.IsAssigned(replica.config.Node) {
			continue
		}
		refilledVersion, importedVersion := group.refilledVersion, group.importedVersion
		group.evaluate(replica.config.Region, expectedPeers, isDiskConfirmed)
		if group.importedVersion != importedVersion {
			replica.saveMetadata(makeMetadataKey(group.id, importedVersionSource), encodeIntegers(group.importedVersion))
		}
		if group.refilledVersion != refilledVersion {
			replica.saveMetadata(makeMetadataKey(group.id, refilledVersionSource), encodeIntegers(group.refilledVersion))
		}
	}
}

// recordLostState makes every group need a refill, durably. Whatever was lost
// was lost before the store was opened, so once is enough.
func (replica *replica) recordLostState(witness volume.NodeID) {
	replica.lossOnce.Do(func() {
		replica.config.Logger.Warn("chunk store is empty or older than a peer remembers; refilling it", "witness", witness)
		replica.state.Lock()
		for _, group := range replica.state.groups {
			group.startTerm()
			group.refilledVersion, group.importedVersion, group.isPredecessor = 0, 0, false
			replica.saveMetadata(makeMetadataKey(group.id, importedVersionSource), nil)
			replica.saveMetadata(makeMetadataKey(group.id, refilledVersionSource), nil)
		}
		for _, peer := range replica.state.peers {
			peer.wake()
		}
		replica.state.Unlock()
		replica.logFailure("record lost state", replica.store.Sync())
	})
}

// checkAssignment returns ErrUnavailable unless this node is assigned under placementVersion.
func (replica *replica) checkAssignment(id chunk.GroupID, placementVersion uint64) (groupReadiness, error) {
	current, err := replica.getReadiness(id)
	if err == nil && (current.placement.Version() != placementVersion || !current.placement.IsAssigned(replica.config.Node)) {
		err = fmt.Errorf("%w: node %d has version %d of the placement of group %d, and the request has %d",
			chunk.ErrUnavailable, replica.config.Node, current.placement.Version(), id, placementVersion)
	}
	return current, err
}

// checkAcknowledgement decides whether a chunk that has just been stored counts
// towards its upload. It must follow the write: a node that takes over the
// group, or a refusal, then either finds the chunk or makes this check fail.
func (replica *replica) checkAcknowledgement(id chunk.ID, placementVersion uint64) error {
	switch current, err := replica.checkAssignment(id.Group, placementVersion); {
	case err != nil:
		return err
	case replica.store.IsRefused(id):
		return fmt.Errorf("%w: recovery gave up on %v", chunk.ErrRefused, id)
	case !current.canAcknowledge:
		return fmt.Errorf("%w: node %d has not checked in with the peers of group %d", chunk.ErrUnavailable, replica.config.Node, id.Group)
	}
	return nil
}

func (replica *replica) makeUnknownError(id chunk.ID) error {
	return fmt.Errorf("%w: node %d lacks %v and has not caught up with its group, or has another placement of it", chunk.ErrUnavailable, replica.config.Node, id)
}
