package txn

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// minHoldTime is how long an operation at first defers the recovery of its intents. A limit is needed because its client
	// may be cut off from another participant. It doubles whenever it was too short, so that any queue is outlasted.
	minHoldTime = 10 * time.Second
	// maxMismatchCount is the number of plans that may find other inodes before the names are reserved. A stale cache causes one.
	maxMismatchCount = 2
)

// contention is how one operation escalates after conflicts, so that it ends however busy its keys are.
type contention struct {
	*Coordinator
	backoff  wait.Backoff
	holdTime time.Duration
	// isOrdered makes the prepares wait in the shards' queues.
	isOrdered     bool
	mismatchCount int
	// reservation is 0 unless releaseNames is set.
	reservation  uint64
	releaseNames func()
	unlockMoves  func()
	// tenant is nil until a shard has reported the label of the operation's directory.
	tenant *uint64
	// hasCrossedBoundary is set if the last attempt in several shards was refused at the boundary of a tenant.
	hasCrossedBoundary bool
	// crossingCount is the number of successive attempts whose operands were on both sides of a changing tenant's boundary.
	crossingCount int
	// hasCommittedGuardedChanges is set once commitBeforeRemovals has covered the changes that precede the operation.
	hasCommittedGuardedChanges bool
}

func (c *Coordinator) newContention() *contention {
	return &contention{Coordinator: c, backoff: wait.Backoff{Min: minBackoff, Max: maxBackoff}, holdTime: minHoldTime}
}

func (state *contention) release() {
	state.releaseReservation()
	if state.unlockMoves != nil {
		state.unlockMoves()
	}
}

func (state *contention) releaseReservation() {
	if state.releaseNames != nil {
		state.releaseNames()
	}
	state.reservation, state.releaseNames = 0, nil
}

// hold defers the recovery of the intents of id until stop, but at most for holdTime.
func (state *contention) hold(id *metapb.TransactionID, shards ...volume.ShardID) (stop func()) {
	ctx, cancel := context.WithTimeout(state.ctx, state.holdTime)
	state.keepAlive(ctx, id, shards...)
	return func() {
		if ctx.Err() != nil {
			state.holdTime *= 2
		}
		cancel()
	}
}

// escalate prepares the attempt after a conflict of failed, which is nil if the planning had the conflict.
func (state *contention) escalate(ctx context.Context, view *view, failed *metapb.Transaction, result outcome) (err error) {
	view.addObservations(result.observed)
	if result.tenantConflict != nil {
		return state.resolveTenantConflict(ctx, failed, result.tenantConflict)
	}
	contendedShards := result.reservedShards
	if len(result.observed) > 0 {
		if state.mismatchCount++; state.mismatchCount >= maxMismatchCount {
			contendedShards = append(contendedShards, volume.InodeID(result.observed[0][0].Directory).Shard())
		}
	}
	for _, shard := range contendedShards {
		if names := listLocalNames(failed, shard); len(names) > 0 {
			return state.reserveNames(ctx, view, shard, names)
		}
	}
	switch {
	case len(result.observed) > 0:
		return nil
	case !state.isOrdered && failed.GetId() != nil:
		state.isOrdered = true
		return nil
	case state.unlockMoves == nil && len(failed.GetParentChecks()) > 0:
		// The parent checks alone prevent cycles. The lock stops moves from outdating each other's checks forever.
		// Its holder may wait for the reserved names.
		state.releaseReservation()
		if state.unlockMoves, err = state.backend.LockDirectoryMoves(ctx); err != nil {
			return err
		}
	}
	if wait.Sleep(ctx, rand.N(state.backoff.Next())) != nil {
		return ctx.Err()
	}
	return nil
}

func listLocalNames(transaction *metapb.Transaction, shard volume.ShardID) (names []*metapb.EntryStep) {
	for _, step := range transaction.GetEntries() {
		if volume.InodeID(step.Directory).Shard() == shard {
			names = append(names, &metapb.EntryStep{Directory: step.Directory, Name: step.Name})
		}
	}
	return names
}

// reserveNames waits for a reservation of names, in place of the previous one, and adds what they hold to view.
func (state *contention) reserveNames(ctx context.Context, view *view, shard volume.ShardID, names []*metapb.EntryStep) error {
	state.releaseReservation()
	id := state.newTransactionID()
	// A waiting reservation holds nothing, so its wait has no limit.
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	state.keepAlive(waitCtx, id, shard)
	reservation := &metapb.Transaction{Id: id, Entries: names, Caller: GetCaller(ctx), IsReservation: true}
	votes, isComplete := collectVotes(ctx, state.submitTransaction(reservation, []volume.ShardID{shard}), nil)
	if !isComplete {
		return ctx.Err() // The shard's recovery ends the reservation.
	}
	if votes[0].err != nil {
		return votes[0].err
	}
	if err := votes[0].result.GetError(); err != nil {
		return err
	}
	stop := state.hold(id, shard)
	state.reservation, state.mismatchCount, state.isOrdered = id.Number, 0, false
	state.releaseNames = func() {
		stop()
		operation := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id}}}
		state.backend.Submit(shard, operation, func(*metapb.NamespaceResult, error) {})
	}
	view.addObservations([][]*metapb.ObservedEntry{votes[0].result.Entries})
	return nil
}
