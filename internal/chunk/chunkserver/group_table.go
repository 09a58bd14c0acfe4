package chunkserver

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// groupTable is the replication protocol of one store, for all placement groups. It takes events and the
// time, and has no I/O or lock. takeWrites returns the metadata that the events have changed.
type groupTable struct {
	self   volume.NodeID
	region volume.Region
	// byID never changes, although its elements do.
	byID []*groupState
	// mapVersion is the version of the cluster map that the groups reflect.
	mapVersion uint64
	writes     []chunkstore.MetadataWrite
}

func (table *groupTable) addWrite(group *groupState, source volume.NodeID, integers ...uint64) {
	table.writes = append(table.writes, chunkstore.MetadataWrite{Key: makeMetadataKey(group.id, source), Value: encodeIntegers(integers...)})
}

func (table *groupTable) takeWrites() (writes []chunkstore.MetadataWrite) {
	writes, table.writes = table.writes, nil
	return writes
}

// getGroup returns ErrInvalid if there is no such group.
func (table *groupTable) getGroup(id chunk.GroupID) (*groupState, error) {
	if int(id) >= len(table.byID) {
		return nil, fmt.Errorf("%w: placement group is %d, expected less than %d", chunk.ErrInvalid, id, len(table.byID))
	}
	return table.byID[id], nil
}

// adoptMap reports whether a group that is assigned to this node has a new placement, so that exchanges are due.
func (table *groupTable) adoptMap(clusterMap *clusterpb.ClusterMap) (isExchangeDue bool) {
	for index, group := range table.byID {
		if placement := chunk.ParsePlacement(clusterMap.PlacementGroups[index]); placement != group.placement {
			table.adoptPlacement(group, placement)
			isExchangeDue = isExchangeDue || placement.IsAssigned(table.self)
		}
	}
	table.mapVersion = clusterMap.Version
	return isExchangeDue
}

func (table *groupTable) adoptPlacement(group *groupState, placement chunk.Placement) {
	previous, region := group.placement, table.region
	group.placement = placement
	group.followerSequences = map[volume.NodeID]uint64{}
	if placement.SinceVersions[region] != previous.SinceVersions[region] {
		// If this node skipped a version of the map, another may have had the group in between.
		group.isPredecessor = group.canAcknowledge && placement.SinceVersions[region] == table.mapVersion+1
		group.startTerm()
	}
	if !placement.IsAssigned(table.self) {
		// The group's chunks will be dropped, so a later assignment must start from the beginning.
		for node := range group.sources {
			table.addWrite(group, node)
		}
		clear(group.sources)
	}
}

// evaluate raises the readiness of each assigned group as far as the peers' answers allow. See groupState.evaluate.
func (table *groupTable) evaluate(expectedPeers []volume.NodeID, isDiskConfirmed bool) {
	for _, group := range table.byID {
		if group.canDeny || !group.placement.IsAssigned(table.self) {
			continue
		}
		refilledVersion, importedVersion := group.refilledVersion, group.importedVersion
		group.evaluate(table.region, expectedPeers, isDiskConfirmed)
		if group.importedVersion != importedVersion {
			table.addWrite(group, importedVersionSource, group.importedVersion)
		}
		if group.refilledVersion != refilledVersion {
			table.addWrite(group, refilledVersionSource, group.refilledVersion)
		}
	}
}

// recordLostState makes every group need a refill.
func (table *groupTable) recordLostState() {
	for _, group := range table.byID {
		group.startTerm()
		group.refilledVersion, group.importedVersion, group.isPredecessor = 0, 0, false
		table.addWrite(group, importedVersionSource)
		table.addWrite(group, refilledVersionSource)
	}
}

// listUnreadyGroups returns the assigned groups in which the node may not acknowledge.
func (table *groupTable) listUnreadyGroups() (ids []uint32) {
	for _, group := range table.byID {
		if !group.canAcknowledge && group.placement.IsAssigned(table.self) {
			ids = append(ids, uint32(group.id))
		}
	}
	return ids
}

// listIncompleteGroups returns the assigned groups in which the node may acknowledge, but not deny.
func (table *groupTable) listIncompleteGroups() (ids []uint32) {
	for _, group := range table.byID {
		if group.canAcknowledge && !group.canDeny && group.placement.IsAssigned(table.self) {
			ids = append(ids, uint32(group.id))
		}
	}
	return ids
}

// listPartners returns the other nodes of the assigned groups.
func (table *groupTable) listPartners() map[volume.NodeID]bool {
	partners := map[volume.NodeID]bool{}
	for _, group := range table.byID {
		if group.placement.IsAssigned(table.self) {
			for _, node := range group.placement.Nodes {
				partners[node] = true
			}
		}
	}
	delete(partners, table.self)
	return partners
}

// A metadata key is a group and a source node. Two IDs that no node has hold the group's versions.
const (
	refilledVersionSource volume.NodeID = 0
	importedVersionSource volume.NodeID = math.MaxUint32
	scrubPositionKey                    = math.MaxUint64
)

func makeMetadataKey(group chunk.GroupID, source volume.NodeID) uint64 {
	return uint64(group)<<32 | uint64(source)
}

func encodeIntegers(integers ...uint64) (data []byte) {
	for _, integer := range integers {
		data = binary.BigEndian.AppendUint64(data, integer)
	}
	return data
}

func loadGroupTable(self volume.NodeID, region volume.Region, metadata map[uint64][]byte, groupCount int) *groupTable {
	groups := make([]*groupState, groupCount)
	for index := range groups {
		groups[index] = &groupState{id: chunk.GroupID(index), sources: map[volume.NodeID]*sourceProgress{}}
	}
	for key, value := range metadata {
		switch index, source := key>>32, volume.NodeID(uint32(key)); {
		case index >= uint64(groupCount):
		case source == refilledVersionSource:
			groups[index].refilledVersion = binary.BigEndian.Uint64(value)
		case source == importedVersionSource:
			groups[index].importedVersion = binary.BigEndian.Uint64(value)
		default:
			groups[index].getSource(source).cursor = chunkstore.Cursor{
				Epoch: binary.BigEndian.Uint64(value), Sequence: binary.BigEndian.Uint64(value[8:]),
			}
		}
	}
	return &groupTable{self: self, region: region, byID: groups}
}
