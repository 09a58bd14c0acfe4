package control

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const testTerm = 3

type stateFixture struct {
	*state
	t         *testing.T
	store     *kv.Memory
	lastNonce uint64
}

func newStateFixture(t *testing.T) *stateFixture {
	store := kv.NewMemory()
	return &stateFixture{state: loadState(store), t: t, store: store}
}

// apply applies command twice, as a resend would, and checks that the stored state equals the one in memory.
func (f *stateFixture) apply(command *controlpb.Command) *controlpb.CommandResult {
	f.applyCommand(f.store, testTerm, command)
	result := f.applyCommand(f.store, testTerm, command.CloneVT())
	require.Empty(f.t, cmp.Diff(f.state, loadState(f.store), cmp.AllowUnexported(state{}), protocmp.Transform()))
	return result
}

func (f *stateFixture) open(previous uint64) *controlpb.CommandResult {
	f.lastNonce++
	return f.apply(&controlpb.Command{Kind: &controlpb.Command_Open{Open: &controlpb.OpenCommand{Nonce: f.lastNonce, Previous: previous}}})
}

func (f *stateFixture) expire(term, id uint64) {
	f.apply(&controlpb.Command{Kind: &controlpb.Command_Expire{Expire: &controlpb.ExpireCommand{Term: term, Sessions: []uint64{id}}}})
}

func (f *stateFixture) remove(id uint64) {
	f.apply(&controlpb.Command{Kind: &controlpb.Command_Remove{Remove: &controlpb.RemoveCommand{Sessions: []uint64{id}}}})
}

func (f *stateFixture) lock(id, ticket uint64) controlpb.Outcome {
	return f.apply(&controlpb.Command{Kind: &controlpb.Command_LockMoves{LockMoves: &controlpb.MoveTicket{Session: id, Ticket: ticket}}}).GetOutcome()
}

func (f *stateFixture) unlock(id, ticket uint64) {
	f.apply(&controlpb.Command{Kind: &controlpb.Command_UnlockMoves{UnlockMoves: &controlpb.MoveTicket{Session: id, Ticket: ticket}}})
}

func TestSessionsAndInodeRangesAreUnique(t *testing.T) {
	f := newStateFixture(t)
	first, second := f.open(0), f.open(0)
	require.Len(t, f.sessions, 2)
	require.Equal(t, []uint32{1, 2}, []uint32{first.GetInodeRange(), second.GetInodeRange()})
	allocate := &controlpb.Command{Kind: &controlpb.Command_AllocateInodeRange{AllocateInodeRange: 1}}
	require.Greater(t, f.apply(allocate).GetInodeRange(), second.GetInodeRange())
	f.expire(testTerm, 1)
	require.Equal(t, outcomeSessionEnded, f.apply(allocate).GetOutcome())
	f.remove(1)
	require.EqualValues(t, 3, f.open(0).GetSession())
}

func TestExpiryOfAnotherTermIsIgnored(t *testing.T) {
	f := newStateFixture(t)
	f.open(0)
	f.expire(testTerm-1, 1)
	f.remove(1)
	require.True(t, f.isLive(1))
}

func TestSuccessorOpensOnlyAfterRemoval(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		f := newStateFixture(t)
		f.open(0)
		if isEvicted {
			f.apply(&controlpb.Command{Kind: &controlpb.Command_EvictSession{EvictSession: 1}})
			require.False(t, f.isLive(1))
			require.False(t, isEnding(f.getSession(1)), "an eviction does not cut the term short")
		}
		require.Equal(t, outcomePending, f.open(1).GetOutcome())
		require.True(t, isEnding(f.getSession(1)))
		f.remove(1)
		result := f.open(1)
		require.EqualValues(t, 2, result.GetSession())
		require.Equal(t, isEvicted, result.GetWasPreviousEvicted())
	}
}

func TestSessionLimit(t *testing.T) {
	f := newStateFixture(t)
	for id := range volume.SessionID(MaxSessionCount) {
		f.sessions[id+1] = &controlpb.SessionRecord{}
	}
	require.Equal(t, outcomeLimitReached, f.openSession(f.store, &controlpb.OpenCommand{Nonce: 1}).GetOutcome())
}

func TestMoveLock(t *testing.T) {
	f := newStateFixture(t)
	for range 3 {
		f.open(0)
	}
	require.Equal(t, outcomeDone, f.lock(1, 1))
	require.Equal(t, outcomePending, f.lock(2, 1))
	require.Equal(t, outcomePending, f.lock(3, 1))
	require.Equal(t, outcomePending, f.lock(1, 2), "a new ticket releases the old one and queues last")
	f.unlock(1, 1)
	require.Equal(t, outcomeDone, f.lock(2, 1))

	f.expire(testTerm, 2)
	require.Equal(t, outcomePending, f.lock(3, 1), "the holder is not fenced yet")
	f.remove(2)
	require.Equal(t, outcomeDone, f.lock(3, 1))
	f.unlock(3, 1)
	require.Equal(t, outcomeDone, f.lock(1, 2))
	f.unlock(1, 2)
	require.Equal(t, outcomePending, f.lock(1, 2), "a late duplicate does not lock again")
	require.Empty(t, f.shared.GetMoveQueue())
}

func TestClusterMapCompareAndSwap(t *testing.T) {
	f := newStateFixture(t)
	replace := func(version uint64, region string) controlpb.Outcome {
		next := &clusterpb.ClusterMap{Version: version, Regions: []string{region}}
		return f.apply(&controlpb.Command{Kind: &controlpb.Command_ClusterMap{ClusterMap: next}}).GetOutcome()
	}
	require.Equal(t, outcomeVersionConflict, replace(1, "a"))
	require.Equal(t, outcomeVersionConflict, replace(3, "a"))
	require.Equal(t, outcomeDone, replace(2, "a"))
	require.Equal(t, outcomeVersionConflict, replace(2, "b"))
	require.Equal(t, outcomeDone, replace(3, "b"))
}

func TestUnusableClusterMapIsRefused(t *testing.T) {
	f := newStateFixture(t)
	replace := func(version uint64, shardCount int, damage func(*clusterpb.ClusterMap)) controlpb.Outcome {
		nodes := []*clusterpb.Node{{Id: 1}, {Id: 2, Region: 1}, {Id: 3, Region: 2}}
		next, err := clustermap.NewInitial([]string{"a", "b", "c"}, nodes, shardCount, 1)
		require.NoError(t, err)
		next.Version = version
		damage(next)
		return f.apply(&controlpb.Command{ClusterVersion: uint32(volume.ClusterVersion2), Kind: &controlpb.Command_ClusterMap{ClusterMap: next}}).GetOutcome()
	}
	require.Equal(t, outcomeVersionConflict, replace(2, 2, func(next *clusterpb.ClusterMap) { next.Shards[0].Nodes = nil }))
	require.Equal(t, outcomeDone, replace(2, 2, func(*clusterpb.ClusterMap) {}))
	require.Equal(t, outcomeVersionConflict, replace(3, 1, func(*clusterpb.ClusterMap) {}))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	store := kv.NewMemory()
	kv.SetMessage(store, []byte{stateKey}, &controlpb.ControlState{FormatVersion: 2})
	require.PanicsWithError(t, "state storage failure: control state has format version 2, expected 1", func() { loadState(store) })
}

func TestOpeningThatSkipsTheFenceListsEveryRemainingPredecessor(t *testing.T) {
	f := newStateFixture(t)
	skipFence := func(previous uint64) *controlpb.CommandResult {
		return f.apply(&controlpb.Command{Kind: &controlpb.Command_Open{Open: &controlpb.OpenCommand{Nonce: 100 + previous, Previous: previous, SkipsFence: true}}})
	}
	f.open(0)
	require.Equal(t, outcomePending, f.open(1).GetOutcome())
	require.Equal(t, []uint64{1}, skipFence(1).GetUnfencedPredecessors())
	require.Equal(t, []uint64{2, 1}, skipFence(2).GetUnfencedPredecessors())
	require.False(t, f.isLive(2))
	f.remove(1)
	require.Equal(t, []uint64{3, 2}, skipFence(3).GetUnfencedPredecessors())
}

func TestElectionDoesNotAdmitASessionBeforeTheFirstActivation(t *testing.T) {
	f := newStateFixture(t)
	activate := func(version volume.ClusterVersion) {
		f.apply(&controlpb.Command{Kind: &controlpb.Command_ActivateVersion{ActivateVersion: uint32(version)}})
	}
	require.False(t, f.canOpenSession())
	f.recordPosition(f.store, 1, 1, 7)
	f.apply(&controlpb.Command{ClusterVersion: uint32(volume.PreviousClusterVersion)})
	f.recordPosition(f.store, 2, 2, 9)
	require.False(t, f.canOpenSession())
	activate(volume.PreviousClusterVersion)
	require.True(t, f.canOpenSession())
	f.apply(&controlpb.Command{ClusterVersion: uint32(volume.LatestClusterVersion)})
	require.True(t, f.canOpenSession(), "a finalization in progress must not delay sessions")
}
