package chunkserver

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/chunk"
)

const (
	smallBudgetSize  = 64 << 20
	mediumBudgetSize = 128 << 20
	bulkBudgetSize   = 256 << 20
	// minBudgetWeight stands for the goroutines and streams of a tiny transfer.
	minBudgetWeight = 8 << 10
	// The transfers that wait for a share may have this many times its size. Their data is in gRPC's buffers, unless they await admission.
	queueFactor = 8
	// admissionTimeout leaves an admitted transfer most of its deadline, so that overload wastes no work.
	admissionTimeout = chunk.TransferTimeout / 3
)

// byteBudget bounds the memory of transfers. It is indexed by size class.
type byteBudget [chunk.SizeClassCount]*budgetShare

type budgetShare struct {
	*semaphore.Weighted
	size         int64
	waitingBytes atomic.Int64
}

func newByteBudget() (budget byteBudget) {
	for class, size := range [...]int64{smallBudgetSize, mediumBudgetSize, bulkBudgetSize} {
		budget[class] = &budgetShare{Weighted: semaphore.NewWeighted(size), size: size}
	}
	return budget
}

func (budget byteBudget) getShare(size int) *budgetShare { return budget[chunk.GetSizeClass(size)] }

func getBudgetWeight(size int) int64 { return int64(max(size, minBudgetWeight)) }

// acquire waits in order of arrival, and fails with ErrUnavailable under overload.
func (budget byteBudget) acquire(ctx context.Context, size int) error {
	if budget.tryAcquire(size) {
		return nil
	}
	share := budget.getShare(size)
	defer share.waitingBytes.Add(-getBudgetWeight(size))
	if limit := queueFactor * share.size; share.waitingBytes.Add(getBudgetWeight(size)) > limit {
		return fmt.Errorf("%w: transfers of more than %d bytes are waiting for memory", chunk.ErrUnavailable, limit)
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
