package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// LeasePin keeps the exclusive write lease of a file for changes that the client cannot see, such as stores through a mapping.
type LeasePin struct {
	pin     *writelease.Pin
	release func()
}

// PinWriteLease takes the exclusive write lease of inode and keeps it until [LeasePin.Release]. Reads then see all
// earlier changes of other clients, whose later changes wait. onRecall runs at most once, on its own goroutine, when
// another client needs the lease or it has expired. It must write the changes with [Handle.WritePinned] and release the pin.
// Meanwhile only new pins and holds wait for the recall, for up to 2 s. A pin that is taken during a recall is recalled at once.
func (inodes *InodeClient) PinWriteLease(ctx context.Context, inode Inode, onRecall func()) (*LeasePin, error) {
	pin, release, err := inodes.writes.PinLease(ctx, volume.InodeID(inode), onRecall)
	if err != nil {
		return nil, convertError(err)
	}
	inodes.discardUnleasedState()
	return &LeasePin{pin, release}, nil
}

// LeaseHold keeps the exclusive write lease of a file through a recall, like a [LeasePin] under which nothing changes.
type LeaseHold struct{ pin *writelease.Pin }

// HoldWriteLease takes the exclusive write lease of inode. Other clients' changes wait until [LeaseHold.Release].
func (inodes *InodeClient) HoldWriteLease(ctx context.Context, inode Inode) (*LeaseHold, error) {
	pin, err := inodes.writes.HoldLease(ctx, volume.InodeID(inode))
	if err != nil {
		return nil, convertError(err)
	}
	return &LeaseHold{pin}, nil
}

// HoldLease is HoldWriteLease for the lease of pin, which must not have been released. It never waits.
func (pin *LeasePin) HoldLease() *LeaseHold {
	lease := pin.pin.Lease()
	lease.Retain()
	return &LeaseHold{lease.Pin(func() {})}
}

// Release ends the hold. Later calls do nothing.
func (hold *LeaseHold) Release() { hold.pin.Release() }

// Inode returns the pinned file.
func (pin *LeasePin) Inode() Inode { return Inode(pin.pin.Lease().Inode()) }

// IsValid reports whether the lease has not expired, so that no other client has changed the file under the pin.
func (pin *LeasePin) IsValid() bool { return pin.pin.Lease().IsValid() }

// Release ends the pin. Later calls do nothing.
func (pin *LeasePin) Release() { pin.release() }

// WritePinned is WriteAt for data that was produced while pin was held, which it must still be. The write is lost
// if the pin's session has ended, or if its lease has expired and another client has changed the file since.
func (handle *Handle) WritePinned(ctx context.Context, pin *LeasePin, data []byte, offset int64) error {
	return handle.writeAt(ctx, data, offset, pin.pin.Lease())
}

// recallWriters waits until other clients have committed what they buffered for the file. The caller has just taken a lock,
// which it holds whatever happens here. The wait ends early only with ctx or the session, and unsynced writes may then stay invisible.
func (handle *Handle) recallWriters(ctx context.Context, mode LockMode) {
	leaseMode := writelease.ModeObserve
	if mode == LockModeExclusive {
		leaseMode = writelease.ModeExclusive
	}
	_ = handle.inodes.recallWriters(ctx, handle.descriptor.ID(), leaseMode)
}

// RecallWriters returns when other clients have committed what they buffered for a regular file.
func (inodes *InodeClient) RecallWriters(ctx context.Context, inode Inode) error {
	return inodes.recallWriters(ctx, volume.InodeID(inode), writelease.ModeObserve)
}

func (inodes *InodeClient) recallWriters(ctx context.Context, inode volume.InodeID, mode metapb.WriteMode) error {
	lease, err := inodes.writes.AcquireLease(ctx, inode, mode)
	if err == nil {
		lease.Release()
	}
	return convertError(err)
}
