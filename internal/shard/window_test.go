package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/fairqueue"
	"github.com/kivane/kivo/internal/volume"
)

func TestWindowFollowsTheDelayOfProposals(t *testing.T) {
	const workLimit, work = 4000, 10
	for name, test := range map[string]struct {
		delay         time.Duration
		workInFlight  int
		isPeerLagging bool
		expectedLimit int
	}{
		"on time":                 {targetDelay, workLimit, false, workLimit + work},
		"on time, peer lags":      {targetDelay, workLimit, true, workLimit},
		"twice the target":        {2 * targetDelay, workLimit, false, workLimit / 2},
		"far past the target":     {1000 * targetDelay, workLimit, false, minWindowWork},
		"late under a light load": {2 * targetDelay, minWindowWork, false, workLimit},
	} {
		t.Run(name, func(t *testing.T) {
			limits := window{workLimit: workLimit, isPeerLagging: test.isPeerLagging}
			limits.observeApplied(&proposal{work: work, workInFlight: test.workInFlight, lastSendTime: testStartTime}, testStartTime.Add(test.delay))
			require.True(t, limits.hasRoom(fairqueue.Load{}, test.expectedLimit-1))
			require.False(t, limits.hasRoom(fairqueue.Load{}, test.expectedLimit))
		})
	}
}

func TestWindowShrinksOnlyForAPeerThatAdvancesTooSlowly(t *testing.T) {
	const peer, tickCount = 0, 4 * lagTickCount
	for name, test := range map[string]struct {
		// The rates are in entries per tick.
		ownRate, peerRate uint64
		expectedLimit     int
	}{
		"equal peer":  {10, 10, maxWindowWork},
		"slow peer":   {10, 1, minWindowWork},
		"failed peer": {10, 0, maxWindowWork},
		"election":    {0, 0, maxWindowWork},
	} {
		t.Run(name, func(t *testing.T) {
			limits, peers := newWindow(), &peerProgress{}
			for tick := range uint64(tickCount) {
				now := testStartTime.Add(time.Duration(tick) * TickInterval)
				peers.merge(&metapb.Progress{Region: peer, Sequence: tick + 1, AppliedIndex: 1 + tick*test.peerRate}, now)
				limits.observePeers(1+tick*test.ownRate, volume.RegionSet(0).With(peer), peers, now)
			}
			require.Equal(t, test.expectedLimit, limits.workLimit)
		})
	}
}

func TestWorkCountsTheExtentsOfEachOperation(t *testing.T) {
	write := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: &metapb.Write{
		Extents: make([]*metapb.Extent, 100), Appends: make([]*metapb.Extent, 10),
	}}}
	batch := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: &metapb.Batch{Operations: []*metapb.NamespaceOperation{write, write}}}}
	require.Equal(t, baseWork, getEntryWork(&metapb.LogEntry{}))
	require.Equal(t, baseWork+110, getOperationWork(write))
	require.Equal(t, 3*baseWork+220, getOperationWork(batch))
}
