package driver

import (
	"time"

	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// applyTimeSliceDuration is the time after which a batch of entries lets timers, confirmations and requests have the mutex.
const applyTimeSliceDuration = 5 * timeSliceDuration

// Apply implements raftgroup.StateMachine. It blocks while the store is too slow for the log.
func (driver *Driver) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	committed := shard.DecodeCommitted(entries, driver.inbox.takeUnapplied(entries[len(entries)-1].Index))
	committed.PredictKeys(driver.id)
	if driver.preloads.isStoreSlow() {
		driver.preloadEntries(committed)
	}
	if awaitedFlush := driver.applyBatch(committed, batch); awaitedFlush != nil {
		driver.flushAfter(awaitedFlush)
	}
}

// applyBatch returns the flush in progress if the cache has reached maxDirtySize.
func (driver *Driver) applyBatch(remaining shard.Committed, batch raftgroup.Batch) (awaitedFlush chan struct{}) {
	driver.applyMu.Lock()
	defer driver.applyMu.Unlock()
	driver.mu.Lock()
	defer driver.mu.Unlock()
	if driver.store == nil {
		return nil // Restore refused the state, and the node is stopping.
	}
	isComplete := false
	driver.flush.checkpoint = nil
	defer func() {
		if !isComplete {
			// A panic has left part of an entry in the cache.
			driver.dropStateLocked()
		}
	}()
	for remaining = driver.applyTimeSliceLocked(remaining); remaining.Len() > 0; remaining = driver.applyTimeSliceLocked(remaining) {
		// A sync.Mutex is handed to a goroutine that has waited for a millisecond.
		driver.mu.Unlock()
		driver.mu.Lock()
	}
	driver.flush.checkpoint, isComplete = batch.Defer(), true
	if driver.flushIfDueLocked(time.Now()); driver.store.GetDirtySize() >= maxDirtySize {
		return driver.flush.done
	}
	return nil
}

// applyTimeSliceLocked returns the entries for which there was no time.
func (driver *Driver) applyTimeSliceLocked(remaining shard.Committed) shard.Committed {
	start := time.Now()
	now := start
	for ; remaining.Len() > 0 && now.Sub(start) < applyTimeSliceDuration; now = time.Now() {
		var first shard.Committed
		first, remaining = remaining.SplitFirst()
		driver.replica.Apply(first, now)
	}
	driver.mu.countApplyLocked(now.Sub(start))
	driver.advanceLocked(now)
	return remaining
}
