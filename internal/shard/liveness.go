package shard

import (
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Liveness answers heartbeats and readiness checks from what a replica published at its last Advance.
// It is safe for concurrent use, and never waits for the replica.
type Liveness struct {
	shard  volume.ShardID
	status atomic.Pointer[leaseStatus]
}

// leaseStatus is immutable. An outdated one is safe: other regions wait for leaseEnd, unless the replica
// releases its lease, and it does that only after it has published that it does not serve.
type leaseStatus struct {
	isServing bool
	// leaseEnd is regionLease.end, or zero unless the replica holds a generation.
	leaseEnd time.Time
}

func newLiveness(shard volume.ShardID) *Liveness {
	liveness := &Liveness{shard: shard}
	liveness.status.Store(&leaseStatus{})
	return liveness
}

// GetLiveness returns the same Liveness for the whole life of the replica.
func (replica *Replica) GetLiveness() *Liveness { return replica.liveness }

func (replica *Replica) publishLeaseStatus() {
	status := leaseStatus{isServing: replica.isServing()}
	if replica.state != nil && replica.holdsGeneration() {
		status.leaseEnd = replica.regionLease.end
	}
	if status != *replica.liveness.status.Load() {
		replica.liveness.status.Store(new(status))
	}
}

// HasLease reports whether the replica holds its region lease.
func (liveness *Liveness) HasLease(now time.Time) bool {
	return now.Before(adjustLeaseEnd(liveness.status.Load().leaseEnd, now))
}

// Renew extends the subleases of attachment. It returns nil if the client should not use this replica.
func (liveness *Liveness) Renew(attachment *Attachment, now time.Time) *metapb.ShardLease {
	status := liveness.status.Load()
	if !status.isServing {
		return nil
	}
	limit := adjustLeaseEnd(status.leaseEnd, now)
	renewal := &metapb.ShardLease{Shard: uint32(liveness.shard), IsStalled: limit.Before(now.Add(volume.LeaseTerm - stallThreshold))}
	if !now.Before(limit) || attachment.isFenced.Load() {
		renewal.Epoch = attachment.holder.GetEpoch()
		return renewal
	}
	end, epoch := attachment.holder.Renew(limit, now)
	// A replica that has stopped serving meanwhile may have found the subleases expired, and released its region lease.
	if !liveness.status.Load().isServing {
		return nil
	}
	renewal.Epoch, renewal.DurationNanoseconds = epoch, int64(max(0, end.Sub(now)))
	return renewal
}
