package writeback

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// reserveDivisor is the fraction of the buffer that only small files use.
	reserveDivisor = 16
	// maxSmallFileSize is the most that a file may have buffered after it has used the reserve, in bytes.
	maxSmallFileSize = 512 << 10
)

// budget counts buffered bytes. Writers wait for them in order of arrival.
//
// A stream keeps the shared part full, and frees it only a chunk and a round trip at a time. So small files
// borrow from a reserve instead of waiting. Every release repays the reserve first, whoever borrowed from it.
type budget struct {
	shared                  *semaphore.Weighted
	sharedSize, reserveSize int64

	mu           sync.Mutex
	borrowedSize int64
}

func newBudget(size int64) *budget {
	reserveSize := size / reserveDivisor
	return &budget{shared: semaphore.NewWeighted(size - reserveSize), sharedSize: size - reserveSize, reserveSize: reserveSize}
}

// tryAcquire takes size bytes without waiting. getFileSize returns what the caller's file has buffered, and is rarely called.
func (budget *budget) tryAcquire(size int64, getFileSize func() int64) bool {
	if budget.shared.TryAcquire(size) {
		return true
	}
	if getFileSize()+size > maxSmallFileSize {
		return false
	}
	budget.mu.Lock()
	defer budget.mu.Unlock()
	// The shared part may have been released meanwhile, and waitUntilEmpty watches only that.
	if budget.shared.TryAcquire(size) {
		return true
	}
	if budget.borrowedSize+size > budget.reserveSize {
		return false
	}
	budget.borrowedSize += size
	return true
}

func (budget *budget) acquire(ctx context.Context, size int64) error {
	return budget.shared.Acquire(ctx, size)
}

func (budget *budget) release(size int64) {
	budget.mu.Lock()
	defer budget.mu.Unlock()
	repaidSize := min(size, budget.borrowedSize)
	budget.borrowedSize -= repaidSize
	budget.shared.Release(size - repaidSize)
}

// waitUntilEmpty returns once all bytes are released, or ctx has ended. The shared part empties only after the reserve.
func (budget *budget) waitUntilEmpty(ctx context.Context) {
	if budget.acquire(ctx, budget.sharedSize) == nil {
		budget.release(budget.sharedSize)
	}
}
