package txn

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Removing or replacing the name of a locked file releases the lock: the next holder creates and locks another file under that name.
// So the changes that the lock guards are committed first.
//
// That needs the inode of each name that loses one. A step without replaces_any_local_file states it, and fails if the name has
// another. A step with that flag states what a read during the operation has found; see mayReplaceAnyFile. So the rename of a file to an
// absent name costs no read, which a mount would make under the kernel's lock of all its renames.

// mayReplaceAnyFile reports whether a step on the name of target may set replaces_any_local_file.
func (v *view) mayReplaceAnyFile(target fact) bool {
	return target.isLocalFileOrAbsent() && (target.snapshot != 0 || !v.mayHoldLocks)
}

// findReplaced is getCachedEntry for a name whose file is to be removed, whichever that is. It reads the name if mayReplaceAnyFile needs that.
func (v *view) findReplaced(ctx context.Context, name Name) (fact, error) {
	if known := v.getCachedEntry(name); known.snapshot != 0 || !v.mayHoldLocks {
		return known, nil
	}
	return v.readEntry(ctx, name)
}

// commitBeforeRemovals precedes each attempt.
func (state *contention) commitBeforeRemovals(transaction *metapb.Transaction) {
	removesLockedFile := func(step *metapb.EntryStep) bool {
		return step.ExpectedInode != 0 && step.ExpectedInode != step.Inode && state.backend.IsLocked(volume.InodeID(step.ExpectedInode))
	}
	if state.hasCommittedGuardedChanges || !slices.ContainsFunc(transaction.Entries, removesLockedFile) {
		return
	}
	state.releaseReservation() // A buffered create may wait for the reserved names.
	state.backend.CommitGuardedChanges()
	state.hasCommittedGuardedChanges = true
}
