package shard

import (
	"slices"
	"sync/atomic"
	"time"
)

// maxBacklogSize is the backlog, in bytes, from which a client's large reads wait. It is far below the limit of the stream's queue.
const maxBacklogSize = 8 << 20

// Backlog measures the responses that all shards have built for one stream, and that it has not sent yet.
type Backlog struct {
	// GetQueuedSize returns the bytes in the stream's send queue. It must not block.
	GetQueuedSize func() int
	// These count the responses that await their release. A listing waits even for its own client's
	// recalls, which may wait for reads of content, so held listings must not delay those.
	heldListingSize, heldContentSize atomic.Int64
}

// IsQueueFull reports whether the send queue alone makes large reads wait.
func (backlog *Backlog) IsQueueFull() bool { return backlog.GetQueuedSize() >= maxBacklogSize }

// getHeldSize returns the counter for the response of current, or nil unless it is a read whose response can be large.
func (current *call) getHeldSize() *atomic.Int64 {
	switch {
	case current.GetReadDirectory() != nil:
		return &current.attachment.connection.GetBacklog().heldListingSize
	case current.GetGetExtents() != nil || current.GetGetXattrs() != nil:
		return &current.attachment.connection.GetBacklog().heldContentSize
	}
	return nil
}

func (current *call) getBacklogSize() int {
	return current.attachment.connection.GetBacklog().GetQueuedSize() + int(current.getHeldSize().Load())
}

// throttledQueue holds the waiting reads of one client that count toward one counter of its Backlog, in order. It is not empty.
type throttledQueue struct{ reads []*read }

// attemptRead executes current, or queues it behind its client's earlier reads until the stream has room for its response.
func (replica *Replica) attemptRead(current *read, now time.Time) {
	heldSize, queues := current.getHeldSize(), replica.parked.throttledQueues
	if heldSize == nil {
		replica.executeRead(current, now)
		return
	}
	index := slices.IndexFunc(queues, func(queue *throttledQueue) bool {
		return queue.reads[0].attachment == current.attachment && queue.reads[0].getHeldSize() == heldSize
	})
	switch {
	case index >= 0:
		queues[index].reads = append(queues[index].reads, current)
	case current.getBacklogSize() >= maxBacklogSize:
		replica.parked.throttledQueues = append(replica.parked.throttledQueues, &throttledQueue{reads: []*read{current}})
	default:
		replica.executeRead(current, now)
	}
}

// resumeThrottledReads runs once per tick. The first read of each queue has a higher limit, so that other shards cannot starve this one.
func (replica *Replica) resumeThrottledReads(now time.Time) {
	queues := replica.parked.throttledQueues
	replica.parked.throttledQueues = nil
	for _, queue := range queues {
		if queue.reads[0].attachment.isAbandoned() {
			continue
		}
		for limit := 2 * maxBacklogSize; len(queue.reads) > 0 && queue.reads[0].getBacklogSize() < limit; limit = maxBacklogSize {
			replica.executeRead(queue.reads[0], now)
			queue.reads = queue.reads[1:]
		}
		if len(queue.reads) > 0 {
			replica.parked.throttledQueues = append(replica.parked.throttledQueues, queue)
		}
	}
}
