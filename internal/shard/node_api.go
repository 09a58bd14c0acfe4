package shard

import (
	"context"
	"errors"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// ErrUnavailable is returned while a replica has no state, and once it is closed.
var ErrUnavailable = errors.New("shard replica is unavailable")

// ID returns the shard of the replica.
func (replica *Replica) ID() volume.ShardID { return replica.id }

// IsLeader reports whether the replica believes that it leads the shard. It picks who does background work, and proves nothing.
func (replica *Replica) IsLeader() bool { return replica.group.GetRole().IsLeader }

// View calls visit with the local state, which may lag. Apply waits for visit, so it must be short.
func (replica *Replica) View(visit func(store kv.Reader)) error {
	return replica.withState(func() { visit(replica.store) })
}

// NewSnapshot returns a view of the local state for a long scan. The caller must close it.
func (replica *Replica) NewSnapshot() (snapshot raftgroup.Snapshot, err error) {
	replica.Flush()
	err = replica.withState(func() { snapshot = replica.group.NewSnapshot() })
	return snapshot, err
}

// IsFenced reports whether the local state refuses all further operations of session.
func (replica *Replica) IsFenced(session volume.SessionID) bool {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	return replica.state != nil && replica.state.IsFenced(session)
}

// Execute applies command at least once, and returns when its changes are released.
func (replica *Replica) Execute(ctx context.Context, command *metapb.Command) (*metapb.CommandResult, error) {
	entry, err := replica.commit(ctx, &metapb.LogEntry{Kind: &metapb.LogEntry_Command{Command: command}}, func(entry *appliedEntry) lease.Condition {
		condition := replica.getEntryCondition(entry)
		// The next holder of a fenced session's lock must see that session's writes, wherever it runs.
		// A recovery query vouches for an intent, whose prepare may not be released yet.
		if command.GetFence() != nil || len(command.GetNamespace().GetQueries()) > 0 {
			condition.AddCumulative(entry.index)
		}
		return condition
	})
	if err != nil {
		return nil, err
	}
	return entry.Command, nil
}

// Barrier returns once the replica has applied every entry that was committed
// before the call, and no client can read what those entries replaced.
func (replica *Replica) Barrier(ctx context.Context) error {
	_, err := replica.commit(ctx, &metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{IsBarrier: true}}}, func(entry *appliedEntry) (condition lease.Condition) {
		condition.AddCumulative(entry.index)
		return condition
	})
	return err
}

// maxLeaseReleaseElectionTime is how long ReleaseRegionLease waits for a leader. It is longer than a transfer or an election, but not a lost quorum.
const maxLeaseReleaseElectionTime = 1500 * time.Millisecond

// ReleaseRegionLease stops serving clients, and ends the region lease as soon as their subleases have run out.
// It returns when that is done or ctx ends. Without it, the other regions wait a lease term for a stopped node.
func (replica *Replica) ReleaseRegionLease(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for leaderSeenTime := time.Now(); ; {
		var isHolding bool
		if err := replica.withState(func() {
			replica.isStopping = true
			replica.maintainRegionLease(time.Now())
			isHolding = replica.holdsGeneration() || replica.regionLease.isProposing // A join may still apply.
			if replica.role.Leader != 0 {
				leaderSeenTime = time.Now()
			}
		}); err != nil || !isHolding || time.Since(leaderSeenTime) > maxLeaseReleaseElectionTime {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// commit proposes entry and waits until it has applied and the condition that getCondition returns is met.
func (replica *Replica) commit(ctx context.Context, entry *metapb.LogEntry, getCondition func(*appliedEntry) lease.Condition) (*appliedEntry, error) {
	released := make(chan *appliedEntry, 1)
	if entry.SizeVT() > volume.MaxOperationSize {
		return nil, raftgroup.ErrTooLarge
	}
	if err := replica.withState(func() {
		replica.propose(entry, &proposal{
			isAbandoned: func() bool { return ctx.Err() != nil },
			onApplied: func(applied *appliedEntry) {
				replica.awaitRelease(getCondition(applied), nil, func() { released <- applied })
			},
		}, time.Now())
	}); err != nil {
		return nil, err
	}
	select {
	case applied := <-released:
		return applied, nil
	case <-replica.closed:
		return nil, ErrUnavailable
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (replica *Replica) withState(use func()) error {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	if replica.state == nil {
		return ErrUnavailable
	}
	use()
	return nil
}
