package client

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/internal/lockclient"
	"github.com/kivane/kivo/internal/lockrange"
	"github.com/kivane/kivo/internal/pb/metapb"
)

const lockKindMapping = LockKind(metapb.LockKind_LOCK_KIND_MAPPING)

// ErrMappedElsewhere is wrapped by the error of [Handle.LockMapping] while another client holds the lock.
var ErrMappedElsewhere = errors.New("another mount has the file mapped shared and writable")

// lastMappingOwner numbers the handles that take a mapping lock.
var lastMappingOwner atomic.Uint64

// LockMapping takes the right to map the file shared and writable, until the handle's locks are released.
// One client has it at a time, through any number of handles. It is independent of flock and record locks,
// and is reclaimed or lost with the session as they are. A conflict fails with EBUSY and ErrMappedElsewhere.
// While the client holds the lock, the call makes no round trip.
func (handle *Handle) LockMapping(ctx context.Context) error {
	if !handle.isWritable() {
		return syscall.EBADF
	}
	handle.mappingOwner.CompareAndSwap(0, lastMappingOwner.Add(1))
	lock, bytes := Lock{Kind: lockKindMapping, Owner: handle.mappingOwner.Load()}, lockrange.WholeFile(lockrange.Exclusive)
	if locks := handle.getLockManager(); locks.HoldsMoreThan(handle.getLockTarget(lock.Kind), lock.Owner, lockrange.WholeFile(lockrange.None)) {
		return convertError(locks.CheckWritable())
	}
	err := handle.commitCreateForLock(ctx, lock, bytes)
	if err == nil {
		err = handle.acquireLock(ctx, lock, bytes, false)
	}
	if errors.Is(err, lockclient.ErrConflict) {
		return &causeError{syscall.EBUSY, ErrMappedElsewhere}
	}
	return handle.convertLockError(err)
}
