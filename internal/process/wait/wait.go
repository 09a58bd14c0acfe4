// Package wait holds the ways in which goroutines pause and wake each other.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns the cause if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Notify wakes the receiver of signal without blocking. A signal that is already pending absorbs it.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// UntilClosed reports whether done was closed within timeout.
func UntilClosed(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
