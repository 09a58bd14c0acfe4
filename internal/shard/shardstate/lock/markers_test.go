package lock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/volume"
)

// markerFixture has a delegated file with a marker of session 1, whose lease had the token 5. Sessions 1 and 2 are enrolled.
type markerFixture struct {
	*fixture
	delegations *Delegations
}

func newMarkerFixture(t *testing.T) markerFixture {
	f := markerFixture{fixture: newFixture(t)}
	f.delegations = LoadDelegations(f.store, func(volume.Region, uint64) bool { return true }, getLatestVersion)
	f.ctx.IsDelegated, f.ctx.IsPurged = true, func(session volume.SessionID) bool { return !f.delegations.IsEnrolled(session) }
	f.delegations.Enroll(f.store, 1, 0, 1, 1)
	f.delegations.Enroll(f.store, 2, 0, 1, 1)
	f.updateMarker(1, 5, false)
	return f
}

func (f markerFixture) updateMarker(session, token uint64, isRemoval bool) volume.SessionID {
	f.delegations.UpdateMarker(f.store, &metapb.LockMarkerChange{Inode: testInode, Marker: &metapb.LockMarker{Session: session, Token: token}, IsRemoval: isRemoval})
	_, markerSession := GetSummary(f.store, testInode, metapb.LockKind_LOCK_KIND_FLOCK)
	return markerSession
}

func (f markerFixture) reclaimUnclaimed(target lockrange.Range) {
	f.apply(13, &metapb.LockOperation{Reclaims: []*metapb.LockRange{target.Encode()}, UnclaimedSession: 1})
}

func TestLateMarkerChangeHasNoEffect(t *testing.T) {
	f := newMarkerFixture(t)
	require.EqualValues(t, 1, f.updateMarker(2, 4, false), "an earlier lease")
	require.EqualValues(t, 1, f.updateMarker(1, 4, true), "the removal of an earlier lease")
	require.EqualValues(t, 1, f.updateMarker(3, 6, false), "a session that is not enrolled")
	require.Zero(t, f.updateMarker(1, 5, true))
	require.EqualValues(t, 2, f.updateMarker(2, 6, false))
	f.delegations.Abandon(f.store, 2)
	require.EqualValues(t, 2, f.updateMarker(2, 5, true), "the removal of an earlier lease after the purge")
	require.Zero(t, f.updateMarker(2, 6, true), "the lease was returned before the purge")
	require.Zero(t, f.updateMarker(2, 6, false), "a marker after the purge")
	require.EqualValues(t, 1, f.updateMarker(1, 7, false))
	RemoveInode(f.store, testInode)
	require.Zero(t, countKeys(f.store, tablePrefix))
}

func TestAbandonedMarkerIsReplacedOnlyWithoutALease(t *testing.T) {
	f := newMarkerFixture(t)
	f.delegations.Abandon(f.store, 1)
	f.lock(4, shared)
	require.True(t, f.views[4].GetRefusals()[0].GetIsDelegated(), "session 2 may have a lease")
	f.ctx.AbandonedMarkerSession = 1
	f.lock(4, shared)
	f.requireHeld(4, shared)
	f.reclaimUnclaimed(shared)
	f.requireHeld(13, shared)
}

func TestLoggedGrantEndsTheReclaimOfAMarker(t *testing.T) {
	f := newMarkerFixture(t)
	f.delegations.Abandon(f.store, 1)
	f.ctx.IsDelegated = false
	f.lock(4, exclusive)
	f.unlock(4)
	f.reclaimUnclaimed(exclusive)
	require.Empty(t, f.views[13].GetHeld())
}
