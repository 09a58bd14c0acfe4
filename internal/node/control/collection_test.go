package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

type roundFixture struct {
	*stateFixture
	collector
	now time.Time
}

func newRoundFixture(t *testing.T, sessionCount int) *roundFixture {
	f := &roundFixture{stateFixture: newStateFixture(t), now: time.Now()}
	f.apply(&controlpb.Command{ClusterVersion: uint32(volume.LatestClusterVersion)})
	for range sessionCount {
		f.open(0)
	}
	return f
}

// advance does what the leader does at the start and at the end of duration.
func (f *roundFixture) advance(duration time.Duration) {
	f.advanceRound(f.state, f.now)
	f.now = f.now.Add(duration)
	if expired := f.advanceRound(f.state, f.now); len(expired) > 0 {
		f.apply(&controlpb.Command{Kind: &controlpb.Command_Forget{Forget: &controlpb.ForgetCommand{Sessions: expired}}})
		f.advanceRound(f.state, f.now)
	}
}

func (f *roundFixture) depart(id uint64) {
	f.expire(testTerm, id)
	f.remove(id)
}

func isRoundDone(round *round) bool {
	select {
	case <-round.done:
		return true
	default:
		return false
	}
}

func TestRoundNeedsAFreshReportFromEverySession(t *testing.T) {
	f := newRoundFixture(t, 2)
	first := f.requestRound([]uint64{5, 6, 7})
	f.advance(0)
	second := f.requestRound(nil)
	require.NotSame(t, first, second, "a running round started before the call")

	require.Equal(t, first.id, f.acceptReport(1, &controlpb.OpenInodeReport{Round: first.id + 1, Inodes: []uint64{5}}))
	require.Equal(t, first.id, f.acceptReport(1, &controlpb.OpenInodeReport{Round: first.id, Inodes: []uint64{6, 8}, HasMore: true}))
	require.Zero(t, f.acceptReport(1, &controlpb.OpenInodeReport{Round: first.id, Inodes: []uint64{7}}))
	f.apply(&controlpb.Command{Kind: &controlpb.Command_CloseSession{CloseSession: 2}})
	f.advance(0)
	require.False(t, isRoundDone(first), "session 2 is not fenced yet")
	f.remove(2)
	f.advance(0)
	require.True(t, isRoundDone(first))
	require.Equal(t, map[uint64]bool{5: false, 6: true, 7: true}, first.isOpen)
	require.Equal(t, second.id, f.acceptReport(1, nil))
}

func TestRoundWaitsForTheSuccessorOfAnExpiredSession(t *testing.T) {
	f := newRoundFixture(t, 2)
	f.depart(1)
	f.depart(2)
	round := f.requestRound([]uint64{6})
	f.advance(successorGracePeriod)
	require.False(t, isRoundDone(round))

	successor := volume.SessionID(f.open(1).GetSession())
	f.advance(successorGracePeriod)
	require.Equal(t, map[volume.SessionID]int{successor: 2}, round.pending)
	f.acceptReport(successor, &controlpb.OpenInodeReport{Round: round.id, Inodes: []uint64{6}})
	f.advance(0)
	require.True(t, isRoundDone(round))
	require.True(t, round.isOpen[6])
}

func TestRoundWaitsForARestartedDaemon(t *testing.T) {
	f := newRoundFixture(t, 1)
	round := f.requestRound(nil)
	f.advance(0)
	restarted := volume.SessionID(f.open(0).GetSession())
	f.depart(1)
	f.advance(2 * successorGracePeriod)
	require.Equal(t, map[volume.SessionID]int{restarted: 2}, round.pending)
}

func TestClientWhoseSessionsKeepExpiringCannotStopARound(t *testing.T) {
	f := newRoundFixture(t, 1)
	round := f.requestRound(nil)
	for id := range uint64(maxWaveCount) {
		f.advance(0)
		require.False(t, isRoundDone(round))
		f.depart(id + 1)
		f.open(id + 1)
	}
	f.advance(0)
	require.True(t, isRoundDone(round))
}

func (f *roundFixture) openWithoutInheritance() uint64 {
	f.lastNonce++
	return f.apply(&controlpb.Command{Kind: &controlpb.Command_Open{Open: &controlpb.OpenCommand{Nonce: f.lastNonce, InheritsNoInodes: true}}}).GetSession()
}

func TestOnlyLaterSessionsWithoutInheritanceAreExemptFromARound(t *testing.T) {
	f := newRoundFixture(t, 0)
	earlier := f.openWithoutInheritance()
	round := f.requestRound(nil)
	f.advance(0)
	f.advance(0)
	require.Equal(t, map[volume.SessionID]int{volume.SessionID(earlier): 1}, round.pending)

	f.depart(earlier)
	f.advance(successorGracePeriod / 2)
	killed, restarted := f.openWithoutInheritance(), volume.SessionID(f.open(0).GetSession())
	f.advance(0)
	f.depart(killed)
	f.advance(successorGracePeriod * 3 / 4)
	require.Equal(t, map[volume.SessionID]int{restarted: 2}, round.pending)
}

func TestFullRoundTakesNoFurtherCandidates(t *testing.T) {
	f := newRoundFixture(t, 1)
	candidates := make([]uint64, maxCandidateCount)
	for index := range candidates {
		candidates[index] = uint64(index)
	}
	require.NotNil(t, f.requestRound(candidates))
	require.Nil(t, f.requestRound([]uint64{maxCandidateCount}))
	f.advance(0)
	require.NotNil(t, f.requestRound([]uint64{maxCandidateCount}))
}
