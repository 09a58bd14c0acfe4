// Package commitqueue is the state machine by which a client commits the changes of one inode.
//
// It does no I/O, reads no clock and is not safe for concurrent use. The caller reports events through
// the methods of Queue and Commit, and after each one performs the actions of Queue.Next until there is none.
//
// Commits are submitted in order, each chained to the one before, so none waits for the answer to another.
// An awaited commit is submitted while its chunks are still uploading, so that both take the same round
// trip. The shard then holds the inode unconfirmed, and recovery may roll back that commit and all later
// ones. The queue repeats them from memory.
//
// Invariants:
//   - Commits finish in order, and only the first one is ever decided.
//   - A commit succeeds only when its chunks are stored and no rollback can reach it.
//   - A submitted commit stays in the queue until the shard's decision is known or can no longer be learned.
//     So no later commit is chained past one that may still be rolled back.
//   - The loss of buffered changes discards the buffered changes behind them, so that the file keeps
//     a prefix of what was written. No other failure or rollback fails another commit.
package commitqueue

import (
	"slices"
	"time"
)

// ActionKind is a kind of work for the caller.
type ActionKind uint8

const (
	// None means that the queue waits for an event.
	None ActionKind = iota
	// Submit sends the Write, with the running uploads as unconfirmed chunks. Call EndSubmit before the next action.
	Submit
	// AwaitRecovery sends an operation that applies only when the inode has no unconfirmed Write. See EndRecovery.
	AwaitRecovery
	// Confirm sends a ConfirmUpload. See EndConfirmation.
	Confirm
	// ConfirmIrrevocably sends a ConfirmUpload that cannot meet a rollback. Its outcome is not reported:
	// recovery finds the chunks if it is lost.
	ConfirmIrrevocably
	// Repeat abandons the uploads of the commit and stores all its data again, as new chunks.
	Repeat
	// RecallPins makes other clients end their pins of the file. See EndPinRecall.
	RecallPins
	// Finish reports that the commit has left the queue.
	Finish
)

// Action is one piece of work.
type Action[T Item] struct {
	Kind   ActionKind
	Commit T
	// Predecessor is the sequence to which a Submit or a ConfirmIrrevocably is chained, or 0.
	Predecessor uint64
	// Err is the outcome in a Finish.
	Err error
}

// Queue holds the unfinished commits of one inode and session. The zero value is empty.
type Queue[T Item] struct{ items []T }

// Commits returns the commits in order. The slice is valid until the queue changes.
func (queue *Queue[T]) Commits() []T { return queue.items }

// Append adds a new commit. No other may be Unsealed.
func (queue *Queue[T]) Append(added T) { queue.items = append(queue.items, added) }

// Await reports that a caller waits for all commits.
func (queue *Queue[T]) Await() {
	for _, item := range queue.items {
		item.getCommit().isAwaited = true
	}
}

// Answer reports the result of a Write for which IsAwaitingAnswer holds. An error means that it had no effect.
func (queue *Queue[T]) Answer(answered T, err error) {
	if err == nil {
		answered.getCommit().state = Applied
		return
	}
	// The Writes that are chained to it cannot apply either.
	index := slices.IndexFunc(queue.items, func(item T) bool { return item.getCommit() == answered.getCommit() })
	for _, item := range queue.items[index:] {
		if commit := item.getCommit(); commit.state == Submitted {
			commit.state, commit.err = Rejected, err
		}
	}
}

// Abort fails all commits. None of their operations may be able to apply after one of a later commit, as when the session has ended.
func (queue *Queue[T]) Abort(err error) {
	for _, item := range queue.items {
		item.getCommit().fail(err)
	}
}

// Next returns the next action, and makes the transition that goes with it. now must not precede any reported event.
func (queue *Queue[T]) Next(now time.Time) Action[T] {
	if len(queue.items) == 0 {
		return Action[T]{}
	}
	for _, item := range queue.items {
		item.getCommit().observeStoredChunks(now)
	}
	if action := queue.decideFirst(); action.Kind != None {
		return action
	}
	return queue.submitNext(now)
}

func (queue *Queue[T]) decideFirst() Action[T] {
	first := queue.items[0].getCommit()
	startAction := func(kind ActionKind, next State) Action[T] {
		first.state = next
		return Action[T]{Kind: kind, Commit: queue.items[0]}
	}
	switch first.state {
	case Submitted:
		// Readers wait for the confirmation, so it overlaps the release of the Write.
		if first.attempt.isAnswerLate && !first.attempt.isConfirmed && first.attempt.isStoredBeforeRecovery {
			first.attempt.isConfirmed = true
			return Action[T]{Kind: ConfirmIrrevocably, Commit: queue.items[0], Predecessor: first.attempt.sequence}
		}
	case Applied:
		switch {
		case len(first.uploads) > 0:
		case !first.attempt.hasUnconfirmedChunks || first.attempt.isConfirmed:
			return queue.finishFirst(nil)
		case first.attempt.hasFailedUpload:
			return startAction(AwaitRecovery, Recovering)
		case first.attempt.isStoredBeforeRecovery:
			return startAction(ConfirmIrrevocably, Durable)
		default:
			return startAction(Confirm, Confirming)
		}
	case Recovered:
		return startAction(Confirm, Confirming)
	case Durable:
		return queue.finishFirst(nil)
	case RolledBack, Rejected, Failed:
		if first.state == Rejected && first.attempt.isFenced {
			return startAction(RecallPins, RecallingPins)
		}
		return queue.handleVoidFirst()
	default:
	}
	return Action[T]{}
}

// handleVoidFirst repeats or fails the first commit, and with it the submissions that are chained to it.
func (queue *Queue[T]) handleVoidFirst() Action[T] {
	first := queue.items[0].getCommit()
	if first.state == Rejected && first.attempt.hasSweptChunks {
		first.state = RolledBack
	}
	isLoss := first.state != RolledBack && first.IsBuffered
	// A Write that is still in flight could otherwise apply after its own repetition.
	if slices.ContainsFunc(queue.items, func(item T) bool { return item.getCommit().state == Submitted }) {
		return Action[T]{}
	}
	for _, item := range queue.items[1:] {
		switch later := item.getCommit(); {
		case later.state == Failed:
		case isLoss && later.IsBuffered:
			later.fail(first.err)
		case later.attempt.sequence != 0:
			later.state = Retrying
		}
	}
	if first.state != RolledBack {
		return queue.finishFirst(first.err)
	}
	first.state = Retrying
	return Action[T]{}
}

func (queue *Queue[T]) finishFirst(err error) Action[T] {
	finished := queue.items[0]
	finished.getCommit().state = Finished
	queue.items = slices.Delete(queue.items, 0, 1)
	return Action[T]{Kind: Finish, Commit: finished, Err: err}
}
