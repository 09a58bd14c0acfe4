package driver

import (
	"time"

	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	// Writes are flushed after flushInterval or at the size of cacheShare.getFlushSize. The log holds them until then.
	flushInterval              = time.Second
	minFlushSize, maxFlushSize = 2 << 20, 8 << 20
	// finishStepCount is the number of flushed records that one batch or tick releases. All at once would stop a busy shard for milliseconds.
	finishStepCount = 256
	// maxDirtySize is the bytes at which apply waits for the flush in progress.
	maxDirtySize = 2 * maxFlushSize
)

// flushState moves applied writes from the replica's cache to the store, without holding the mutex.
type flushState struct {
	// checkpoint is that of the last batch, or nil if its flush has started.
	checkpoint raftgroup.Checkpoint
	startTime  time.Time
	// done is closed when the last flush has reached the store.
	done chan struct{}
}

func newFlushState() flushState {
	done := make(chan struct{})
	close(done)
	return flushState{done: done}
}

// Flush implements raftgroup.Flusher.
func (driver *Driver) Flush() {
	driver.mu.Lock()
	previous := driver.flush.done
	driver.mu.Unlock()
	<-driver.flushAfter(previous)
}

// flushAfter waits for the flush that closes previous, and makes sure that the next has started if there are writes for it.
func (driver *Driver) flushAfter(previous chan struct{}) (done chan struct{}) {
	<-previous
	driver.applyMu.Lock()
	defer driver.applyMu.Unlock()
	driver.mu.Lock()
	defer driver.mu.Unlock()
	if driver.flush.done == previous {
		driver.startFlushLocked(time.Now())
	}
	return driver.flush.done
}

func (driver *Driver) flushIfDueLocked(now time.Time) {
	if driver.store == nil {
		return
	}
	select {
	case <-driver.flush.done:
		driver.store.FinishFlushStep(finishStepCount)
		if driver.store.GetDirtySize() >= driver.cacheShare.getFlushSize() || now.Sub(driver.flush.startTime) >= flushInterval {
			driver.startFlushLocked(now)
		}
	default:
	}
}

// startFlushLocked requires that the previous flush is done.
func (driver *Driver) startFlushLocked(now time.Time) {
	checkpoint := driver.flush.checkpoint
	if checkpoint == nil {
		return
	}
	writes, done := driver.store.StartFlush(), make(chan struct{})
	driver.flush = flushState{startTime: now, done: done}
	go func() {
		checkpoint(writes.WriteTo)
		writes.LoadFilter()
		close(done)
	}()
}
