package lock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const testInode = 7

var (
	exclusive = lockrange.WholeFile(lockrange.Exclusive)
	shared    = lockrange.WholeFile(lockrange.Shared)
	unlocked  = lockrange.WholeFile(lockrange.None)
)

// fixture records the last view that each session received, in a result or an event.
type fixture struct {
	t     *testing.T
	ctx   Context
	store *kv.Memory
	views map[volume.SessionID]*metapb.LockView
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, store: kv.NewMemory(), views: make(map[volume.SessionID]*metapb.LockView)}
	f.ctx = Context{Version: volume.LatestClusterVersion, HasInode: func(volume.InodeID) bool { return true }, Notify: f.notify}
	return f
}

func (f *fixture) notify(session volume.SessionID, event *metapb.LockEvent) {
	f.views[session] = event.GetView()
}

// apply gives sessions 1, 11, 21 and so on the same client.
func (f *fixture) apply(session volume.SessionID, operation *metapb.LockOperation) {
	operation.Inode, operation.ClientId = testInode, uint64(session%10)
	result := Apply(f.ctx, f.store, session, operation)
	require.Empty(f.t, result.GetError())
	f.views[session] = result.GetView()
}

func (f *fixture) request(session volume.SessionID, request *metapb.LockRequest) {
	f.apply(session, &metapb.LockOperation{Requests: []*metapb.LockRequest{request}})
}

func (f *fixture) lock(session volume.SessionID, target lockrange.Range) {
	f.request(session, &metapb.LockRequest{Id: 1, Range: target.Encode()})
}

func (f *fixture) unlock(session volume.SessionID) {
	f.apply(session, &metapb.LockOperation{Downgrades: []*metapb.LockRange{unlocked.Encode()}})
}

func (f *fixture) reclaim(session volume.SessionID, ranges ...lockrange.Range) {
	f.apply(session, &metapb.LockOperation{Reclaims: lockrange.EncodeAll(ranges)})
}

func (f *fixture) requireHeld(session volume.SessionID, expected ...lockrange.Range) {
	f.t.Helper()
	require.Equal(f.t, expected, lockrange.DecodeAll(f.views[session].GetHeld()))
}

func countKeys(store kv.Reader, prefix byte) (count int) {
	store.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func TestWaitersAreGrantedInOrder(t *testing.T) {
	f := newFixture(t)
	for _, session := range []volume.SessionID{1, 4, 2, 3} {
		f.lock(session, exclusive)
	}
	require.Len(t, f.views[1].GetContenders(), 1, "blocking contenders for one range are listed once")
	f.lock(4, exclusive) // A repeated request keeps its position.
	f.unlock(1)
	for _, session := range []volume.SessionID{4, 2, 3} {
		f.requireHeld(session, exclusive)
		listing, _ := List(f.store, 1<<20)
		require.Len(t, listing[0].GetTable().GetHolders(), 1)
		f.unlock(session)
	}
	require.Zero(t, countKeys(f.store, tablePrefix)+countKeys(f.store, sessionPrefix))
}

func TestReaderQueuesBehindWriterUnlessItMayOvertake(t *testing.T) {
	f := newFixture(t)
	f.lock(1, shared)
	f.lock(2, exclusive)
	f.lock(3, shared)
	f.requireHeld(3)
	f.request(3, &metapb.LockRequest{Id: 1, Range: shared.Encode(), MayOvertake: true})
	f.requireHeld(3, shared)
}

func TestCancelledWriterUnblocksReaders(t *testing.T) {
	f := newFixture(t)
	f.lock(1, shared)
	f.lock(2, exclusive)
	f.lock(3, shared)
	f.apply(2, &metapb.LockOperation{})
	f.requireHeld(3, shared)
}

func TestRepeatedRequestRepeatsTheRecall(t *testing.T) {
	f := newFixture(t)
	f.lock(1, exclusive)
	f.lock(2, exclusive)
	delete(f.views, 1)
	f.lock(2, exclusive)
	require.Len(t, f.views[1].GetContenders(), 1)
}

func TestOnlyABlockerRefusesAndOnlyNonblockingRequests(t *testing.T) {
	f := newFixture(t)
	f.lock(1, exclusive)
	f.lock(2, exclusive)
	f.request(3, &metapb.LockRequest{Id: 1, Range: shared.Encode(), IsNonblocking: true})
	refusals := []*metapb.LockRefusal{
		{Session: 2, RequestId: 1, Conflict: exclusive.Encode()},
		{Session: 3, RequestId: 1, Conflict: exclusive.Encode()},
	}
	f.apply(4, &metapb.LockOperation{Refusals: refusals})
	require.Empty(t, f.views[3].GetRefusals())
	f.apply(1, &metapb.LockOperation{Refusals: refusals})
	require.Len(t, f.views[3].GetRefusals(), 1)
	f.unlock(1)
	f.requireHeld(2, exclusive)
}

func TestOnlyUserOfRecordLocksGetsTheWholeFile(t *testing.T) {
	f := newFixture(t)
	target := lockrange.Range{Start: 5, End: 5, Mode: lockrange.Shared}
	for session := range volume.SessionID(2) {
		f.apply(session+1, &metapb.LockOperation{Kind: metapb.LockKind_LOCK_KIND_RECORD, Requests: []*metapb.LockRequest{{Range: target.Encode()}}})
	}
	f.requireHeld(1, shared)
	f.requireHeld(2, target)
}

func TestReclaim(t *testing.T) {
	low := lockrange.Range{End: 9, Mode: lockrange.Exclusive}
	high := lockrange.Range{Start: 20, End: 29, Mode: lockrange.Exclusive}
	for name, test := range map[string]struct {
		held, taken []lockrange.Range
		isReclaimed bool
	}{
		"untouched":             {held: []lockrange.Range{exclusive}, isReclaimed: true},
		"taken and released":    {held: []lockrange.Range{exclusive}, taken: []lockrange.Range{low}},
		"read in between":       {held: []lockrange.Range{exclusive}, taken: []lockrange.Range{shared}},
		"shared with a reader":  {held: []lockrange.Range{shared}, taken: []lockrange.Range{shared}, isReclaimed: true},
		"shared with a writer":  {held: []lockrange.Range{shared}, taken: []lockrange.Range{low}},
		"disjoint range taken":  {held: []lockrange.Range{low}, taken: []lockrange.Range{high}, isReclaimed: true},
		"one of two ranges hit": {held: []lockrange.Range{low, high}, taken: []lockrange.Range{high}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, held := range test.held {
				f.lock(1, held)
			}
			PurgeSession(Context{Notify: f.notify}, f.store, 1)
			for _, taken := range test.taken {
				f.lock(2, taken)
				f.requireHeld(2, taken)
				f.unlock(2)
			}
			f.reclaim(3, test.held...)
			f.requireHeld(3) // Another client cannot reclaim.
			if f.reclaim(11, test.held...); test.isReclaimed {
				f.requireHeld(11, test.held...)
			} else {
				f.requireHeld(11)
			}
		})
	}
}

func TestPurgeGrantsWaitersAndCancelsRequests(t *testing.T) {
	f := newFixture(t)
	for session := range volume.SessionID(3) {
		f.lock(session+1, exclusive)
	}
	PurgeSession(Context{Notify: f.notify}, f.store, 2)
	PurgeSession(Context{Notify: f.notify}, f.store, 1)
	f.requireHeld(3, exclusive)
	require.Equal(t, 1, countKeys(f.store, sessionPrefix))
	RemoveInode(f.store, testInode)
	require.Zero(t, countKeys(f.store, tablePrefix)+countKeys(f.store, sessionPrefix))
}

func TestVersion4BoundsAbandonedHolders(t *testing.T) {
	f := newFixture(t)
	for inode := range uint64(maxAbandonedCount + 10) {
		Apply(f.ctx, f.store, 1, &metapb.LockOperation{Inode: inode, Requests: []*metapb.LockRequest{{Range: shared.Encode()}}})
	}
	listing, isTruncated := List(f.store, 1000)
	require.True(t, isTruncated)
	require.Less(t, len(listing), 100)

	PurgeSession(Context{Version: volume.ClusterVersion4, Notify: f.notify}, f.store, 1)
	require.Equal(t, maxAbandonedCount, countKeys(f.store, tablePrefix))
	listing, _ = List(f.store, 1000)
	require.Empty(t, listing)
}

func TestChurnOfReadersDoesNotGrowATable(t *testing.T) {
	f := newFixture(t)
	for session := range volume.SessionID(maxAbandonedHolderCount + 10) {
		f.lock(session+1, shared)
		PurgeSession(Context{Notify: f.notify}, f.store, session+1)
	}
	holders := loadTable(f.store, tableID{inode: testInode}).holders
	require.Len(t, holders, maxAbandonedHolderCount)
	require.EqualValues(t, 11, holders[0].session)
}

func TestEveryAbandonedLockCanBeReclaimed(t *testing.T) {
	f := newFixture(t)
	const fileCount = maxAbandonedCount + 10
	for inode := range uint64(fileCount) {
		Apply(f.ctx, f.store, 1, &metapb.LockOperation{Inode: inode, Requests: []*metapb.LockRequest{{Range: exclusive.Encode()}}})
	}
	PurgeSession(f.ctx, f.store, 1)
	for inode := range uint64(fileCount) {
		result := Apply(f.ctx, f.store, 2, &metapb.LockOperation{Inode: inode, Reclaims: []*metapb.LockRange{exclusive.Encode()}})
		require.Len(t, result.GetView().GetHeld(), 1, "inode %d", inode)
	}
}

func TestOnlyOldAbandonedReadersAreDropped(t *testing.T) {
	f := newFixture(t)
	f.ctx.Time = time.Unix(1e9, 0)
	abandonReader := func(session volume.SessionID) (holderCount int) {
		f.lock(session, shared)
		PurgeSession(f.ctx, f.store, session)
		return len(loadTable(f.store, tableID{inode: testInode}).holders)
	}
	for index := range maxAbandonedHolderCount + 10 {
		require.Equal(t, index+1, abandonReader(volume.SessionID(index+1)))
	}
	f.ctx.Time = f.ctx.Time.Add(minAbandonedTime)
	require.Equal(t, maxAbandonedHolderCount, abandonReader(2*maxAbandonedHolderCount))
}

func TestFullQueueRefuses(t *testing.T) {
	f := newFixture(t)
	f.lock(1, exclusive)
	operation := &metapb.LockOperation{}
	for id := range uint64(posix.MaxLockWaiterCount) {
		operation.Requests = append(operation.Requests, &metapb.LockRequest{Id: id, Range: exclusive.Encode()})
	}
	f.apply(2, operation)
	f.lock(3, exclusive)
	require.Len(t, f.views[3].GetRefusals(), 1)
	require.Nil(t, f.views[3].GetRefusals()[0].GetConflict())
}

func FuzzApplyKeepsHoldersExclusive(f *testing.F) {
	for _, operation := range []*metapb.LockOperation{
		{Requests: []*metapb.LockRequest{{Id: 1, Range: exclusive.Encode(), MayOvertake: true}}},
		{Reclaims: []*metapb.LockRange{shared.Encode()}, Downgrades: []*metapb.LockRange{{Start: 5, End: 4}}},
		{Refusals: []*metapb.LockRefusal{{Session: 1}}, Kind: 9},
	} {
		data, err := operation.MarshalVT()
		require.NoError(f, err)
		f.Add(data, data)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fixture := newFixture(t)
		for index, data := range [][]byte{first, second, second, first} {
			if operation := (&metapb.LockOperation{}); operation.UnmarshalVT(data) == nil {
				operation.Inode = testInode
				Apply(fixture.ctx, fixture.store, volume.SessionID(1+index%3), operation)
			}
		}
		listing, _ := List(fixture.store, 1<<20)
		for _, entry := range listing {
			var merged lockrange.Set
			for _, holder := range entry.GetTable().GetHolders() {
				for _, held := range lockrange.DecodeAll(holder.GetRanges()) {
					_, isFound := merged.FindConflict(held)
					require.False(t, isFound)
					merged.Raise(held)
				}
			}
		}
	})
}

func TestMissingInodeIsLockedOnlyAtVersion1(t *testing.T) {
	f := newFixture(t)
	f.ctx.HasInode = func(volume.InodeID) bool { return false }
	f.lock(1, exclusive)
	f.requireHeld(1)
	require.True(t, f.views[1].GetRefusals()[0].GetIsInodeMissing())
	require.Zero(t, countKeys(f.store, tablePrefix))

	f.ctx.Version = volume.ClusterVersion1
	f.lock(1, exclusive)
	f.requireHeld(1, exclusive)
}

func TestMappingKindNeedsVersion2(t *testing.T) {
	f := newFixture(t)
	operation := &metapb.LockOperation{Kind: metapb.LockKind_LOCK_KIND_MAPPING, Requests: []*metapb.LockRequest{{Id: 1, Range: exclusive.Encode()}}}
	f.apply(1, operation)
	f.requireHeld(1, exclusive)
	RemoveInode(f.store, testInode)
	require.Zero(t, countKeys(f.store, tablePrefix))

	f.ctx.Version = volume.ClusterVersion1
	require.Equal(t, "unknown lock kind 2", Apply(f.ctx, f.store, 1, operation).GetError())
}
