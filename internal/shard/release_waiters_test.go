package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// waiterFixture is a releaseTable whose region has one client per recall. It never ticks.
type waiterFixture struct {
	releaseTable
	view logView
}

func newWaiterFixture(appliedIndex uint64) *waiterFixture {
	fixture := &waiterFixture{releaseTable: releaseTable{self: testIdentity, subleases: lease.NewSubleases(), peers: &peerProgress{}}}
	fixture.restore(0, 0)
	fixture.view = logView{newRegions(testIdentity.incarnation, slices.Collect(volume.AllRegions.All())...), appliedIndex}
	return fixture
}

// startRecall blocks the entry at index in the fixture's own region until acknowledge is called.
func (fixture *waiterFixture) startRecall(index uint64) (acknowledge func()) {
	holder, key := lease.NewHolder(silentClient{}), volume.InodeKey(volume.InodeID(index))
	fixture.subleases.Connect(holder)
	holder.Renew(testStartTime.Add(time.Second), testStartTime)
	fixture.subleases.Grant(holder, key, 0, testStartTime)
	fixture.subleases.Recall([]volume.Key{key}, lease.Cause{Index: index}, testStartTime)
	return func() { fixture.subleases.Acknowledge(holder, silentClient{}.NextID()) }
}

func (fixture *waiterFixture) setReport(region volume.Region, report *metapb.Progress) {
	previous := fixture.peers.reports[region]
	fixture.peers.reports[region] = report
	fixture.observeReport(region, previous)
}

func TestAdvanceVisitsOnlyWaitersWhoseEventHasCome(t *testing.T) {
	const waiterCount, laggingPeer, recallingPeer = 1000, 0, 2
	fixture := newWaiterFixture(waiterCount)
	var blockedIndexes []uint64
	var acknowledgements []func()
	for index := uint64(1); index <= waiterCount; index++ {
		blockedIndexes, acknowledgements = append(blockedIndexes, index), append(acknowledgements, fixture.startRecall(index))
	}
	fixture.setReport(recallingPeer, &metapb.Progress{Generation: 1, AppliedIndex: waiterCount, BlockedIndexes: blockedIndexes})
	require.Empty(t, fixture.takeReleased(fixture.view))

	// A visit drops the waiters of a client that has left, so the fall of the count is the number of visits.
	current := &call{attachment: &Attachment{}}
	for _, index := range blockedIndexes {
		for region := range volume.AllRegions.All() {
			require.False(t, fixture.add(&waiter{condition: lease.Condition{{Region: region, Index: index}}, call: current}, fixture.view))
		}
	}
	current.attachment.isDetached = true
	for _, event := range []struct {
		run        func()
		visitCount int
	}{
		{func() {}, 0},
		{acknowledgements[7], 1},
		{func() { fixture.setReport(laggingPeer, &metapb.Progress{Generation: 1, AppliedIndex: 3}) }, 3},
		{func() {
			fixture.setReport(recallingPeer, &metapb.Progress{Generation: 1, AppliedIndex: waiterCount, BlockedIndexes: blockedIndexes[2:]})
		}, 2},
		{fixture.waiters.wakeAll, 3*waiterCount - 6},
	} {
		previousCount := fixture.waiters.count
		event.run()
		require.Empty(t, fixture.takeReleased(fixture.view))
		require.Equal(t, event.visitCount, previousCount-fixture.waiters.count)
	}
}

func TestWaiterIndexReleasesLikeFullScan(t *testing.T) {
	const maxIndex = 12
	for seed := range uint64(200) {
		random, fixture := rand.New(rand.NewPCG(seed, 0)), newWaiterFixture(0)
		drawIndex := func() uint64 { return 1 + random.Uint64N(maxIndex) }
		var waiting []*waiter
		var acknowledgements []func()
		for range 200 {
			switch region := volume.Region(random.IntN(volume.RegionCount)); random.IntN(6) {
			case 0:
				pending := &waiter{exemption: lease.Exemption{Session: volume.SessionID(random.IntN(2))}}
				for range 1 + random.IntN(3) {
					pending.condition.Add(lease.Requirement{
						Region: volume.Region(random.IntN(volume.RegionCount)), Index: drawIndex(), BarrierTerm: random.Uint64N(3), IsCumulative: random.IntN(4) == 0,
					})
				}
				if !fixture.add(pending, fixture.view) {
					waiting = append(waiting, pending)
				}
			case 1:
				if region == testIdentity.region {
					fixture.view.appliedIndex = drawIndex()
					break
				}
				blockedIndexes := []uint64{drawIndex(), drawIndex(), drawIndex()}
				slices.Sort(blockedIndexes)
				fixture.setReport(region, &metapb.Progress{
					Generation: random.Uint64N(2), AppliedIndex: drawIndex(), BarrierTerm: 1, BarrierIndex: drawIndex(), BlockedIndexes: slices.Compact(blockedIndexes),
				})
			case 2:
				acknowledgements = append(acknowledgements, fixture.startRecall(drawIndex()))
			case 3:
				if len(acknowledgements) > 0 {
					position := random.IntN(len(acknowledgements))
					acknowledgements[position]()
					acknowledgements = slices.Delete(acknowledgements, position, position+1)
				}
			default:
				if random.IntN(20) == 0 {
					inactiveRegion := volume.Region(random.IntN(2 * volume.RegionCount))
					fixture.view.regions = newRegions(testIdentity.incarnation, slices.Collect(volume.AllRegions.Without(inactiveRegion).All())...)
				}
				var expected []*waiter
				waiting = slices.DeleteFunc(waiting, func(pending *waiter) bool {
					isReleased := fixture.isReleased(&waiter{condition: pending.condition, exemption: pending.exemption}, fixture.view)
					if isReleased {
						expected = append(expected, pending)
					}
					return isReleased
				})
				require.Equal(t, expected, fixture.takeReleased(fixture.view), "seed %d", seed)
				require.Equal(t, len(waiting) > 0, fixture.hasWaiters())
			}
		}
	}
}
