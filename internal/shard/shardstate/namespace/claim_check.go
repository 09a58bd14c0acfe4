package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// An operation that conflicts with a holder or an earlier waiter is blocked if its wait cannot be part of a cycle,
// and otherwise fails with EAGAIN.
//
//   - An upload waits for nothing, and an operation of one shard holds nothing. The latter may wait for anything.
//   - An ordered prepare holds intents in lower shards only, so it may wait for anything but a reservation.
//   - Any other prepare may hold intents anywhere. It waits only for uploads, and for its session's earlier
//     transactions that are not ordered.
//   - The holder of a reservation goes on to wait anywhere. So no prepare waits for one, an operation that does
//     is queued for no other key, and the holder passes those that are queued for its names.

// claimChecker checks the claims of one operation.
type claimChecker struct {
	store   kv.Reader
	usage   *metapb.Usage
	session volume.SessionID
	// waiter is nil unless an earlier attempt of the operation was blocked.
	waiter *metapb.Waiter
	class  metapb.WaitClass
	// passesWaiters is set for an accepted create.
	passesWaiters bool

	// A blocked operation is queued as claimant for the checked claims.
	claimant *metapb.Claimant
	checked  []claim
	// isReserved is set once a claim has met a reservation of another operation.
	isReserved bool
}

// checkClaims returns 0 if nothing conflicts with claims, and otherwise errBlocked or EAGAIN. claimant is nil for an operation that is no transaction.
func (m *mutation) checkClaims(claimant *metapb.Claimant, claims ...claim) syscall.Errno {
	return m.checker.check(claimant, claims...)
}

func (checker *claimChecker) check(claimant *metapb.Claimant, claims ...claim) (errno syscall.Errno) {
	checker.claimant, checker.checked = claimant, append(checker.checked, claims...)
	for _, current := range claims {
		found := checker.findConflicts(claimant, current)
		checker.isReserved = checker.isReserved || found.isReserved
		switch {
		case found.isReserved && claimant.GetPreparing() == nil:
			checker.checked = []claim{current}
			return errBlocked
		case found.isReserved, found.requiresOrder && claimant.GetPreparing() != nil && !claimant.IsOrdered:
			return syscall.EAGAIN
		case found.isBlocked:
			errno = errBlocked
		}
	}
	return errno
}

// checkPassingUpload is checkClaims for a Write that may pass the upload which holds its inode. It passes no waiter.
func (m *mutation) checkPassingUpload(inode claim) syscall.Errno {
	if m.checker.checked = append(m.checker.checked, inode); m.checker.hasEarlierExclusiveWaiter(inode.key, metapb.WaitClass_WAIT_CLASS_NONE) {
		return errBlocked
	}
	return 0
}

// conflicts describes what one claim meets.
type conflicts struct {
	isBlocked, isReserved bool
	// requiresOrder means that a prepare may wait only if it is ordered.
	requiresOrder bool
}

func (checker *claimChecker) findConflicts(claimant *metapb.Claimant, current claim) (found conflicts) {
	lengths, hasOwnReservation := checker.usage.QueueLengths, false
	var holders []*metapb.KeyHolder
	if lengths[metapb.Queue_QUEUE_INTENTS] > 0 || lengths[metapb.Queue_QUEUE_UPLOADS] > 0 && current.key.Kind == volume.KindInode {
		holders = loadHolders(checker.store, current.key)
	}
	for _, holder := range holders {
		other := holder.Transaction
		isOwnSession := other.GetSession() == uint64(checker.session)
		switch {
		case current.isShared && holder.IsShared:
		case holder.IsReservation && isOwnSession && other.Number == claimant.GetReservation():
			hasOwnReservation = true
		case holder.IsReservation:
			found.isReserved = true
		default:
			isOwnEarlier := isOwnSession && other.GetNumber() < claimant.GetPreparing().GetNumber() && !holder.IsOrdered
			found.isBlocked, found.requiresOrder = true, found.requiresOrder || other != nil && !isOwnEarlier
		}
	}
	if hasOwnReservation || checker.passesWaiters {
		return found
	}
	found.isReserved = found.isReserved || current.key.Kind == volume.KindName && checker.hasEarlierWaiter(current.key, waitReservation)
	if checker.hasEarlierExclusiveWaiter(current.key, checker.class) || !current.isShared && checker.hasEarlierWaiter(current.key, waitShared) {
		found.isBlocked, found.requiresOrder = true, true
	}
	return found
}
