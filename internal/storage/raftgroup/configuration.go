package raftgroup

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// A group always has one voter per region. Replacing one, whether the cluster
// map moved the group or the node lost its disk, takes three steps:
//
//  1. The node asks to join under a new replica ID, and the leader adds a learner.
//  2. The learner gets a snapshot and catches up.
//  3. Once the map assigns the node, one joint change swaps the learner for its
//     region's voter. The group can lose any one region throughout, unless the
//     outgoing voter is lost: then it needs both others until the swap is settled.

// removalQueryDelay is the silence after which a replica asks whether it has been removed.
const removalQueryDelay = 2 * time.Second

// maintainConfiguration proposes at most one change towards the cluster map.
func (replica *replica) maintainConfiguration() {
	configuration, leadership := replica.configuration, replica.leadership
	// Raft refuses a change until the leader has applied its first entry and every earlier change.
	appliedIndex := replica.handle.appliedIndex.Load()
	if replica.lastChangeIndex > appliedIndex || replica.getTerm(appliedIndex) != leadership.term || len(configuration.OutgoingVoters) > 0 {
		return
	}
	// A map that lacks a voter's node is behind the configuration, and cannot tell the voter's region.
	if slices.ContainsFunc(configuration.Voters, func(voter uint64) bool {
		return clustermap.GetNode(replica.shared.clusterMap, getReplicaNode(voter)) == nil
	}) {
		return
	}
	placement := replica.shared.getPlacement(replica.group)
	for _, learner := range configuration.Learners {
		node := getReplicaNode(learner)
		if requested, hasRequest := leadership.joinRequests[node]; !clustermap.IsMember(placement, node) || hasRequest && requested != learner {
			replica.proposeChange(newChange(raftpb.ConfChangeRemoveNode, learner))
			return
		}
		voter := replica.getRegionVoter(replica.shared.getReplicaRegion(learner))
		// A leader that is being replaced first transfers its leadership.
		if clustermap.IsAssigned(placement, node) && leadership.followers[learner].isCaughtUp && voter != replica.id {
			replica.proposeChange(newChange(raftpb.ConfChangeAddNode, learner), newChange(raftpb.ConfChangeRemoveNode, voter))
			return
		}
	}
	for _, node := range slices.Sorted(maps.Keys(leadership.joinRequests)) {
		id := leadership.joinRequests[node]
		delete(leadership.joinRequests, node)
		if clustermap.IsMember(placement, node) && !replica.isMember(id) {
			replica.proposeChange(newChange(raftpb.ConfChangeAddLearnerNode, id))
			return
		}
	}
}

func (replica *replica) getRegionVoter(region volume.Region) uint64 {
	voters := replica.configuration.Voters
	return voters[slices.IndexFunc(voters, func(voter uint64) bool { return replica.shared.getReplicaRegion(voter) == region })]
}

func newChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &id}
}

// proposeChange ignores a dropped proposal, because the next maintenance round repeats it.
func (replica *replica) proposeChange(changes ...*raftpb.ConfChangeSingle) {
	replica.acknowledgeApplied()
	replica.isDirty = true
	_ = replica.rawNode.ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes})
}

func (replica *replica) applyConfigurationChange(entry *raftpb.Entry) *raftgrouppb.Configuration {
	change := &raftpb.ConfChangeV2{}
	replica.store.CheckDecoding(proto.Unmarshal(entry.Data, change))
	if len(replica.configuration.GetOutgoingVoters()) > 0 {
		replica.swapIndex = entry.GetIndex()
	}
	replica.configuration, replica.configurationIndex = toConfiguration(replica.rawNode.ApplyConfChange(change)), entry.GetIndex()
	replica.slot.endComparison(Comparison{})
	if replica.leadership != nil {
		replica.leadership.isProbeDue = true
		replica.logger.Info("configuration changed", "change", raftpb.ConfChangesToString(change.Changes))
	}
	return replica.configuration
}

// getDurableConfigurationIndex returns an index through which a restart of this replica would undo no configuration change.
func (replica *replica) getDurableConfigurationIndex() uint64 {
	if replica.durableCommitIndex < replica.configurationIndex {
		return replica.durableCommitIndex
	}
	return replica.dispatchedIndex
}

// updateSettledIndex runs on the leader. It waits for a majority and for every connected voter. It does not wait
// for a voter that is down, which may need a swap itself, and which stores the commit index with its next entries.
func (replica *replica) updateSettledIndex() {
	index, voterCount := replica.getDurableConfigurationIndex(), 1
	for _, voter := range replica.configuration.Voters {
		if follower := replica.leadership.followers[voter]; follower != nil && replica.peers.isConnected(getReplicaNode(voter)) {
			index, voterCount = min(index, follower.durableConfigurationIndex), voterCount+1
		}
	}
	if voterCount >= quorumSize {
		replica.settledIndex = max(replica.settledIndex, index)
	}
}

// isSwapPending reports whether an election may need an outgoing voter, now or after a crash.
func (replica *replica) isSwapPending() bool {
	return len(replica.configuration.GetOutgoingVoters()) > 0 || replica.settledIndex < replica.swapIndex
}

// adoptCommitIndex commits index, which sender knows to be committed with term, if there is no leader and the log has that entry.
// Each rejection of a pre-vote repeats the report.
func (replica *replica) adoptCommitIndex(sender, index, term uint64) {
	status := replica.rawNode.BasicStatus()
	// getTerm reads the durable log. An append can be replacing the entry in a pending write, or in the Ready that has a new term.
	if status.Lead != 0 || replica.pendingWriteCount > 0 || status.GetTerm() != replica.record.Term {
		return
	}
	if index <= status.GetCommit() || index > replica.lastIndex || replica.getTerm(index) != term {
		return
	}
	replica.stepCommitIndex(sender, status.GetTerm(), index)
	_ = replica.rawNode.ForgetLeader() // Raft returns errors only for proposals.
}

// receiveMembershipRequest returns a notice if the requester has been removed.
func (replica *replica) receiveMembershipRequest(request *raftgrouppb.MembershipRequest) *raftgrouppb.RemovalNotice {
	if request.AppliedIndex == 0 {
		if replica.leadership != nil {
			replica.leadership.joinRequests[getReplicaNode(request.Replica)] = request.Replica
		}
		return nil
	}
	// The requester was a member at or before its applied index, so a
	// configuration at that index or later that lacks it has removed it.
	if replica.dispatchedIndex < request.AppliedIndex || replica.isMember(request.Replica) || replica.isSwapPending() {
		return nil
	}
	return &raftgrouppb.RemovalNotice{Group: request.Group, Replica: request.Replica}
}
