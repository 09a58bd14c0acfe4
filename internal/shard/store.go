package shard

import (
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	// cacheSize is the bytes of recently used records that a replica keeps above the node's block cache.
	cacheSize = 2 << 20
	// Writes are flushed after flushInterval or at flushSize bytes. The log holds them until then.
	flushInterval = time.Second
	flushSize     = 2 << 20
	// maxDirtySize is the bytes at which apply waits for the flush in progress.
	maxDirtySize = 8 * flushSize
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
func (replica *Replica) Flush() {
	replica.mu.Lock()
	replica.startFlush()
	done := replica.flush.done
	replica.mu.Unlock()
	<-done
}

func (replica *Replica) flushIfDue(now time.Time) {
	dirtySize := replica.store.GetDirtySize()
	select {
	case <-replica.flush.done:
		replica.store.FinishFlush()
		if dirtySize >= flushSize || now.Sub(replica.flush.startTime) >= flushInterval {
			replica.startFlush()
		}
	default:
		if dirtySize >= maxDirtySize {
			replica.startFlush()
		}
	}
}

// startFlush waits for the previous flush, which needs no lock of the replica, and starts the next.
func (replica *Replica) startFlush() {
	checkpoint := replica.flush.checkpoint
	if checkpoint == nil {
		return
	}
	<-replica.flush.done
	writes, done := replica.store.StartFlush(), make(chan struct{})
	replica.flush = flushState{startTime: time.Now(), done: done}
	go func() {
		checkpoint(writes.WriteTo)
		close(done)
	}()
}

func (replica *Replica) refreshResidentRanges() {
	replica.store.ReleaseUnusedRanges()
	for _, prefix := range shardstate.GetResidentPrefixes() {
		replica.store.Retain(prefix)
	}
}
