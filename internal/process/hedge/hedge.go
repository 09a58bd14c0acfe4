// Package hedge repeats an idempotent call on one target after another, without cancelling a slow attempt.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

var errNoAnswer = errors.New("no node answered")

// Policy holds the parameters of Call.
type Policy struct {
	// Cursor selects the target of an attempt. It advances when one fails or is slow, and returns to one that succeeds.
	Cursor *atomic.Uint64
	// Delay is how long an attempt runs alone, and AttemptTimeout how long it runs at most.
	Delay, AttemptTimeout time.Duration
	// GetRetryDelay returns the time between the failure of the attempt with this number, from 1, and the next attempt.
	GetRetryDelay func(attemptNumber int) time.Duration
	// IsFinal, if set, reports whether the error of an attempt ends the call.
	IsFinal func(error) bool
}

type attempt[Response any] struct {
	number   int
	cursor   uint64
	response Response
	err      error
}

// Call retries send until it succeeds, fails with a final error, or ctx ends. A slow attempt continues
// concurrently with the next one: if all targets are slow, cancelling it would let no attempt finish.
func Call[Response any](ctx context.Context, policy Policy, send func(ctx context.Context, cursor uint64) (Response, error)) (Response, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan attempt[Response])
	var latest attempt[Response]
	startAttempt := func() {
		latest = attempt[Response]{number: latest.number + 1, cursor: policy.Cursor.Load()}
		started := latest
		attempts.Go(func() {
			attemptContext, cancel := context.WithTimeout(ctx, policy.AttemptTimeout)
			defer cancel()
			started.response, started.err = send(attemptContext, started.cursor)
			select {
			case finished <- started:
			case <-ctx.Done():
			}
		})
	}

	startAttempt()
	nextAttempt := time.NewTimer(policy.Delay)
	defer nextAttempt.Stop()
	for lastError := errNoAnswer; ; {
		select {
		case <-ctx.Done():
			return latest.response, fmt.Errorf("%w after %d attempts; last error: %w", context.Cause(ctx), latest.number, lastError)
		case <-nextAttempt.C:
			policy.Cursor.CompareAndSwap(latest.cursor, latest.cursor+1)
			startAttempt()
			nextAttempt.Reset(policy.Delay)
		case result := <-finished:
			if result.err == nil {
				policy.Cursor.CompareAndSwap(latest.cursor, result.cursor)
				return result.response, nil
			}
			if policy.IsFinal != nil && policy.IsFinal(result.err) {
				return result.response, result.err
			}
			if ctx.Err() == nil {
				lastError = result.err
			}
			if result.number == latest.number {
				nextAttempt.Reset(policy.GetRetryDelay(result.number))
			}
		}
	}
}
