package raftgroup

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// After TrustDisk, the peers that answer may belong to several histories. An empty or old disk joins one only if that
// history alone can rebuild it, and takes no map from another. Until then it starts no generation: that would
// discard a restored disk, or turn the real one, which may only be unmounted, into an old copy.

// quorumLossDelay exceeds the time after which no replica of a group without a quorum knows a leader.
const quorumLossDelay = 3 * time.Second

// peerHistory is a peer, the peers that it has verified and that have verified it, and their newest map.
type peerHistory struct {
	members    map[volume.NodeID]*peer
	clusterMap *clusterpb.ClusterMap
}

func (peer *peer) hasVerified(other *peer) bool {
	return slices.Contains(peer.answer.GetVerifiedNodes(), uint32(other.id))
}

func (validator *diskValidator) isListed(node volume.NodeID) bool {
	return clustermap.GetNode(validator.shared.clusterMap, node) != nil
}

// findRebuildSource returns the history of a conflicting peer that can rebuild this node, or nil.
func (validator *diskValidator) findRebuildSource() (source *peerHistory) {
	others, visited := validator.peers.getOtherNodes(), make(map[volume.NodeID]*peer)
	for _, conflicting := range others {
		if !conflicting.isConflicting || conflicting.isAbandoned() || visited[conflicting.id] != nil {
			continue
		}
		history := &peerHistory{members: make(map[volume.NodeID]*peer)}
		for _, other := range others {
			if other == conflicting || other.hasVerified(conflicting) && conflicting.hasVerified(other) {
				if history.members[other.id] = other; other.answerMap.Version > history.clusterMap.GetVersion() {
					history.clusterMap = other.answerMap
				}
			}
		}
		maps.Copy(visited, history.members)
		if validator.canRebuild(history) && (source == nil || history.clusterMap.Version > source.clusterMap.Version) {
			source = history
		}
	}
	return source
}

// findPrevailingHistory returns the peers that have abandoned this disk, or nil if none has.
func (validator *diskValidator) findPrevailingHistory() *peerHistory {
	clusterMap := validator.findPrevailingMap()
	if clusterMap == nil {
		return nil
	}
	members := maps.Clone(validator.peers.byID)
	maps.DeleteFunc(members, func(_ volume.NodeID, other *peer) bool { return !validator.shared.disk.isAbandonedBy(other.answer) })
	return &peerHistory{members: members, clusterMap: clusterMap}
}

// canRebuild reports whether history has a quorum without this node, in the control log and in each of this node's groups.
// It skips a group whose other nodes cannot be asked because this node's map lacks them, but only if a member is in another group's quorum.
func (validator *diskValidator) canRebuild(history *peerHistory) bool {
	self, hasAnyQuorum, hasSkippedGroup := validator.shared.ID, false, false
	canAsk := func(node uint32) bool { return volume.NodeID(node) != self && validator.isListed(volume.NodeID(node)) }
	for _, group := range GetGroupIDs(history.clusterMap) {
		placement := GetPlacement(history.clusterMap, group)
		switch {
		case history.hasQuorum(group):
			hasAnyQuorum = true
		case group != ControlGroup && !clustermap.IsAssigned(placement, self), history.hasPeerLeader(group):
		case slices.ContainsFunc(placement.Nodes, canAsk):
			return false
		default:
			hasSkippedGroup = true
		}
	}
	return hasAnyQuorum || !hasSkippedGroup
}

// getLedGroups returns the groups that leader, a trusted peer, leads with a quorum that excludes requester.
// An earlier heartbeat may report a quorum with the disk that requester has lost.
func (validator *diskValidator) getLedGroups(leader, requester *peer) []uint32 {
	isReachable := validator.peers.isConnected(leader.id) || validator.shared.Environment.IsDirect(leader.id)
	if leader == requester || !isReachable || leader.heartbeatTime.Sub(requester.requestTime) < quorumLossDelay {
		return nil
	}
	return leader.heartbeat.GetLedGroups()
}

// hasPeerLeader reports whether a trusted peer of a member leads group.
func (history *peerHistory) hasPeerLeader(group GroupID) bool {
	for _, member := range history.members {
		if slices.Contains(member.answer.PeerLedGroups, uint32(group)) {
			return true
		}
	}
	return false
}

func (history *peerHistory) hasQuorum(group GroupID) bool {
	replicaCount := 0
	for _, node := range GetPlacement(history.clusterMap, group).Nodes {
		if member := history.members[volume.NodeID(node)]; member != nil && slices.Contains(member.answer.StoredGroups, uint32(group)) {
			if replicaCount++; replicaCount == quorumSize || slices.Contains(member.answer.RunningGroups, uint32(group)) {
				return true
			}
		}
	}
	return false
}

// adoptMap reports whether the node has clusterMap or a later one. If not, it has it after the next SetClusterMap.
func (validator *diskValidator) adoptMap(clusterMap *clusterpb.ClusterMap) bool {
	if validator.shared.clusterMap.Version >= clusterMap.Version {
		return true
	}
	validator.shared.output.ClusterMaps = append(validator.shared.output.ClusterMaps, clusterMap)
	return false
}

// excludeOtherHistories follows startGeneration. A new generation conflicts with no peer, and must not therefore confirm each.
func (validator *diskValidator) excludeOtherHistories(source *peerHistory) {
	for _, id := range slices.Sorted(maps.Keys(validator.peers.byID)) {
		if peer := validator.peers.byID[id]; source.members[id] == nil {
			peer.witness.IsForeign, peer.isVerified, peer.isConflicting = true, false, false
			validator.storeWitnessRecord(peer)
		}
	}
}

// admitForeignPeer reports whether a trusted peer has verified foreign, whose answer may then be used.
func (validator *diskValidator) admitForeignPeer(foreign *peer) bool {
	trusted := slices.DeleteFunc(validator.peers.getOtherNodes(), func(other *peer) bool { return !other.isTrusted() })
	if slices.ContainsFunc(trusted, func(other *peer) bool { return other.hasVerified(foreign) }) {
		foreign.witness.IsForeign = false
		validator.storeWitnessRecord(foreign)
		return true
	}
	for _, other := range trusted {
		validator.peers.requestDiskValidation(other)
	}
	return false
}
