package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// newAppend returns west's append of the entries from index 2 to lastIndex, in term 2.
func newAppend(lastIndex uint64) *raftgrouppb.RaftMessage {
	message := newMessage(raftpb.MsgApp, west, 2)
	message.Index, message.LogTerm = 1, 1
	for index := uint64(2); index <= lastIndex; index++ {
		message.Entries = append(message.Entries, &raftgrouppb.RaftEntry{Index: index, Term: 2})
	}
	return message
}

func TestCandidateRequestsVotesOnceItsTermIsDurable(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newMessage(raftpb.MsgTimeoutNow, west, 1))
	require.Zero(t, fixture.countMessages(raftpb.MsgVote))
	fixture.finishWrites()
	require.Equal(t, 2, fixture.countMessages(raftpb.MsgVote))
}

func TestFollowerAcknowledgesOnlyDurableEntries(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newAppend(3))
	require.Zero(t, fixture.countMessages(raftpb.MsgAppResp))
	fixture.finishWrites()
	require.Equal(t, 1, fixture.countMessages(raftpb.MsgAppResp))
}

func TestFollowerCommitsEarlyOnlyWhatItAndItsLeaderHaveSynced(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newAppend(4))
	fixture.receiveSyncNotice(west, 2, 3)
	require.EqualValues(t, 1, fixture.replica.record.CommitIndex)
	fixture.finishWrites()
	require.EqualValues(t, 3, fixture.replica.record.CommitIndex)
	fixture.receiveSyncNotice(west, 2, 9)
	require.EqualValues(t, 4, fixture.replica.record.CommitIndex)
}

func TestFollowerIgnoresTheSyncNoticeOfAnotherTerm(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newAppend(4))
	fixture.finishWrites()
	fixture.receiveSyncNotice(europe, 3, 4)
	require.EqualValues(t, 1, fixture.replica.record.CommitIndex)
}

// Raft forwards a proposal that a follower steps, under the original sender, which makes the receiver drop the whole envelope.
func TestFormerLeaderDoesNotForwardProposals(t *testing.T) {
	fixture := newLeaderFixture(t)
	proposal := newMessage(raftpb.MsgProp, europe, 0)
	proposal.Entries = []*raftgrouppb.RaftEntry{{}}
	fixture.receiveMessages(newMessage(raftpb.MsgHeartbeat, west, 3), proposal)
	require.Zero(t, fixture.countMessages(raftpb.MsgProp))
}

// A follower answers a message of an earlier term with an acknowledgement of index 0, to depose its sender.
func TestAcknowledgementOfIndexZeroStartsNoSnapshot(t *testing.T) {
	fixture := newLeaderFixture(t)
	fixture.receiveMessages(newMessage(raftpb.MsgAppResp, europe, 2))
	require.Empty(t, fixture.transfers)
}

// Raft would start a third transfer, whose start would cancel the second, and so on.
func TestSupersededSnapshotTransferIsNotReportedAsFailed(t *testing.T) {
	fixture := newLeaderFixture(t)
	rejection := newMessage(raftpb.MsgAppResp, europe, 2)
	rejection.Reject, rejection.Index = true, 1
	fixture.receiveMessages(rejection)
	fixture.replica.startTransfer(getInitialReplicaID(europe), 2)
	output := fixture.node.Advance(fixture.now)
	require.Equal(t, fixture.transfers, output.CancelledTransfers)
	first, second := fixture.transfers[0], output.StartedTransfers[0]

	fixture.node.FinishTransfer(first, false)
	fixture.receiveMessages(newMessage(raftpb.MsgHeartbeatResp, europe, 2))
	require.Len(t, fixture.transfers, 1)
	fixture.node.FinishTransfer(second, false)
	fixture.receiveMessages(newMessage(raftpb.MsgHeartbeatResp, europe, 2))
	require.Len(t, fixture.transfers, 2)
}

func TestLeadershipTransferStartsACampaignOnlyIfTheReplicaCanLead(t *testing.T) {
	for name, test := range map[string]struct {
		appliedIndex      uint64
		isStopping        bool
		expectedVoteCount int
	}{"ready": {1, false, 2}, "without a state": {0, false, 0}, "stopping": {1, true, 0}} {
		fixture := newFollowerFixture(t)
		fixture.replica.handle.appliedIndex.Store(test.appliedIndex)
		fixture.node.shared.isStopping = test.isStopping
		fixture.receiveMessages(newMessage(raftpb.MsgTimeoutNow, west, 1))
		fixture.finishWrites()
		require.Equal(t, test.expectedVoteCount, fixture.countMessages(raftpb.MsgVote), name)
	}
}
