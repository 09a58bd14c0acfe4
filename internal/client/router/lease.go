package router

import (
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

// Lease covers the grants of one shard that arrived on one stream in one epoch.
// A cache stores the pointer with each leased fact. An expired Lease may be
// renewed; the facts of a void one are usable again only after revalidation.
// A shard has at most one Lease that is not void. A nil Lease is void.
type Lease struct {
	shard volume.ShardID
	epoch uint64
	// origin anchors expiry on the monotonic clock.
	origin time.Time
	// expiry is in nanoseconds after origin. Writers hold the session's mutex.
	expiry atomic.Int64
	isVoid atomic.Bool
	// writeLeaseCount counts the write leases that end with this lease and have not been returned.
	writeLeaseCount atomic.Int64
}

// NewLease returns a Lease of shard that is valid for duration from now.
func NewLease(shard volume.ShardID, duration time.Duration) *Lease {
	lease := &Lease{shard: shard, origin: time.Now()}
	lease.extend(lease.origin.Add(duration))
	return lease
}

// Shard returns the shard whose grants the lease covers.
func (lease *Lease) Shard() volume.ShardID { return lease.shard }

// Age returns the time since the lease was created.
func (lease *Lease) Age() time.Duration { return time.Since(lease.origin) }

// Remaining returns how long the grants stay valid without another renewal. Time in suspend counts.
func (lease *Lease) Remaining() time.Duration {
	if lease.IsVoid() {
		return 0
	}
	return getRemainingTime(lease.getExpiry())
}

func (lease *Lease) getExpiry() time.Time {
	return lease.origin.Add(time.Duration(lease.expiry.Load()))
}

func getRemainingTime(expiry time.Time) time.Duration {
	now := time.Now()
	return max(0, suspend.AdjustDeadline(expiry, volume.LeaseTerm, now).Sub(now))
}

// IsValid reports whether the grants are usable now.
func (lease *Lease) IsValid() bool { return lease.Remaining() > 0 }

// IsVoid reports whether the lease has ended permanently.
func (lease *Lease) IsVoid() bool { return lease == nil || lease.isVoid.Load() }

// KeepsWriteLeases reports whether the replica behind origin cannot have revoked the write leases that end with lease, which may be nil.
// That outlasts a move of the shard, which voids lease: a replica revokes them only when their epoch has run out.
func (origin Stream) KeepsWriteLeases(lease *Lease) bool {
	if lease == nil {
		return false
	}
	if getRemainingTime(lease.getExpiry()) > 0 {
		return true
	}
	// The heartbeats for the stream's other shards renew the epoch too.
	stream := origin.stream
	stream.session.mu.Lock()
	defer stream.session.mu.Unlock()
	report := stream.replicas[lease.shard]
	return report.epoch == lease.epoch && getRemainingTime(report.expiry) > 0
}

// AddWriteLeases adds delta to the number of write leases that end with lease, which may be nil.
// While there are any, the shard leaves a failing replica before the lease ends.
func (lease *Lease) AddWriteLeases(delta int64) {
	if lease != nil {
		lease.writeLeaseCount.Add(delta)
	}
}

func (lease *Lease) hasWriteLeases() bool { return lease != nil && lease.writeLeaseCount.Load() > 0 }

func (lease *Lease) extend(expiry time.Time) (isExtended bool) {
	offset := int64(expiry.Sub(lease.origin))
	if isExtended = offset > lease.expiry.Load(); isExtended {
		lease.expiry.Store(offset)
	}
	return isExtended
}
