package driver

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// ID returns the shard of the replica.
func (driver *Driver) ID() volume.ShardID { return driver.id }

// IsLeader reports whether the replica believes that it leads the shard. It picks who does background work, and proves nothing.
func (driver *Driver) IsLeader() bool { return driver.group.GetRole().IsLeader }

// View calls visit with the local state, which may lag. Apply waits for visit, so it must be short.
func (driver *Driver) View(visit func(store kv.Reader)) error {
	return driver.handleWithState(func(time.Time) { visit(driver.store) })
}

// NewSnapshot returns a view of the local state for a long scan. The caller must close it.
func (driver *Driver) NewSnapshot() (snapshot raftgroup.Snapshot, err error) {
	driver.Flush()
	err = driver.handleWithState(func(time.Time) { snapshot = driver.group.NewSnapshot() })
	return snapshot, err
}

// ListWriteLeases returns at most limit of the replica's leases on files, and whether there are more.
func (driver *Driver) ListWriteLeases(limit int) (holders []*metapb.WriteLeaseHolder, isTruncated bool) {
	driver.handle(func(time.Time) { holders, isTruncated = driver.replica.ListWriteLeases(limit) })
	return holders, isTruncated
}

// Prefetch is shard.Replica.Prefetch.
func (driver *Driver) Prefetch(request *metapb.PrefetchRequest) error {
	return driver.handleWithState(func(now time.Time) { driver.replica.Prefetch(request, now) })
}

// Execute applies command at least once, and returns when its changes are released.
func (driver *Driver) Execute(ctx context.Context, command *metapb.Command) (*metapb.CommandResult, error) {
	return driver.ExecuteBefore(ctx, command, time.Time{})
}

// ExecuteBefore is Execute for a command that no leader may append after appendDeadline, unless that is zero.
func (driver *Driver) ExecuteBefore(ctx context.Context, command *metapb.Command, appendDeadline time.Time) (*metapb.CommandResult, error) {
	return driver.commit(ctx, func(isAbandoned func() bool, onReleased func(*metapb.CommandResult), now time.Time) error {
		return driver.replica.ExecuteBefore(command, appendDeadline, isAbandoned, onReleased, now)
	})
}

// Barrier returns once the replica has applied every entry that was committed
// before the call, and no client can read what those entries replaced.
func (driver *Driver) Barrier(ctx context.Context) error {
	_, err := driver.commit(ctx, func(isAbandoned func() bool, onReleased func(*metapb.CommandResult), now time.Time) error {
		return driver.replica.Barrier(isAbandoned, func() { onReleased(nil) }, now)
	})
	return err
}

// commit runs the event start, and waits until the replica calls onReleased.
func (driver *Driver) commit(
	ctx context.Context, start func(isAbandoned func() bool, onReleased func(*metapb.CommandResult), now time.Time) error,
) (_ *metapb.CommandResult, err error) {
	released := make(chan *metapb.CommandResult, 1)
	driver.handle(func(now time.Time) {
		err = start(func() bool { return ctx.Err() != nil }, func(result *metapb.CommandResult) { released <- result }, now)
	})
	if err != nil {
		return nil, err
	}
	select {
	case result := <-released:
		return result, nil
	case <-driver.closed:
		return nil, shard.ErrUnavailable
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// maxLeaseReleaseElectionTime is how long ReleaseRegionLease waits for a leader. It is longer than a transfer or an election, but not a lost quorum.
const maxLeaseReleaseElectionTime = 1500 * time.Millisecond

// ReleaseRegionLease stops serving clients, and ends the region lease as soon as their subleases have run out.
// It returns when that is done or ctx ends. Without it, the other regions wait a lease term for a stopped node.
func (driver *Driver) ReleaseRegionLease(ctx context.Context) {
	if driver.handleWithState(driver.replica.Stop) != nil {
		return
	}
	ticker := time.NewTicker(shard.TickInterval)
	defer ticker.Stop()
	for leaderSeenTime := time.Now(); ; {
		var isHolding bool
		driver.handle(func(time.Time) { isHolding = driver.replica.MayHoldRegionLease() })
		if driver.group.GetRole().Leader != 0 {
			leaderSeenTime = time.Now()
		}
		if !isHolding || time.Since(leaderSeenTime) > maxLeaseReleaseElectionTime {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
