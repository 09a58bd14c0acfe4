package writelease

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Lease is one grant. It is returned when it is no longer its file's current lease and has no use.
type Lease struct {
	manager *Manager
	id      leaseID
	inode   volume.InodeID
	mode    metapb.WriteMode
	grant   *metapb.WriteLease
	session *router.Session
	// term is the shard lease with which this one ends. Changes that outlive it fail if another session has changed the file.
	term       *router.Lease
	isRecalled atomic.Bool
	// isFirst is set before the file exists.
	isFirst bool

	// The Manager's mutex guards the remaining fields. Each pin is also a use.
	useCount int
	pins     []*Pin
	// recallTime is zero until a recall. New pins do not wait before nextDrainTime; see [Manager.AcquireForPin].
	recallTime, nextDrainTime time.Time
	hasEnded                  bool
	// ended is nil until a call of Ended.
	ended chan struct{}
}

func (lease *Lease) covers(mode metapb.WriteMode) bool {
	return lease.mode == ModeExclusive || lease.mode == mode
}

// NewFence returns the fence of a Write of changes that were made under the lease.
func (lease *Lease) NewFence(isBuffered bool) *metapb.WriteFence {
	return &metapb.WriteFence{Token: lease.grant.GetToken(), IsAppend: lease.mode == ModeAppend, IsBuffered: isBuffered}
}

// Token orders the lease among those of its file.
func (lease *Lease) Token() uint64 { return lease.grant.GetToken() }

// GetAllowance returns nil unless the file had a quota at the grant.
func (lease *Lease) GetAllowance() *metapb.WriteAllowance { return lease.grant.GetAllowance() }

// IsNearSizeLimit reports whether volume.IsNearSizeLimit held for the file at the grant.
func (lease *Lease) IsNearSizeLimit() bool { return lease.grant.GetIsNearSizeLimit() }

// IsFirst reports whether the file was created under the lease, and so has had no earlier one.
func (lease *Lease) IsFirst() bool { return lease.isFirst }

// Ended returns a channel that is closed once the lease has no use, and can get none.
func (lease *Lease) Ended() <-chan struct{} {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	if lease.ended == nil {
		if lease.ended = make(chan struct{}); lease.hasEnded {
			close(lease.ended)
		}
	}
	return lease.ended
}

// Inode returns the file of the lease.
func (lease *Lease) Inode() volume.InodeID { return lease.inode }

// Session returns the session that was granted the lease.
func (lease *Lease) Session() *router.Session { return lease.session }

// IsContended reports whether the lease is recalled, or its recall is on the way.
func (lease *Lease) IsContended() bool { return lease.grant.GetIsContended() || lease.IsRecalled() }

// IsRecalled reports whether the changes under the lease must commit at once.
func (lease *Lease) IsRecalled() bool { return lease.isRecalled.Load() }

// IsConfirmedBy reports whether the lease, which has a use, can stand in for the later one. A replica
// revokes a lease only by ending its epoch, so a grant in the same epoch proves that it had not.
func (lease *Lease) IsConfirmedBy(later *Lease) bool {
	return lease.term == later.term && lease.covers(later.mode) && !lease.IsRecalled() && !lease.IsTransient()
}

// IsTransient reports whether the lease ended with its grant, so that no recall will come.
func (lease *Lease) IsTransient() bool { return lease.id.number == 0 }

// IsValid reports whether the lease excludes other sessions now, and the client still uses the replica that granted it.
func (lease *Lease) IsValid() bool { return lease.term.IsValid() }

// IsExpired reports whether the file may have passed to another session. A move to another replica does not cause that.
func (lease *Lease) IsExpired() bool { return !lease.id.stream.KeepsWriteLeases(lease.term) }

// Retain adds a use to a lease that has one.
func (lease *Lease) Retain() {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	lease.useCount++
}

// Release ends one use.
func (lease *Lease) Release() {
	lease.manager.mu.Lock()
	defer lease.manager.mu.Unlock()
	lease.useCount--
	lease.returnIfUnusedLocked()
}

func (lease *Lease) returnIfUnusedLocked() {
	manager := lease.manager
	file := manager.files[lease.inode]
	if lease.useCount > 0 || file != nil && file.current == lease || lease.hasEnded {
		return
	}
	if lease.hasEnded = true; lease.ended != nil {
		close(lease.ended)
	}
	if manager.granted[lease.id] != lease {
		return
	}
	delete(manager.granted, lease.id)
	lease.term.AddWriteLeases(-1)
	if lease.IsRecalled() {
		lease.id.stream.Acknowledge(lease.id.number)
	} else {
		lease.id.stream.AcknowledgeLater(lease.id.number)
	}
}

// Pin keeps an exclusive lease for changes that the client cannot see, which are stores through a mapping.
type Pin struct {
	lease    *Lease
	onRecall func()
}

// Pin turns one use of an exclusive lease into a pin. onRecall runs at most once, on its
// own goroutine, when the lease is recalled or has expired. It must lead to Pin.Release.
func (lease *Lease) Pin(onRecall func()) *Pin {
	manager := lease.manager
	manager.mu.Lock()
	defer manager.mu.Unlock()
	file := manager.files[lease.inode]
	if file == nil {
		file = &fileState{}
		manager.files[lease.inode] = file
	}
	if !slices.Contains(file.pinned, lease) {
		file.pinned = append(file.pinned, lease)
	}
	if pending := file.request; pending != nil {
		close(pending.pinAdded)
		pending.pinAdded = make(chan struct{})
	}
	return lease.addPinLocked(onRecall)
}

func (lease *Lease) addPinLocked(onRecall func()) *Pin {
	pin := &Pin{lease: lease, onRecall: onRecall}
	lease.pins = append(lease.pins, pin)
	if lease.IsRecalled() {
		go onRecall()
	}
	return pin
}

// Lease returns the pinned lease.
func (pin *Pin) Lease() *Lease { return pin.lease }

// Release ends the pin. Later calls do nothing.
func (pin *Pin) Release() {
	lease, manager := pin.lease, pin.lease.manager
	manager.mu.Lock()
	defer manager.mu.Unlock()
	position := slices.Index(lease.pins, pin)
	if position < 0 {
		return
	}
	lease.pins = slices.Delete(lease.pins, position, position+1)
	if file := manager.files[lease.inode]; len(lease.pins) == 0 && file != nil {
		file.pinned = slices.DeleteFunc(file.pinned, func(pinned *Lease) bool { return pinned == lease })
		manager.pruneLocked(lease.inode)
	}
	lease.useCount--
	lease.returnIfUnusedLocked()
}
