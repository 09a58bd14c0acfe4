package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

func TestEarlyCommitNeedsTwoOfThreeStableVoters(t *testing.T) {
	const self, leader = 1, 2
	for name, testCase := range map[string]struct {
		configuration   *raftgrouppb.Configuration
		lastChangeIndex uint64
		isQuorum        bool
	}{
		"stable":           {&raftgrouppb.Configuration{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}, 10, true},
		"pending change":   {&raftgrouppb.Configuration{Voters: []uint64{1, 2, 3}}, 11, false},
		"joint":            {&raftgrouppb.Configuration{Voters: []uint64{1, 2, 3}, OutgoingVoters: []uint64{2, 3, 4}}, 10, false},
		"learner":          {&raftgrouppb.Configuration{Voters: []uint64{2, 3, 4}, Learners: []uint64{1}}, 10, false},
		"removed leader":   {&raftgrouppb.Configuration{Voters: []uint64{1, 3, 4}}, 10, false},
		"four voters":      {&raftgrouppb.Configuration{Voters: []uint64{1, 2, 3, 4}}, 10, false},
		"no configuration": {nil, 0, false},
	} {
		follower := &replica{
			shared: &sharedState{}, id: self, dispatchedIndex: 10,
			configuration: testCase.configuration, lastChangeIndex: testCase.lastChangeIndex,
		}
		require.Equal(t, testCase.isQuorum, follower.isEarlyCommitQuorum(leader), name)
	}
}
