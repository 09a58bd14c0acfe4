package client

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/internal/client/lockclient"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

const lockKindMapping = LockKind(metapb.LockKind_LOCK_KIND_MAPPING)

// ErrMappedElsewhere is wrapped by the error of [Handle.LockMapping] while another client holds the lock.
var ErrMappedElsewhere = errors.New("another mount has the file mapped shared and writable")

// lastMappingOwner numbers the handles that take a mapping lock.
var lastMappingOwner atomic.Uint64

// LockMapping takes the right to map the file shared and writable, until the handle's locks are released.
// One client has it at a time, through any number of handles. It is independent of flock and record locks,
// and is reclaimed with them after a session. A conflict fails with EBUSY and ErrMappedElsewhere.
//
// While the client holds the lock, the call makes no round trip, so the caller repeats it before it accepts a store.
// After a loss it fails for the file until the handles that held it are released. Other files are unaffected.
func (handle *Handle) LockMapping(ctx context.Context) error {
	if !handle.isWritable() {
		return syscall.EBADF
	}
	handle.mappingOwner.CompareAndSwap(0, lastMappingOwner.Add(1))
	lock, bytes := Lock{Kind: lockKindMapping, Owner: handle.mappingOwner.Load()}, lockrange.WholeFile(lockrange.Exclusive)
	locks, target := handle.getLockManager(), handle.getLockTarget(lock.Kind)
	if locks.HoldsMoreThan(target, lock.Owner, lockrange.WholeFile(lockrange.None)) {
		// This fails only if the session has ended or the lock is lost.
		return convertError(locks.Acquire(ctx, handle.getLockSession(), target, handle.getLockOwner(lock), bytes, false))
	}
	err := handle.acquireLock(ctx, lock, bytes, false)
	if errors.Is(err, lockclient.ErrConflict) {
		return &causeError{syscall.EBUSY, ErrMappedElsewhere}
	}
	return convertLockError(err)
}
