package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

var (
	testStartTime = time.Unix(1e9, 0)
	testIdentity  = identity{region: 1, incarnation: 7}
)

// proposalFixture is a table with three proposals that were sent at testStartTime.
type proposalFixture struct {
	proposalTable
	entries   [3]*metapb.LogEntry
	proposals [3]*proposal
}

func newProposalFixture() *proposalFixture {
	fixture := &proposalFixture{proposalTable: newProposalTable(testIdentity)}
	for index := range fixture.entries {
		fixture.entries[index], fixture.proposals[index] = &metapb.LogEntry{}, &proposal{}
		fixture.add(fixture.entries[index], fixture.proposals[index], testStartTime)
	}
	return fixture
}

func TestProposalTableResendsOnlyLostProposals(t *testing.T) {
	for name, test := range map[string]struct {
		prepare         func(fixture *proposalFixture)
		elapsed         time.Duration
		expectedIndexes []int
	}{
		"slow log":  {prepare: func(*proposalFixture) {}, elapsed: resendTimeout - 1},
		"timed out": {prepare: func(*proposalFixture) {}, elapsed: resendTimeout, expectedIndexes: []int{0, 1, 2}},
		"slow log that applies earlier proposals": {
			prepare: func(fixture *proposalFixture) { fixture.complete(fixture.entries[0], testStartTime.Add(resendTimeout)) },
			elapsed: 2*resendTimeout - 1,
		},
		"refused":   {prepare: func(fixture *proposalFixture) { fixture.proposals[1].markRefused() }, expectedIndexes: []int{1}},
		"overtaken": {prepare: func(fixture *proposalFixture) { fixture.complete(fixture.entries[1], testStartTime) }, expectedIndexes: []int{0}},
		"overtaken and resent": {prepare: func(fixture *proposalFixture) {
			fixture.complete(fixture.entries[1], testStartTime)
			fixture.resendLost(testStartTime)
			fixture.complete(fixture.entries[2], testStartTime)
		}},
		"entry of another incarnation": {prepare: func(fixture *proposalFixture) {
			fixture.complete(&metapb.LogEntry{Incarnation: testIdentity.incarnation + 1, Proposal: fixture.entries[2].Proposal}, testStartTime)
		}},
		"abandoned": {
			prepare: func(fixture *proposalFixture) { fixture.proposals[0].isAbandoned = func() bool { return true } },
			elapsed: resendTimeout, expectedIndexes: []int{1, 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newProposalFixture()
			test.prepare(fixture)
			resent := fixture.resendLost(testStartTime.Add(test.elapsed))
			require.Len(t, resent, len(test.expectedIndexes))
			for position, index := range test.expectedIndexes {
				require.Same(t, fixture.proposals[index], resent[position])
			}
		})
	}
}

func TestProposalCompletesOnce(t *testing.T) {
	fixture := newProposalFixture()
	for index, entry := range fixture.entries {
		require.Same(t, fixture.proposals[index], fixture.complete(entry, testStartTime))
		require.Nil(t, fixture.complete(entry, testStartTime))
	}
	require.Zero(t, fixture.load)
	require.Empty(t, fixture.resendAll(testStartTime))
}

func TestResentProposalHasTheTimeOfItsResend(t *testing.T) {
	fixture, resendTime := newProposalFixture(), testStartTime.Add(time.Hour)
	resent := &metapb.LogEntry{}
	require.NoError(t, resent.UnmarshalVT(fixture.resendAll(resendTime)[0].data))
	require.Equal(t, resendTime.UnixNano(), resent.UnixNanoseconds)
	require.Equal(t, fixture.entries[0].Proposal, resent.Proposal)
}

func TestTickWithoutLostProposalsAllocatesNothing(t *testing.T) {
	fixture := newProposalFixture()
	for range 1000 {
		fixture.add(&metapb.LogEntry{}, &proposal{}, testStartTime)
	}
	require.Zero(t, testing.AllocsPerRun(3, func() { fixture.resendLost(testStartTime) }))
}
