// Package lostwrites stores in a file's inode that changes of it were lost. Its shard then
// refuses to rename or link the file, for every client, until it is truncated to 0.
//
// A loss often has a cause that also prevents the mark, such as the end of the session. The mark then
// stays pending and is retried. A client waits for it before any other change, rename or link of the file.
package lostwrites

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// retryInterval separates the attempts at a mark that no caller waits for.
const retryInterval = 100 * time.Millisecond

// maxAttemptCount bounds the attempts in flight.
const maxAttemptCount = 1024

// UnknownToken stands for the token of changes whose write lease is unknown. No truncation precedes it.
const UnknownToken uint64 = math.MaxUint64

// Marker holds the pending marks of one client.
type Marker struct {
	commitMark func(inode volume.InodeID, token uint64) error
	closed     chan struct{}
	// attemptSlots has an element for each running attempt.
	attemptSlots chan struct{}
	goroutines   sync.WaitGroup
	// pendingCount is the size of pending. It lets every write skip mu.
	pendingCount atomic.Int64

	mu           sync.Mutex
	isClosed     bool
	lastLossTime time.Time
	pending      map[volume.InodeID]*mark
}

type mark struct {
	// token is the highest of the write leases of the lost changes.
	token uint64
	// attempt is the running attempt, or else the next one.
	attempt *attempt
	// isRenewed is set by a loss that the running attempt may not cover.
	isRenewed   bool
	retrySignal chan struct{}
}

type attempt struct {
	done chan struct{}
	err  error
}

func newAttempt() *attempt { return &attempt{done: make(chan struct{})} }

// NewMarker returns a marker that calls commitMark, on goroutines of its own, until that succeeds.
func NewMarker(commitMark func(inode volume.InodeID, token uint64) error) *Marker {
	return &Marker{
		commitMark: commitMark, closed: make(chan struct{}), attemptSlots: make(chan struct{}, maxAttemptCount), pending: make(map[volume.InodeID]*mark),
	}
}

// Close abandons the pending marks, and waits for the running calls of commitMark.
func (marker *Marker) Close() {
	marker.mu.Lock()
	marker.isClosed = true
	marker.mu.Unlock()
	close(marker.closed)
	marker.goroutines.Wait()
}

// GetLastLossTime returns the time of the last Add, or the zero time.
func (marker *Marker) GetLastLossTime() time.Time {
	marker.mu.Lock()
	defer marker.mu.Unlock()
	return marker.lastLossTime
}

// Add starts to commit the mark of changes whose write lease had token. It does not block.
func (marker *Marker) Add(inode volume.InodeID, token uint64) {
	marker.mu.Lock()
	defer marker.mu.Unlock()
	marker.lastLossTime = time.Now()
	if existing := marker.pending[inode]; existing != nil {
		existing.token, existing.isRenewed = max(existing.token, token), true
	} else {
		added := &mark{token: token, attempt: newAttempt(), retrySignal: make(chan struct{}, 1)}
		marker.pending[inode] = added
		marker.pendingCount.Add(1)
		// After Close the mark stays pending, so that a gateway leaves it to its successor.
		if !marker.isClosed {
			marker.goroutines.Go(func() { marker.runAttempts(inode, added) })
		}
	}
}

func (marker *Marker) runAttempts(inode volume.InodeID, pending *mark) {
	for !marker.endAttempt(inode, pending, marker.runAttempt(inode, pending)) {
		select {
		case <-marker.closed:
			return
		case <-pending.retrySignal:
		case <-time.After(retryInterval):
		}
	}
}

func (marker *Marker) runAttempt(inode volume.InodeID, pending *mark) error {
	marker.attemptSlots <- struct{}{}
	defer func() { <-marker.attemptSlots }()
	marker.mu.Lock()
	token := pending.token
	pending.isRenewed = false
	marker.mu.Unlock()
	return marker.commitMark(inode, token)
}

// endAttempt reports whether the mark is complete.
func (marker *Marker) endAttempt(inode volume.InodeID, pending *mark, err error) bool {
	marker.mu.Lock()
	defer marker.mu.Unlock()
	if err == nil && pending.isRenewed {
		return false
	}
	pending.attempt.err = err
	close(pending.attempt.done)
	if err != nil {
		pending.attempt = newAttempt()
		return false
	}
	delete(marker.pending, inode)
	marker.pendingCount.Add(-1)
	return true
}

// IsPending reports whether inode has a mark that is not durable yet.
func (marker *Marker) IsPending(inode volume.InodeID) bool {
	if marker.pendingCount.Load() == 0 {
		return false
	}
	marker.mu.Lock()
	defer marker.mu.Unlock()
	return marker.pending[inode] != nil
}

// Commit returns nil once inode has no pending mark. It waits for one attempt, and returns its failure.
func (marker *Marker) Commit(ctx context.Context, inode volume.InodeID) error {
	if marker.pendingCount.Load() == 0 {
		return nil
	}
	marker.mu.Lock()
	pending := marker.pending[inode]
	if pending == nil {
		marker.mu.Unlock()
		return nil
	}
	awaited := pending.attempt
	marker.mu.Unlock()
	wait.Notify(pending.retrySignal)
	select {
	case <-awaited.done:
		return awaited.err
	case <-marker.closed:
		return errors.New("the client was closed before a loss of writes was recorded")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CommitAll is Commit for all inodes. It returns the first failure.
func (marker *Marker) CommitAll(ctx context.Context) error {
	marker.mu.Lock()
	inodes := slices.Collect(maps.Keys(marker.pending))
	marker.mu.Unlock()
	for _, inode := range inodes {
		if err := marker.Commit(ctx, inode); err != nil {
			return err
		}
	}
	return nil
}
