package chunkserver

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/chunk"
)

const (
	smallBudgetSize = 64 << 20
	bulkBudgetSize  = 256 << 20
	// minBudgetWeight stands for the goroutines and streams of a tiny transfer.
	minBudgetWeight = 8 << 10
	maxWaiterCount  = 4096
	// admissionTimeout leaves an admitted transfer most of its deadline, so that overload wastes no work.
	admissionTimeout = chunk.TransferTimeout / 3
)

// byteBudget bounds the memory of transfers. Small ones have their own share, so they never wait for bulk data.
type byteBudget struct{ small, bulk *budgetShare }

type budgetShare struct {
	*semaphore.Weighted
	waiterCount atomic.Int32
}

func newByteBudget() byteBudget {
	return byteBudget{
		small: &budgetShare{Weighted: semaphore.NewWeighted(smallBudgetSize)},
		bulk:  &budgetShare{Weighted: semaphore.NewWeighted(bulkBudgetSize)},
	}
}

func (budget byteBudget) getShare(size int) *budgetShare {
	if size <= chunk.MaxSmallSize {
		return budget.small
	}
	return budget.bulk
}

func getBudgetWeight(size int) int64 { return int64(max(size, minBudgetWeight)) }

// acquire waits in order of arrival, and fails with ErrUnavailable under overload.
func (budget byteBudget) acquire(ctx context.Context, size int) error {
	if budget.tryAcquire(size) {
		return nil
	}
	share := budget.getShare(size)
	defer share.waiterCount.Add(-1)
	if share.waiterCount.Add(1) > maxWaiterCount {
		return fmt.Errorf("%w: %d transfers are waiting for memory", chunk.ErrUnavailable, maxWaiterCount)
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if err := share.Acquire(ctx, getBudgetWeight(size)); err != nil {
		return fmt.Errorf("%w: no memory for %d bytes within %v: %w", chunk.ErrUnavailable, size, admissionTimeout, err)
	}
	return nil
}

func (budget byteBudget) tryAcquire(size int) bool {
	return budget.getShare(size).TryAcquire(getBudgetWeight(size))
}

func (budget byteBudget) release(size int) { budget.getShare(size).Release(getBudgetWeight(size)) }

func (budget byteBudget) hasRoom(size int) bool {
	hasRoom := budget.tryAcquire(size)
	if hasRoom {
		budget.release(size)
	}
	return hasRoom
}
