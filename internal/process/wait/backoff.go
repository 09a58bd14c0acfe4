package wait

import "time"

// Backoff yields retry delays that start at Min and double up to Max. Callers add their own jitter.
type Backoff struct {
	Min, Max time.Duration
	// previous is 0 before the first delay.
	previous time.Duration
}

// Next returns the next delay.
func (backoff *Backoff) Next() time.Duration {
	backoff.previous = min(max(2*backoff.previous, backoff.Min), backoff.Max)
	return backoff.previous
}

// Reset makes Min the next delay.
func (backoff *Backoff) Reset() { backoff.previous = 0 }
