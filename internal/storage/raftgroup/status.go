package raftgroup

import (
	"slices"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/volume"
)

// Status describes a Node as of its last maintenance round. It is immutable.
type Status struct {
	// IsDiskValidated is false while the node waits for its peers to confirm its disk.
	IsDiskValidated bool `json:"is_checked_in"`
	// IsCopied is that of NodeConfig.
	IsCopied bool `json:"is_copied,omitempty"`
	// AwaitedNodes are the unreachable nodes that alone can tell whether the disk is an old copy.
	AwaitedNodes []volume.NodeID `json:"awaited_nodes,omitempty"`
	// ConflictingNodes have seen state that the disk lacks, and the third region has not decided which history prevails.
	ConflictingNodes []volume.NodeID `json:"conflicting_nodes,omitempty"`
	// TrustedNodes are the peers that are known to share the disk's history.
	TrustedNodes []volume.NodeID `json:"trusted_nodes,omitempty"`
	// RejectedNodes are the peers that are known to have another history.
	RejectedNodes []volume.NodeID `json:"rejected_nodes,omitempty"`
	// WasRolledBack is set once a peer has proved to this run that the disk is an old copy.
	WasRolledBack bool `json:"was_rolled_back"`
	// DiskGeneration rises whenever the disk is found empty or rolled back, or an operator overrides its disk validation.
	DiskGeneration uint64 `json:"disk_generation"`
	MapVersion     uint64 `json:"map_version"`
	// Groups lists the groups that the node runs or should run.
	Groups []GroupStatus `json:"groups"`
}

// GroupStatus describes one replica.
type GroupStatus struct {
	ID GroupID `json:"id"`
	// IsMember reports whether the cluster map names the node, as assigned or incoming.
	IsMember bool          `json:"is_member"`
	IsVoter  bool          `json:"is_voter"`
	Term     uint64        `json:"term"`
	Leader   volume.NodeID `json:"leader"`
	// IsUnconfirmed is set for a stored replica that does not run only because of Status.AwaitedNodes.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// CommitIndex is the highest that the replica knows.
	CommitIndex uint64 `json:"commit_index"`
	// AppliedIndex is 0 while the replica waits for its first snapshot.
	AppliedIndex uint64 `json:"applied_index"`
	// IsCaughtUp reports whether the replica has a leader and has applied what was committed a maintenance round ago.
	IsCaughtUp bool   `json:"is_caught_up"`
	LogSize    uint64 `json:"log_size"`
	// Comparison is the latest since the replica started.
	Comparison Comparison      `json:"comparison"`
	Voters     []volume.NodeID `json:"voters"`
	Learners   []volume.NodeID `json:"learners,omitempty"`
	// IsSwapPending is set while an election may need a replaced voter, now or after a crash.
	IsSwapPending bool `json:"is_swap_pending,omitempty"`
	// IsJoint is set while the configuration has outgoing voters.
	IsJoint bool `json:"is_joint,omitempty"`
	// Failure is set while a panic of the state machine keeps the replica stopped.
	Failure *Failure `json:"failure,omitempty"`
	// Followers is set on the leader.
	Followers []FollowerStatus `json:"followers,omitempty"`
}

// IsSettledVoter reports whether the replica is a voter, and no crash can make the group depend on a replaced one.
func (status GroupStatus) IsSettledVoter() bool { return status.IsVoter && !status.IsSwapPending }

// FollowerStatus is a leader's view of another replica.
type FollowerStatus struct {
	Node volume.NodeID `json:"node"`
	// Lag is the number of committed entries that the follower has not acknowledged.
	Lag        uint64 `json:"lag"`
	IsCaughtUp bool   `json:"is_caught_up"`
}

// GetGroup returns the status of group, which is zero if the node neither runs it nor should.
func (status *Status) GetGroup(group GroupID) GroupStatus {
	if index := slices.IndexFunc(status.Groups, func(other GroupStatus) bool { return other.ID == group }); index >= 0 {
		return status.Groups[index]
	}
	return GroupStatus{ID: group}
}

func (node *Node) publishStatus() {
	shared, previous := node.shared, node.status
	status := &Status{
		IsDiskValidated: shared.disk.isValidated, AwaitedNodes: node.validator.awaitedNodes, WasRolledBack: node.validator.wasRolledBack,
		DiskGeneration: shared.disk.record.Generation, MapVersion: shared.clusterMap.Version,
		ConflictingNodes: node.validator.conflictingNodes, IsCopied: shared.IsCopied,
	}
	for _, peer := range node.peers.getOtherNodes() {
		if peer.isTrusted() {
			status.TrustedNodes = append(status.TrustedNodes, peer.id)
		} else if peer.isConflicting || peer.isAbandoned() {
			status.RejectedNodes = append(status.RejectedNodes, peer.id)
		}
	}
	for _, slot := range node.slots {
		group := GroupStatus{ID: slot.group, IsMember: clustermap.IsMember(shared.getPlacement(slot.group), shared.ID)}
		group.Failure, group.IsUnconfirmed = slot.failure, len(status.AwaitedNodes) > 0 && slot.hasStoredReplica()
		if slot.replica != nil {
			slot.replica.fillStatus(&group, previous.GetGroup(slot.group))
		}
		if shared.Environment.HasMachine(slot.group) && (group.IsMember || slot.replica != nil) {
			status.Groups = append(status.Groups, group)
		}
	}
	node.status, shared.output.Status = status, status
}

func (replica *replica) fillStatus(status *GroupStatus, previous GroupStatus) {
	status.IsVoter = slices.Contains(replica.configuration.GetVoters(), replica.id)
	status.IsJoint = len(replica.configuration.GetOutgoingVoters()) > 0
	status.Term, status.Leader = replica.record.Term, getReplicaNode(replica.leader)
	status.CommitIndex = max(replica.record.CommitIndex, replica.leaderCommitIndex)
	status.AppliedIndex = replica.handle.appliedIndex.Load()
	status.IsCaughtUp = status.Leader != 0 && previous.Leader != 0 && status.AppliedIndex >= max(previous.CommitIndex, 1)
	status.LogSize, status.Comparison, status.IsSwapPending = replica.size, replica.comparison, replica.isSwapPending()
	for _, voter := range slices.Concat(replica.configuration.GetVoters(), replica.configuration.GetOutgoingVoters()) {
		status.Voters = append(status.Voters, getReplicaNode(voter))
	}
	slices.Sort(status.Voters)
	status.Voters = slices.Compact(status.Voters)
	for _, learner := range replica.configuration.GetLearners() {
		status.Learners = append(status.Learners, getReplicaNode(learner))
	}
	if replica.leadership == nil {
		return
	}
	for id, follower := range replica.leadership.followers {
		lag := status.CommitIndex - min(follower.matchIndex, status.CommitIndex)
		status.Followers = append(status.Followers, FollowerStatus{Node: getReplicaNode(id), Lag: lag, IsCaughtUp: follower.isCaughtUp})
	}
	slices.SortFunc(status.Followers, func(left, right FollowerStatus) int { return int(left.Node) - int(right.Node) })
}
