package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

func TestRemovedReplicaRejectsAPreVoteWithItsCommitIndex(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.replica.configuration = &raftgrouppb.Configuration{Voters: []uint64{getInitialReplicaID(west), getInitialReplicaID(europe)}}
	fixture.receiveMessages(newMessage(raftpb.MsgPreVote, west, 2))
	fixture.finishWrites()
	require.Len(t, fixture.messages, 1)
	require.True(t, fixture.messages[0].Reject)
	require.Equal(t, []uint64{1, 1}, []uint64{fixture.messages[0].Commit, fixture.messages[0].CommitTerm})
}

func TestReplicaWithoutALeaderAdoptsTheCommitOfAnEntryThatItHas(t *testing.T) {
	for name, test := range map[string]struct{ index, term, expectedCommitIndex uint64 }{
		"same_entry": {3, 2, 3}, "other_term": {3, 3, 1}, "beyond_the_log": {4, 2, 1},
	} {
		fixture := newFollowerFixture(t)
		fixture.receiveMessages(newAppend(3))
		fixture.finishWrites()
		require.NoError(t, fixture.replica.rawNode.ForgetLeader())
		rejection := newMessage(raftpb.MsgPreVoteResp, europe, 1)
		rejection.Reject, rejection.Commit, rejection.CommitTerm = true, test.index, test.term
		fixture.receiveMessages(rejection)
		require.Equal(t, test.expectedCommitIndex, fixture.replica.record.CommitIndex, name)
		require.Zero(t, fixture.replica.leader, name)
		require.Zero(t, fixture.countMessages(raftpb.MsgHeartbeatResp), name)
	}
}

// The first rejection finds the append in Raft's Ready, and the second finds it in a pending write.
func TestCommitIsNotAdoptedForAnEntryThatAPendingAppendReplaces(t *testing.T) {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newAppend(3))
	fixture.finishWrites()
	replacement := newMessage(raftpb.MsgApp, europe, 3)
	replacement.Index, replacement.LogTerm = 2, 2
	replacement.Entries = []*raftgrouppb.RaftEntry{{Index: 3, Term: 3}}
	rejection := newMessage(raftpb.MsgPreVoteResp, west, 4)
	rejection.Reject, rejection.Commit, rejection.CommitTerm = true, 3, 2
	fixture.receiveMessages(replacement, rejection)
	fixture.receiveMessages(rejection)
	fixture.finishWrites()
	require.EqualValues(t, 3, fixture.replica.getTerm(3))
	require.EqualValues(t, 1, fixture.replica.record.CommitIndex)
}
