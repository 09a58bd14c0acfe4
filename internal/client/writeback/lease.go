package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Every change is made under a write lease, and its commit keeps one use of that lease until it finishes.
// So a recalled lease returns exactly when the changes that were buffered under it are committed or lost.

// acquireLease returns one use of a lease that covers mode, or nil if the caller must resolve the file again.
func (file *File) acquireLease(ctx context.Context, mode metapb.WriteMode) (*writelease.Lease, error) {
	lease, isCreating := file.retainCreateLease()
	switch {
	case lease != nil:
		return lease, nil
	case isCreating:
		// The shard leases no other file that does not exist.
		if err := file.startCreate().waitForEnd(ctx); err != nil || file.binding.Load() != nil {
			return nil, err
		}
	}
	return file.table.config.Leases.Acquire(ctx, file.id, mode)
}

// retainCreateLease reports whether the file's create is unfinished, and returns one use of its lease unless that is recalled or has expired.
func (file *File) retainCreateLease() (lease *writelease.Lease, isCreating bool) {
	file.mu.Lock()
	defer file.mu.Unlock()
	first := file.getFirstLocked()
	if first == nil || first.create == nil {
		return nil, false
	}
	// Once the create is sent, another client may be granted the file in place of an expired lease.
	isExpired := first.State() != commitqueue.Unsealed && !first.lease.IsValid()
	if isExpired || first.lease.IsRecalled() || file.binding.Load() != nil {
		return nil, true
	}
	first.lease.Retain()
	return first.lease, true
}

// RetainCreateLease submits an unfinished create of inode, and returns one use of its lease, or nil.
// waitForCreate reports whether the file has committed under the number inode.
func (table *Table) RetainCreateLease(inode volume.InodeID) (lease *writelease.Lease, waitForCreate func() bool) {
	file := table.findFile(inode)
	if file == nil {
		return nil, nil
	}
	create := file.startCreate()
	if lease, _ = file.retainCreateLease(); lease == nil {
		return nil, nil
	}
	return lease, func() bool { return create.wait(context.Background()) == nil && file.binding.Load() == nil }
}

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
	if file := table.findFile(inode); file != nil {
		file.startSync()
	}
}

// AcquireLease returns one use of a lease that covers mode on inode. The lease is kept while the file is open.
func (table *Table) AcquireLease(ctx context.Context, inode volume.InodeID, mode metapb.WriteMode) (*writelease.Lease, error) {
	file := table.acquireFile(inode)
	defer table.releaseFile(file)
	for {
		target, err := file.resolve(ctx)
		if err != nil {
			return nil, err
		}
		if lease, err := target.acquireLease(ctx, mode); lease != nil || err != nil {
			return lease, err
		}
	}
}
