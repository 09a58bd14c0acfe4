package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const leasedFile volume.InodeID = 7

type writeFixture struct {
	subleases      *lease.Subleases
	table          *lease.WriteLeases
	confirmedIndex uint64
}

// writeOutcome is what the client of one request has received.
type writeOutcome struct {
	client                  *modelClient
	granted                 *lease.WriteLease
	isRecalled, isCancelled bool
}

func newWriteFixture() *writeFixture {
	f := &writeFixture{subleases: lease.NewSubleases()}
	isMet := func(requirement lease.Requirement) bool { return requirement.Index <= f.confirmedIndex }
	f.table = lease.NewWriteLeases(f.subleases, isMet)
	return f
}

func (f *writeFixture) connect(session volume.SessionID) *modelClient {
	client := connectClient(f.subleases, session)
	client.renewLease(startTime.Add(time.Hour), startTime)
	return client
}

func (f *writeFixture) add(client *modelClient, request lease.WriteRequest) *writeOutcome {
	outcome := &writeOutcome{client: client}
	if request.Holder = client.holder; request.Key == (volume.Key{}) {
		request.Key = volume.InodeKey(leasedFile)
	}
	request.OnGrant = func(granted *lease.WriteLease) { outcome.granted = granted }
	request.OnRecall = func(*lease.WriteLease) { outcome.isRecalled = outcome.granted != nil }
	request.OnCancel = func() { outcome.isCancelled = true }
	f.table.Add(request, 1, startTime)
	return outcome
}

func (f *writeFixture) returnLease(outcome *writeOutcome) {
	f.table.Return(outcome.client.holder, outcome.granted.ID, startTime)
}

func TestWriteLeasesConflictUnlessTheyShareAMode(t *testing.T) {
	modes := []metapb.WriteMode{lease.ModeExclusive, lease.ModeAppend, lease.ModeObserve}
	for _, firstMode := range modes {
		for _, secondMode := range modes {
			f := newWriteFixture()
			first := f.add(f.connect(1), lease.WriteRequest{Mode: firstMode})
			second := f.add(f.connect(2), lease.WriteRequest{Mode: secondMode})
			isCompatible := firstMode == secondMode && firstMode != lease.ModeExclusive
			require.Equal(t, isCompatible, second.granted != nil, "%v, %v", firstMode, secondMode)
			require.Equal(t, !isCompatible, first.isRecalled, "%v, %v", firstMode, secondMode)
			f.returnLease(first)
			require.Greater(t, second.granted.Token, first.granted.Token)
			require.False(t, second.isRecalled)
		}
	}
}

func TestAppendersCannotStarveAnExclusiveRequest(t *testing.T) {
	f := newWriteFixture()
	upgrader := f.connect(1)
	own, other := f.add(upgrader, lease.WriteRequest{Mode: lease.ModeAppend}), f.add(f.connect(2), lease.WriteRequest{Mode: lease.ModeAppend})
	exclusive, late := f.add(upgrader, lease.WriteRequest{}), f.add(f.connect(3), lease.WriteRequest{Mode: lease.ModeAppend})
	require.False(t, own.isRecalled)
	require.Nil(t, late.granted)
	f.returnLease(other)
	require.True(t, exclusive.isRecalled)
	require.Nil(t, late.granted)
	f.returnLease(exclusive)
	require.NotNil(t, late.granted)
}

func TestWaitingLeaseIsGrantedOnceAfterItsRightIsLost(t *testing.T) {
	f := newWriteFixture()
	waiting := f.add(f.connect(1), lease.WriteRequest{Condition: lease.Condition{{Region: 1, Index: 5}}})
	f.table.Recall(f.table.Find(leasedFile)[0], 6, startTime)
	f.table.GrantConfirmed(startTime)
	require.Nil(t, waiting.granted)

	f.confirmedIndex = 5
	f.table.GrantConfirmed(startTime)
	require.True(t, waiting.isRecalled)
	require.Equal(t, []uint64{6}, f.table.GetBlockedIndexes())
	require.False(t, f.table.TakeUnblocked())
	f.returnLease(waiting)
	require.Empty(t, f.table.GetBlockedIndexes())
	require.True(t, f.table.TakeUnblocked())
}

func TestRecalledLeaseIsRevokedOnlyFromASilentHolder(t *testing.T) {
	f := newWriteFixture()
	holder := f.connect(1)
	held, waiting := f.add(holder, lease.WriteRequest{}), f.add(f.connect(2), lease.WriteRequest{})
	renewalTime := startTime.Add(time.Minute)
	holder.renewLease(renewalTime.Add(time.Hour), renewalTime)
	require.Empty(t, f.table.Expire(holder.leaseEnd.Add(volume.LeaseMargin)))
	require.Nil(t, waiting.granted)

	require.Equal(t, []*lease.WriteLease{held.granted}, f.table.Expire(renewalTime.Add(volume.LeaseTerm)))
	require.NotNil(t, waiting.granted)
	require.NotEqual(t, holder.epoch, holder.holder.GetEpoch())
}

func TestDisconnectedHolderKeepsOnlyItsGrantedLeases(t *testing.T) {
	f := newWriteFixture()
	holder, waiter := f.connect(1), f.connect(2)
	f.add(holder, lease.WriteRequest{})
	abandoned, last := f.add(waiter, lease.WriteRequest{}), f.add(f.connect(3), lease.WriteRequest{})
	for _, client := range []*modelClient{holder, waiter} {
		f.subleases.Disconnect(client.holder, false)
		f.table.Prune(client.holder, startTime)
	}
	require.Nil(t, last.granted)
	f.table.Expire(startTime.Add(volume.LeaseTerm))
	require.Nil(t, abandoned.granted)
	require.NotNil(t, last.granted)
}

func TestUnboundLeaseCoversItsFileOnceItIsBound(t *testing.T) {
	f := newWriteFixture()
	client, other := f.connect(1), f.connect(2)
	var creator *lease.WriteLease
	isRecalled := false
	f.table.AddUnbound(lease.WriteRequest{
		Holder: client.holder, OnGrant: func(granted *lease.WriteLease) { creator = granted }, OnRecall: func(*lease.WriteLease) { isRecalled = true },
	}, 1, startTime)
	f.table.Bind(other.holder, creator.Token, leasedFile, startTime)
	require.Empty(t, f.table.Find(leasedFile))

	f.table.Bind(client.holder, creator.Token, leasedFile, startTime)
	writer := f.add(other, lease.WriteRequest{})
	require.True(t, isRecalled)
	require.Nil(t, writer.granted)
	f.table.CancelWaiting()
	require.True(t, writer.isCancelled)
	require.Equal(t, []*lease.WriteLease{creator}, f.table.Find(leasedFile))
}

func TestExtendedRightKeepsWhatIsCompatible(t *testing.T) {
	const east, west, europe = 1, 2, 4
	for _, test := range []struct {
		right, expected lease.WriteRight
		mode            metapb.WriteMode
		losers          volume.RegionSet
	}{
		{lease.WriteRight{Regions: west}, lease.WriteRight{Regions: west}, lease.ModeAppend, 0},
		{lease.WriteRight{Regions: east}, lease.WriteRight{Regions: west}, lease.ModeExclusive, east},
		{lease.WriteRight{Regions: east}, lease.WriteRight{Mode: lease.ModeAppend, Regions: east | west}, lease.ModeAppend, east},
		{lease.WriteRight{Mode: lease.ModeAppend, Regions: east | europe}, lease.WriteRight{Mode: lease.ModeAppend, Regions: volume.AllRegions}, lease.ModeAppend, 0},
		{lease.WriteRight{Mode: lease.ModeAppend, Regions: east | west}, lease.WriteRight{Regions: west}, lease.ModeExclusive, east},
		{lease.WriteRight{Mode: lease.ModeAppend, Regions: east | west}, lease.WriteRight{Mode: lease.ModeObserve, Regions: west}, lease.ModeObserve, east | west},
	} {
		next := test.right.Extend(1, test.mode)
		require.Equal(t, test.expected, next, "%+v", test)
		require.Equal(t, test.losers, test.right.GetLosers(next), "%+v", test)
	}
}

func TestLoadedRightsAreEvictedLikeBuiltOnes(t *testing.T) {
	store, right := kv.NewMemory(), lease.NewExclusiveRight(1)
	built := lease.LoadWriteRights(store)
	// The first entry stores three rights, and the next ones one each.
	for inode := volume.InodeID(1); inode <= lease.MaxWriteRightCount+1; inode++ {
		built.Set(store, inode, right, max(3, uint64(inode)), lease.Timestamp{Time: startTime})
	}
	renewalTime := startTime.Add(time.Minute)
	built.Renew(store, 4, 1, 1<<20, lease.Timestamp{Time: renewalTime})
	for _, rights := range []*lease.WriteRights{lease.LoadWriteRights(store), built} {
		evict := func(now time.Time, limit int) (evicted []volume.InodeID) {
			rights.Evict(store, lease.Timestamp{Time: now}, limit, func(inode volume.InodeID, _ lease.WriteRight) {
				evicted = append(evicted, inode)
			})
			return evicted
		}
		require.ElementsMatch(t, []volume.InodeID{1, 2, 3}, evict(renewalTime, 2))
		require.Equal(t, []volume.InodeID{5, 6}, evict(startTime.Add(time.Hour), 2))
	}
}

func TestRightIsIdleOnlyByTheClockThatStoredIt(t *testing.T) {
	store, east, west := kv.NewMemory(), new(uint32(0)), new(uint32(1))
	lease.LoadWriteRights(store).Set(store, 7, lease.NewExclusiveRight(0), 1, lease.Timestamp{Time: startTime, Region: east})
	rights := lease.LoadWriteRights(store)
	isEvicted := func(offset time.Duration, region *uint32) bool {
		rights.Evict(store, lease.Timestamp{Time: startTime.Add(offset), Region: region}, 1, func(volume.InodeID, lease.WriteRight) {})
		_, isStored := rights.Get(7)
		return !isStored
	}
	require.False(t, isEvicted(time.Hour, west))
	require.False(t, isEvicted(-time.Hour, west))
	require.False(t, isEvicted(time.Minute, east))
	require.True(t, isEvicted(time.Hour, east))
}

func TestEndSessionIfVisitsOnlyTheLeasesOfItsSession(t *testing.T) {
	f := newWriteFixture()
	other := f.connect(2)
	for inode := range volume.InodeID(1000) {
		f.add(other, lease.WriteRequest{Key: volume.InodeKey(100 + inode)})
	}
	// The session has two connections.
	f.add(f.connect(1), lease.WriteRequest{})
	f.add(f.connect(1), lease.WriteRequest{Key: volume.InodeKey(leasedFile + 1)})
	waiting, visitCount := f.add(other, lease.WriteRequest{}), 0
	f.table.EndSessionIf(1, func(*lease.WriteLease) bool {
		visitCount++
		return true
	}, startTime)
	require.Equal(t, 2, visitCount)
	require.NotNil(t, waiting.granted)
	require.Empty(t, f.table.Find(leasedFile+1))
	require.Len(t, f.table.Find(100), 1)
}

func TestPassChecksEachUnconfirmedLeaseOnce(t *testing.T) {
	f, checkCount := newWriteFixture(), 0
	f.table = lease.NewWriteLeases(f.subleases, func(lease.Requirement) bool {
		checkCount++
		return false
	})
	for session := range volume.SessionID(3) {
		f.add(f.connect(session+1), lease.WriteRequest{Condition: lease.Condition{{Region: 1, Index: 5}}})
	}
	for range 2 {
		checkCount = 0
		f.table.GrantConfirmed(startTime)
		require.Equal(t, 1, checkCount)
	}
}

// BenchmarkGrantConfirmed measures one pass over the requests that wait for a region which does not answer.
func BenchmarkGrantConfirmed(b *testing.B) {
	f := newWriteFixture()
	client := f.connect(1)
	for inode := range volume.InodeID(5000) {
		f.add(client, lease.WriteRequest{Key: volume.InodeKey(100 + inode), Condition: lease.Condition{{Region: 1, Index: 5}}})
	}
	for b.Loop() {
		f.table.GrantConfirmed(startTime)
	}
}
