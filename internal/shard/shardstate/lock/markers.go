package lock

import (
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A marker makes a lock under a write lease as reclaimable as a claim does, without an entry of its own. It grants and blocks nothing while
// its session is enrolled, so it may be late, stale or lost. Once the session has been purged, the marker is abandoned.
//
// Invariant: nobody is granted a lock on a file with an abandoned marker. No replica grants a lease with its locks, and the log first
// replaces the marker with an abandoned holder. A session's lease excludes all others until its purge, and only an enrolled
// session gets a marker. So a client that had the lease then, and finds its marker or that holder, has had no rival.
//
// The holder makes the table non-empty, which lets the log grant. So the replacement needs evidence that no other session has a lease
// with locks on the file, because the marker may be stale; see Context.AbandonedMarkerSession. model/lock_marker.pml checks this.

// UpdateMarker applies change. The inode of an added marker must exist. A repeated or late change never replaces a later lease's marker.
// A removal shows that the lease was returned, so it also applies after the session's purge.
func (delegations *Delegations) UpdateMarker(store kv.Writer, change *metapb.LockMarkerChange) {
	if !change.IsRemoval && !delegations.IsEnrolled(volume.SessionID(change.GetMarker().GetSession())) {
		return
	}
	key, stored := encodeTableKey(tableID{volume.InodeID(change.Inode), change.Kind}), &metapb.LockTable{}
	kv.GetMessage(store, key, stored)
	switch {
	case len(stored.Holders) > 0:
	case change.IsRemoval && stored.Marker != nil && proto.Equal(stored.Marker, change.Marker):
		store.Delete(key)
	case !change.IsRemoval && change.Marker.Token > stored.GetMarker().GetToken():
		kv.SetMessage(store, key, &metapb.LockTable{Marker: change.Marker})
	}
}

// GetSummary reports whether any session holds, awaits or can reclaim a logged lock of this kind on inode. It also returns the session of the marker, or 0.
func GetSummary(store kv.Reader, inode volume.InodeID, kind metapb.LockKind) (hasHolders bool, markerSession volume.SessionID) {
	key := encodeTableKey(tableID{inode, kind})
	value, isFound := store.Get(key)
	if !isFound {
		return false, 0
	}
	stored := &metapb.LockTable{}
	kv.Decode(key, value, stored)
	return len(stored.Holders) > 0, volume.SessionID(stored.GetMarker().GetSession())
}

// replaceAbandonedMarker replaces the marker with an abandoned holder of the whole file if ctx allows it.
func (table *table) replaceAbandonedMarker(ctx Context, operation *metapb.LockOperation) {
	session := volume.SessionID(table.marker.GetSession())
	if session == 0 || !ctx.IsPurged(session) {
		return
	}
	// A reclaim shows that the marker is not stale.
	isReclaim := len(operation.GetReclaims()) > 0 && volume.SessionID(operation.GetUnclaimedSession()) == session
	if isReclaim || IsDelegable(operation) && (!ctx.IsDelegated || ctx.AbandonedMarkerSession == session) {
		abandoned := table.abandonHolder(ctx, session)
		abandoned.clientID, abandoned.ranges, table.marker = uint64(session), lockrange.Set{lockrange.WholeFile(lockrange.Exclusive)}, nil
	}
}
