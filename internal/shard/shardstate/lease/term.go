package lease

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// term is how long the leases of one Holder last. Renew may run on any goroutine, so that a heartbeat never waits for a busy replica.
type term struct {
	// mu makes the end of an epoch atomic with the check that no renewal has extended it.
	mu sync.Mutex
	// epoch changes whenever the subleases are dropped without the client's acknowledgement. The table reads it without mu.
	epoch uint64
	// expiry is no earlier than the end of any lease that the client was given.
	expiry time.Time
	// recallTime is the start of the oldest outstanding recall, or zero.
	recallTime time.Time
}

// GetEpoch returns the epoch of the holder's current subleases. It is safe for concurrent use.
func (current *term) GetEpoch() uint64 {
	current.mu.Lock()
	defer current.mu.Unlock()
	return current.epoch
}

// Renew extends the leases of the current epoch to at most limit, and returns when they end. It is safe for concurrent use.
// The term of a client with an outstanding acknowledgement counts from that recall.
func (current *term) Renew(limit, now time.Time) (end time.Time, epoch uint64) {
	current.mu.Lock()
	defer current.mu.Unlock()
	start := now
	if !current.recallTime.IsZero() && current.recallTime.Before(start) {
		start = current.recallTime
	}
	if end = start.Add(ClientTerm); limit.Before(end) {
		end = limit
	}
	if end.After(current.expiry) {
		current.expiry = end
	}
	return end, current.epoch
}

func (current *term) setRecallTime(recallTime time.Time) {
	current.mu.Lock()
	defer current.mu.Unlock()
	current.recallTime = recallTime
}

// isExpired is only a hint while renewals can arrive. See startEpochIfExpired.
func (current *term) isExpired(now time.Time) bool {
	current.mu.Lock()
	defer current.mu.Unlock()
	return current.isExpiredLocked(now)
}

func (current *term) isExpiredLocked(now time.Time) bool {
	return now.After(current.expiry.Add(volume.LeaseMargin))
}

// startEpochIfExpired reports whether the leases have run out. If so, no renewal can revive them.
func (current *term) startEpochIfExpired(client Client, now time.Time) bool {
	current.mu.Lock()
	defer current.mu.Unlock()
	if !current.isExpiredLocked(now) {
		return false
	}
	current.epoch, current.recallTime = client.NextID(), time.Time{}
	return true
}

// startEpoch requires that the client can use none of its leases.
func (current *term) startEpoch(client Client) {
	current.mu.Lock()
	defer current.mu.Unlock()
	current.epoch, current.expiry, current.recallTime = client.NextID(), time.Time{}, time.Time{}
}
