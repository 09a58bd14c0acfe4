package maintenance

import (
	"slices"
	"sync"
	"time"
)

// pendingBatch covers the log indexes [start, end) of a queue.
type pendingBatch struct {
	start, end uint64
	itemCount  int
	startTime  time.Time
}

// pendingBatches holds the concurrent batches of a worker, so that no pass lists their items again. Their ranges are disjoint.
type pendingBatches struct {
	mu      sync.Mutex
	batches []*pendingBatch // Oldest first.
}

func (pending *pendingBatches) addBatch(start, end uint64, itemCount int) *pendingBatch {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	batch := &pendingBatch{start: start, end: end, itemCount: itemCount, startTime: time.Now()}
	pending.batches = append(pending.batches, batch)
	return batch
}

func (pending *pendingBatches) removeBatch(batch *pendingBatch) {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	pending.batches = slices.DeleteFunc(pending.batches, func(other *pendingBatch) bool { return other == batch })
}

func (pending *pendingBatches) countItems() (itemCount int) {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	for _, batch := range pending.batches {
		itemCount += batch.itemCount
	}
	return itemCount
}

// isNextBatchDue spaces batches by one second for each pending one, so that their number grows with the square root of their duration.
func (pending *pendingBatches) isNextBatchDue(now time.Time) bool {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	count := len(pending.batches)
	return count == 0 || now.Sub(pending.batches[count-1].startTime) >= time.Duration(count)*time.Second
}

// findRangeEnd returns the end of the batch that covers start. Without one, it returns the start of the next batch, or at most end.
func (pending *pendingBatches) findRangeEnd(start, end uint64) (_ uint64, isPending bool) {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	for _, batch := range pending.batches {
		if batch.start > start {
			end = min(end, batch.start)
		} else if batch.end > start {
			return batch.end, true
		}
	}
	return end, false
}
