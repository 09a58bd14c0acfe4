// Package lock is the replicated state machine of one shard's file locks. It
// has no clock, I/O or goroutine. docs/design/sessions-and-locks.md describes the protocol.
package lock

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Limits of one lock table. A request past posix.MaxLockRangeCount or posix.MaxLockWaiterCount is refused.
const (
	// maxSplitRangeCount reserves capacity for downgrades, which can split a range of a full table.
	maxSplitRangeCount = 2 * posix.MaxLockRangeCount
	// maxAbandonedHolderCount bounds the ended sessions that can reclaim from one table, which only readers can reach.
	// The oldest is dropped, but not within minAbandonedTime.
	maxAbandonedHolderCount = 1024
	minAbandonedTime        = 10 * time.Minute
)

// Notify delivers an event to a session, if it is attached to this replica.
type Notify func(session volume.SessionID, event *metapb.LockEvent)

// Context holds the inputs of Apply that are outside the lock tables.
type Context struct {
	Version volume.ClusterVersion
	// Time is that of the entry.
	Time time.Time
	// HasInode reports whether the shard stores the inode, with or without a link.
	HasInode func(volume.InodeID) bool
	Notify   Notify
	// Region has proposed the entry. OnGrant, if set, follows each grant of a flock or record lock to a request of region.
	Region  volume.Region
	OnGrant func(inode volume.InodeID, region volume.Region, mode lockrange.Mode)
	// IsDelegated and IsEnrolled describe the file's directory and the session; see Delegations.
	IsDelegated, IsEnrolled bool
	// UnclaimedMode is the result of Delegations.GetUnclaimedMode for the operation.
	UnclaimedMode lockrange.Mode
	// IsPurged is needed only for a table with a marker. AbandonedMarkerSession is that of the entry.
	IsPurged               func(volume.SessionID) bool
	AbandonedMarkerSession volume.SessionID
}

// Apply executes operation for session, which has not been fenced.
func Apply(ctx Context, store kv.Writer, session volume.SessionID, operation *metapb.LockOperation) *metapb.LockResult {
	if err := validateOperation(operation, ctx.Version); err != nil {
		return &metapb.LockResult{Error: err.Error()}
	}
	table := loadTable(store, tableID{volume.InodeID(operation.GetInode()), operation.GetKind()})
	table.replaceAbandonedMarker(ctx, operation)
	isEmpty := len(table.holders) == 0
	actor := table.ensureHolder(session)
	actor.clientID, actor.isReadOnly = operation.GetClientId(), operation.GetIsReadOnly() && ctx.Version.BoundsReadOnlyLocks()

	if operation.GetClaim() != lockrange.None && ctx.IsEnrolled {
		table.claim(actor, lockrange.WholeFile(operation.GetClaim()))
	}
	var unclaimedSession volume.SessionID
	if ctx.Version.HasLockMarkers() {
		unclaimedSession = volume.SessionID(operation.GetUnclaimedSession())
	}
	isPartial := ctx.Version >= volume.ClusterVersion3 && operation.GetIsReclaimPartial()
	table.reclaim(actor, lockrange.DecodeAll(operation.GetReclaims()), isPartial, unclaimedSession, ctx.UnclaimedMode)
	for _, downgrade := range operation.GetDowngrades() {
		actor.ranges.Lower(lockrange.Decode(downgrade))
		actor.isOverdue = false
	}
	if count := table.countRanges(); count > maxSplitRangeCount {
		return &metapb.LockResult{Error: fmt.Sprintf("lock range count %d exceeds %d", count, maxSplitRangeCount)}
	}
	for _, refusal := range operation.GetRefusals() {
		table.refuseNonblocking(actor, refusal)
	}
	requests := operation.GetRequests()
	// A lock on a missing inode would have no effect: other clients reach another inode, or none, through the file's name.
	isMissing := ctx.Version >= volume.ClusterVersion2 && len(requests) > 0 && !ctx.HasInode(table.id.inode)
	if isDelegated := ctx.IsDelegated && isEmpty; isMissing || isDelegated {
		for _, request := range requests {
			actor.refusals = append(actor.refusals,
				&metapb.LockRefusal{Session: uint64(session), RequestId: request.GetId(), IsInodeMissing: isMissing, IsDelegated: isDelegated})
		}
		requests = nil
	}
	var lastPosition uint64
	if len(requests) > 0 && ctx.Version.HasLockPositions() {
		lastPosition = 2 * (GetVersion(store) + 1)
	}
	table.replaceRequests(session, ctx.Region, requests, lastPosition)
	table.grantWaiters(ctx, session)
	// Repeating a request repeats the recall, which recovers from a lost event.
	table.markBlockersChanged(session)

	version := saveTable(store, table)
	table.notifyChanged(version, session, ctx.Notify)
	return &metapb.LockResult{View: table.buildView(actor, version)}
}

// PurgeSession cancels the requests of session and gives its locks away. The
// session must have been fenced in every shard.
func PurgeSession(ctx Context, store kv.Writer, session volume.SessionID) {
	for _, id := range listSessionTables(store, session) {
		table := loadTable(store, id)
		table.replaceRequests(session, ctx.Region, nil, 0)
		holder := table.abandonHolder(ctx, session)
		table.grantWaiters(ctx, session)
		table.notifyChanged(saveTable(store, table), session, ctx.Notify)
		if len(holder.ranges) > 0 && !ctx.Version.KeepsAbandonedLocks() {
			trackAbandoned(store, id, session)
		}
	}
}

// RemoveInode deletes the locks of an inode that no session has open.
func RemoveInode(store kv.Writer, inode volume.InodeID) {
	for _, kind := range posix.LockKinds {
		if table := loadTable(store, tableID{inode, kind}); len(table.holders) > 0 || table.marker != nil {
			table.holders, table.waiters, table.marker = nil, nil, nil
			saveTable(store, table)
		}
		for _, mode := range []lockrange.Mode{lockrange.Shared, lockrange.Exclusive} {
			if key := encodeLastGrantKey(tableID{inode, kind}, mode); readNumber(store, key) != 0 {
				store.Delete(key)
			}
		}
	}
}

// List returns the tables with a live holder or waiter, in inode order. It stops
// after about maxSize encoded bytes, and then reports isTruncated.
func List(store kv.Reader, maxSize int) (listing []*metapb.InodeLocks, isTruncated bool) {
	size := 0
	store.Scan([]byte{tablePrefix}, []byte{tablePrefix + 1}, func(key, value []byte) bool {
		stored := &metapb.LockTable{}
		kv.Decode(key, value, stored)
		stored.Holders = slices.DeleteFunc(stored.Holders, func(holder *metapb.LockHolder) bool {
			return holder.GetIsAbandoned() || len(holder.GetRanges()) == 0
		})
		if len(stored.Holders)+len(stored.Waiters) == 0 {
			return true
		}
		if isTruncated = size >= maxSize; isTruncated {
			return false
		}
		id := decodeTableID(key[1:])
		entry := &metapb.InodeLocks{Inode: uint64(id.inode), Kind: id.kind, Table: stored}
		listing, size = append(listing, entry), size+entry.SizeVT()
		return true
	})
	return listing, isTruncated
}

func validateOperation(operation *metapb.LockOperation, version volume.ClusterVersion) error {
	kind := operation.GetKind()
	if !slices.Contains(posix.LockKinds[:], kind) || kind == metapb.LockKind_LOCK_KIND_MAPPING && version < volume.ClusterVersion2 {
		return fmt.Errorf("unknown lock kind %d", kind)
	}
	if claim := lockrange.WholeFile(operation.GetClaim()); !claim.IsValid() {
		return fmt.Errorf("invalid lock claim %+v", claim)
	}
	ranges := slices.Concat(operation.GetReclaims(), operation.GetDowngrades())
	if len(ranges) > posix.MaxLockRangeCount {
		return fmt.Errorf("lock operation has %d ranges, more than %d", len(ranges), posix.MaxLockRangeCount)
	}
	if count := max(len(operation.GetRequests()), len(operation.GetRefusals())); count > posix.MaxLockWaiterCount {
		return fmt.Errorf("lock operation has %d requests or refusals, more than %d", count, posix.MaxLockWaiterCount)
	}
	for _, request := range operation.GetRequests() {
		if request.GetRange().GetMode() == lockrange.None {
			return errors.New("lock request has no mode")
		}
		ranges = append(ranges, request.GetRange())
	}
	for _, refusal := range operation.GetRefusals() {
		if refusal.GetConflict() == nil {
			return errors.New("lock refusal names no conflict")
		}
		ranges = append(ranges, refusal.GetConflict())
	}
	for _, message := range ranges {
		if decoded := lockrange.Decode(message); !decoded.IsValid() {
			return fmt.Errorf("invalid lock range %+v", decoded)
		}
	}
	return nil
}
