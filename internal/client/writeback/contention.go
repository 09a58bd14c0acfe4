package writeback

import (
	"context"
	"errors"
	"time"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/volume"
)

// Each holder of an exclusive lease delays all later ones by its commit. But only a buffered change needs that lease: calls that wait
// for their commits are concurrent, so the log may order them. They share an observe lease, which excludes buffered changes and pins.
// If that lease expires, the fence of a later pin refuses the commit, and the call repeats it.

// contentionTimeout is the wait for an exclusive lease that shows a long queue. It exceeds the wait for a failed node or client.
// Safety does not depend on it.
const contentionTimeout = 2 * volume.LeaseTerm

var errContended = errors.New("the wait for the exclusive write lease exceeded contentionTimeout")

// acquireChangeLease returns one use of the lease for requested.
// An exclusive lease that arrives after contentionTimeout is returned unused, and the error is errContended.
func (table *Table) acquireChangeLease(ctx context.Context, inode volume.InodeID, requested *change) (*writelease.Lease, error) {
	leases, startTime := table.config.Leases, time.Now()
	if requested.isWriteThrough {
		return leases.Acquire(ctx, inode, writelease.ModeObserve)
	}
	lease, err := leases.Acquire(ctx, inode, requested.mode)
	if err != nil {
		return nil, err
	}
	// A descriptor's truncation stays buffered, so that it commits with the data that follows it. A recall would commit it alone too.
	canWriteThrough := requested.mode == writelease.ModeExclusive && (requested.waitForCommit != nil || requested.isTruncation && lease.IsContended())
	if !canWriteThrough || time.Since(startTime) < contentionTimeout || leases.IsPinned(inode) {
		return lease, nil
	}
	lease.Release()
	leases.Return(inode)
	return nil, errContended
}

// setWriteThrough makes the call wait for the commit of the change, under an observe lease.
func (requested *change) setWriteThrough() {
	requested.isWriteThrough = true
	requested.setAtomic()
}

// setAtomic makes the call wait for the commit of the change.
func (requested *change) setAtomic() {
	apply := requested.apply
	requested.isAtomic = true
	requested.apply = func(changed *commit) (int, *writebuffer.Pack) {
		addedSize, filled := apply(changed)
		// The chunks go first, because an unconfirmed Write would block the other clients' Writes.
		changed.IsBuffered, changed.IsSingleUse = false, true
		return addedSize, filled
	}
}
