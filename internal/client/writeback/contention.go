package writeback

import (
	"context"
	"errors"
	"time"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/volume"
)

// Each holder of an exclusive lease delays all later ones by its commits. But only a buffered change needs that lease: calls that
// wait for their commits are concurrent, so the log may order them. They share an observe lease, which excludes all buffered changes and pins.

// contentionTimeout is the wait for an exclusive lease that shows a long queue. It exceeds the wait for a failed node or client.
const contentionTimeout = 2 * volume.LeaseTerm

var errContended = errors.New("the wait for the exclusive write lease exceeded contentionTimeout")

// acquireLease returns one use of the lease for requested. An exclusive lease that arrives after contentionTimeout passes on unused, with errContended.
func (file *File) acquireLease(ctx context.Context, requested *change) (*writelease.Lease, error) {
	leases := file.table.config.Leases
	lease, err := leases.Acquire(ctx, file.id, requested.mode)
	if err != nil || requested.mode != writelease.ModeExclusive || time.Since(requested.startTime) < contentionTimeout || leases.IsPinned(file.id) {
		return lease, err
	}
	lease.Release()
	leases.Return(file.id)
	return nil, errContended
}

// writeThrough commits requested under an observe lease. It waits for the commit, unless the caller does.
func (file *File) writeThrough(ctx context.Context, requested change) (*commit, error) {
	unbuffered := requested
	unbuffered.mode, unbuffered.isAtomic = writelease.ModeObserve, true
	unbuffered.apply = func(changed *commit) (int, *writebuffer.Pack) {
		addedSize, filled := requested.apply(changed)
		// The chunks go first, because an unconfirmed Write would block the other clients' Writes.
		changed.IsBuffered, changed.IsSingleUse = false, true
		return addedSize, filled
	}
	changed, err := file.tryLeasedChange(ctx, unbuffered, maxLeaseAttemptCount)
	if err != nil || requested.isAtomic {
		return changed, err
	}
	return changed, file.table.config.RunUninterrupted(ctx, changed.wait)
}
