package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// outcome combines the results of a transaction's participants.
type outcome struct {
	inodes []*metapb.Attributes
	// observed has one atomic snapshot of names for each participant that found an unexpected inode.
	observed [][]*metapb.ObservedEntry
	// reservedShards are the participants in which another operation has reserved a name.
	reservedShards []volume.ShardID
	// tenantConflict is set if the attempt can succeed with another label, or later.
	tenantConflict *metapb.TenantConflict
}

// vote is one participant's result. err is set if that is unknown.
type vote struct {
	shard  volume.ShardID
	result *metapb.NamespaceResult
	err    error
}

// execute runs transaction in all of its participants: at once, or one after another if the operation is ordered.
// It returns when the outcome is durable; the resolutions follow without being awaited.
func (state *contention) execute(ctx context.Context, view *view, transaction *metapb.Transaction) (outcome, error) {
	if view.hasVerified(transaction) {
		return outcome{}, nil
	}
	if err := ctx.Err(); err != nil {
		return outcome{}, err
	}
	participants := posix.GetParticipants(transaction)
	transaction.Reservation = state.reservation
	roundSize := len(participants)
	if len(participants) > 1 {
		transaction.Id = state.newTransactionID()
		transaction.Tenant = state.selectTenant(transaction)
		if transaction.IsOrdered = state.isOrdered; state.isOrdered {
			roundSize = 1
			defer state.hold(transaction.Id, participants...)()
		}
	}
	var votes []vote
	for shards := range slices.Chunk(participants, roundSize) {
		replies := state.submitTransaction(transaction, shards)
		roundVotes, isComplete := collectVotes(ctx, replies, nil)
		if !isComplete {
			state.background.Go(func() {
				if roundVotes, isComplete := collectVotes(state.ctx, replies, roundVotes); isComplete {
					state.resolve(transaction, participants, append(votes, roundVotes...))
				}
			})
			return outcome{}, ctx.Err()
		}
		// After other failures the remaining votes are needed, because one may show that the plan was stale.
		if votes = append(votes, roundVotes...); slices.ContainsFunc(roundVotes, vote.endsAttempt) {
			break
		}
	}
	state.resolve(transaction, participants, votes)
	result, err := combineVotes(votes)
	if len(participants) > 1 && state.needsBoundaryConfirmation(votes, err) {
		return outcome{tenantConflict: &metapb.TenantConflict{IsTransient: true}}, errConflict
	}
	return result, err
}

func (v vote) endsAttempt() bool {
	return v.err != nil || len(v.result.GetEntries()) > 0 || v.result.GetIsNameReserved()
}

func (c *Coordinator) newTransactionID() *metapb.TransactionID {
	return &metapb.TransactionID{Session: uint64(c.backend.SessionID()), Number: c.lastNumber.Add(1)}
}

// submitTransaction returns a channel that receives the vote of each of shards.
func (c *Coordinator) submitTransaction(transaction *metapb.Transaction, shards []volume.ShardID) <-chan vote {
	replies := make(chan vote, len(shards))
	operation := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}}
	for _, shard := range shards {
		c.backend.Submit(shard, operation, func(result *metapb.NamespaceResult, err error) { replies <- vote{shard, result, err} })
	}
	return replies
}

// collectVotes appends to votes until it has cap(replies) of them or ctx ends.
func collectVotes(ctx context.Context, replies <-chan vote, votes []vote) (_ []vote, isComplete bool) {
	for len(votes) < cap(replies) {
		select {
		case reply := <-replies:
			votes = append(votes, reply)
		case <-ctx.Done():
			return votes, false
		}
	}
	return votes, true
}

// resolve announces the outcome. If a vote is unknown, that is left to the shards' recovery.
func (c *Coordinator) resolve(transaction *metapb.Transaction, participants []volume.ShardID, votes []vote) {
	if len(participants) == 1 {
		return
	}
	resolution := &metapb.Resolution{Id: transaction.Id, IsCommitted: len(votes) == len(participants)}
	for _, vote := range votes {
		if vote.err != nil {
			return
		}
		if vote.result.Errno != 0 {
			resolution.IsCommitted = false
		}
	}
	operation := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Resolution{Resolution: resolution}}
	for _, shard := range participants {
		var directories []volume.InodeID
		for _, step := range transaction.Entries {
			if directory := volume.InodeID(step.Directory); resolution.IsCommitted && directory.Shard() == shard {
				directories = append(directories, directory)
			}
		}
		finish := c.unresolved.add(directories)
		c.backend.Submit(shard, operation, func(*metapb.NamespaceResult, error) { finish() })
	}
}

// combineVotes prefers a conflict to an errno, which is meaningful only if all other preconditions held.
func combineVotes(votes []vote) (outcome, error) {
	var combined outcome
	var unknown, conflict, failure error
	for _, vote := range votes {
		switch errno := syscall.Errno(vote.result.GetErrno()); {
		case vote.err != nil:
			unknown = vote.err
		case errno == 0:
			combined.inodes = append(combined.inodes, vote.result.Inodes...)
		case isRepeatable(vote.result.TenantConflict):
			conflict, combined.tenantConflict = errConflict, mergeTenantConflicts(combined.tenantConflict, vote.result.TenantConflict)
		case errno != syscall.EAGAIN:
			// Another shard's errno says nothing about a path that does not exist.
			if !errors.Is(failure, syscall.ENOENT) {
				failure = errno
			}
		default:
			conflict = errConflict
			if vote.result.IsNameReserved {
				combined.reservedShards = append(combined.reservedShards, vote.shard)
			}
			if len(vote.result.Entries) > 0 {
				combined.observed = append(combined.observed, vote.result.Entries)
			}
		}
	}
	if err := cmp.Or(unknown, conflict, failure); err != nil {
		return outcome{observed: combined.observed, reservedShards: combined.reservedShards, tenantConflict: combined.tenantConflict}, err
	}
	return combined, nil
}
