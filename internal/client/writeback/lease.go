package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Every change is made under a write lease, and its commit keeps one use of that lease until it finishes.
// So a recalled lease returns exactly when the changes that were buffered under it are committed or lost.

// setLease makes owner keep a use of lease instead of its previous one. Either may be nil.
func (owner *commit) setLease(lease *writelease.Lease) {
	if lease != nil {
		lease.Retain()
	}
	if owner.lease != nil {
		owner.lease.Release()
	}
	owner.lease = lease
}

// HandleRecall implements writelease.Config.OnRecall.
func (table *Table) HandleRecall(inode volume.InodeID) {
	file := table.findFile(inode)
	if file == nil {
		return
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	// The next change finds the lease recalled. If that has to wait for the budget, dataDelay still seals the commit.
	if unsealed := file.getUnsealedLocked(); unsealed == nil || !unsealed.awaitsData {
		file.startSyncLocked()
	}
}

// AcquireLease returns one use of a lease that covers mode on inode. The lease is kept while the file is open.
func (table *Table) AcquireLease(ctx context.Context, inode volume.InodeID, mode metapb.WriteMode) (*writelease.Lease, error) {
	file := table.acquireFile(inode)
	defer table.releaseFile(file)
	return table.config.Leases.Acquire(ctx, inode, mode)
}
