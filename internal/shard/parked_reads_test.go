package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestEntryVisitsOnlyTheReadsThatItMayResume(t *testing.T) {
	const readCount, term = 1000, 3
	// A visit resumes each read of a client that has left, so the results count the visits.
	parked, current := parkedReads{checkedTerm: term}, &call{attachment: &Attachment{isDetached: true}}
	for number := uint64(readCount); number > 0; number-- {
		parked.add(&read{call: current, awaitedBarrier: readBarrier{index: number, term: term}})
		parked.add(&read{call: current, blockedKey: volume.NameKey(volume.InodeID(number), "name")})
	}
	mustWait := func(*read) bool { return true }

	resumed := parked.takeBehindBarriers(2, term, false)
	require.Len(t, resumed, 2)
	require.Equal(t, uint64(2), resumed[1].awaitedBarrier.index)
	require.Empty(t, parked.takeBehindBarriers(2, term, false))

	require.True(t, parked.hasBlockedRead(7))
	require.Len(t, parked.takeBlockedOn(nil, 7, mustWait), 1)
	require.False(t, parked.hasBlockedRead(7))
	require.Empty(t, parked.takeBlockedOn(nil, readCount+1, mustWait))

	require.Len(t, parked.takeBehindBarriers(2, term, true), readCount-2)
	require.Len(t, parked.takeBlocked(nil, mustWait), readCount-1)
	require.True(t, parked.isEmpty())
}

func TestNewTermResumesReadsBehindEarlierBarriers(t *testing.T) {
	parked, current := parkedReads{checkedTerm: 1}, &call{attachment: &Attachment{}}
	outdated := &read{call: current, awaitedBarrier: readBarrier{index: 9, term: 1}}
	parked.add(outdated)
	parked.add(&read{call: current, awaitedBarrier: readBarrier{index: 8, term: 2}})
	require.Empty(t, parked.takeBehindBarriers(5, 1, false))
	require.Equal(t, []*read{outdated}, parked.takeBehindBarriers(6, 2, false))
	require.False(t, parked.isEmpty())
}
