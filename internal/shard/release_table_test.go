package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// silentClient is a lease.Client that acknowledges nothing.
type silentClient struct{}

func (silentClient) GetSession() volume.SessionID { return 1 }

func (silentClient) GetTenant() volume.TenantID { return 0 }
func (silentClient) NextID() uint64             { return 1 }
func (silentClient) Invalidate(*lease.Recall)   {}

func TestReleaseTableWaitsForEachHolder(t *testing.T) {
	const index, peer, expired = 10, 0, 2
	own := testIdentity.region
	for name, test := range map[string]struct {
		holder       volume.Region
		appliedIndex uint64
		report       *metapb.Progress
		hasRecall    bool
		exemption    lease.Exemption
		isReleased   bool
	}{
		"expired region":              {holder: expired, isReleased: true},
		"peer without report":         {holder: peer, appliedIndex: index},
		"peer behind":                 {holder: peer, report: &metapb.Progress{Generation: 1, AppliedIndex: index - 1}},
		"peer has applied":            {holder: peer, report: &metapb.Progress{Generation: 1, AppliedIndex: index}, isReleased: true},
		"peer waits for a client":     {holder: peer, report: &metapb.Progress{Generation: 1, AppliedIndex: index, BlockedIndexes: []uint64{index}}},
		"peer of another generation":  {holder: peer, report: &metapb.Progress{Generation: 2, AppliedIndex: index}},
		"own region behind":           {holder: own, appliedIndex: index - 1},
		"own region has applied":      {holder: own, appliedIndex: index, isReleased: true},
		"own client is recalled":      {holder: own, appliedIndex: index, hasRecall: true},
		"only the caller is recalled": {holder: own, appliedIndex: index, hasRecall: true, exemption: lease.Exemption{Session: 1}, isReleased: true},
	} {
		t.Run(name, func(t *testing.T) {
			release := releaseTable{self: testIdentity, subleases: lease.NewSubleases(), peers: &peerProgress{}}
			release.restore(0, 1)
			view := logView{regions: newRegions(testIdentity.incarnation, peer, own, expired)}
			pending := &waiter{condition: lease.Condition{{Region: test.holder, Index: index}}, exemption: test.exemption}
			require.False(t, release.add(pending, view))

			if test.hasRecall {
				holder, key := lease.NewHolder(silentClient{}), volume.InodeKey(volume.RootInode)
				release.subleases.Connect(holder)
				holder.Renew(testStartTime.Add(time.Second), testStartTime)
				release.subleases.Grant(holder, key, 0, testStartTime)
				release.subleases.Recall([]volume.Key{key}, lease.Cause{Index: index}, testStartTime)
			}
			release.peers.reports[peer] = test.report
			released := release.takeReleased(logView{newRegions(testIdentity.incarnation, peer, own), test.appliedIndex})
			require.Equal(t, test.isReleased, len(released) == 1)
			require.Equal(t, test.isReleased, !release.hasWaiters())
		})
	}
}

func TestProgressIsSentAtOnceOnlyIfAwaited(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*progressExchange)
		elapsed time.Duration
		isDue   bool
	}{
		"unchanged":                {func(*progressExchange) {}, time.Second, false},
		"changed":                  {(*progressExchange).markChanged, idleProgressInterval - 1, false},
		"changed, interval passed": {(*progressExchange).markChanged, idleProgressInterval, true},
		"awaited":                  {func(state *progressExchange) { state.await(1) }, 0, true},
		"awaited, but unchanged":   {func(state *progressExchange) { state.awaitEarlier(1) }, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := progressExchange{subleases: lease.NewSubleases()}
			state.markSent(&metapb.Progress{}, testStartTime)
			test.change(&state)
			require.Equal(t, test.isDue, state.takeDue(testStartTime.Add(test.elapsed)))
			require.False(t, state.takeDue(testStartTime.Add(test.elapsed)), "a report is due once")
		})
	}
}
