package writelease

import (
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// RequestForLock asks for an exclusive lease that covers the locks of kind on inode. It takes no changes.
// Unless the call fails, onReply runs once, as a router callback, with one use of the lease, or with nil if the log grants the locks.
func (manager *Manager) RequestForLock(inode volume.InodeID, kind metapb.LockKind, onReply func(*Lease)) error {
	session, asked := manager.config.GetSession(), &metapb.AcquireWriteLease{Inode: uint64(inode), Mode: ModeExclusive, LockKind: &kind}
	message := &metapb.Request{Shard: uint32(inode.Shard()), Kind: &metapb.Request_AcquireWriteLease{AcquireWriteLease: asked}}
	return session.Send(message, func(reply router.Reply) {
		var granted *Lease
		if reply.Response.GetWriteLease().GetId() != 0 {
			manager.mu.Lock()
			granted = manager.addLeaseLocked(session, reply.Response.GetWriteLease(), reply.Stream, reply.Lease)
			granted.inode, granted.mode, granted.useCount = inode, ModeExclusive, 1
			manager.mu.Unlock()
		}
		onReply(granted)
	})
}

// GetLockEnrollment returns the log index of the enrollment under which the lease covers locks, or 0.
func (lease *Lease) GetLockEnrollment() uint64 { return lease.grant.GetLockEnrollment() }

// SupportsLockMarker reports whether ReportHeldLock makes the locks under the lease reclaimable.
func (lease *Lease) SupportsLockMarker() bool { return lease.grant.GetSupportsLockMarker() }

// ReportHeldLock asks the replica to log a marker for the lease.
func (lease *Lease) ReportHeldLock() { lease.id.stream.ReportHeldLock(lease.id.number) }

// IsVoid reports whether the client has left the replica or the epoch that granted the lease.
func (lease *Lease) IsVoid() bool { return lease.term.IsVoid() }

// Watch is Pin for a use that makes no changes.
func (lease *Lease) Watch(onRecall func()) *Pin {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	return lease.addPinLocked(onRecall)
}
