package chunkserver

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/chunk"
)

const (
	smallBudgetSize = 64 << 20
	bulkBudgetSize  = 256 << 20
	// minBudgetWeight stands for the goroutines and streams of a tiny transfer.
	minBudgetWeight = 8 << 10
)

// byteBudget bounds the memory of transfers. Small ones have their own share, so they never wait for bulk data.
type byteBudget struct{ small, bulk *semaphore.Weighted }

func newByteBudget() byteBudget {
	return byteBudget{small: semaphore.NewWeighted(smallBudgetSize), bulk: semaphore.NewWeighted(bulkBudgetSize)}
}

func (budget byteBudget) getShare(size int) *semaphore.Weighted {
	if size <= chunk.MaxSmallSize {
		return budget.small
	}
	return budget.bulk
}

func getBudgetWeight(size int) int64 { return int64(max(size, minBudgetWeight)) }

func (budget byteBudget) acquire(ctx context.Context, size int) error {
	return budget.getShare(size).Acquire(ctx, getBudgetWeight(size))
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
