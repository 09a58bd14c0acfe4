package chunkserver

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/chunk"
)

// budgetSizes is in bytes, by size class.
var budgetSizes = [chunk.SizeClassCount]int{32 << 20, 64 << 20, 128 << 20}

const (
	// The transfers that wait for a share may have this many times its size. Each holds up its stream, and so its sender.
	queueFactor = 16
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
	for class, size := range budgetSizes {
		budget[class] = &budgetShare{Weighted: semaphore.NewWeighted(int64(size)), size: int64(size)}
	}
	return budget
}

func getBudgetWeight(size int) int64 { return int64(chunk.GetMemoryWeight(size)) }

// acquire is Acquire for one chunk.
func (budget byteBudget) acquire(ctx context.Context, size int) error {
	return budget.Acquire(ctx, chunk.GetSizeClass(size), size)
}

// Acquire waits in order of arrival, and fails with ErrUnavailable under overload.
func (budget byteBudget) Acquire(ctx context.Context, class chunk.SizeClass, size int) error {
	share := budget[class]
	if share.TryAcquire(getBudgetWeight(size)) {
		return nil
	}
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

func (budget byteBudget) release(size int) { budget.Release(chunk.GetSizeClass(size), size) }

func (budget byteBudget) Release(class chunk.SizeClass, size int) {
	budget[class].Release(getBudgetWeight(size))
}

func (budget byteBudget) HasWaiters(class chunk.SizeClass) bool {
	return budget[class].waitingBytes.Load() > 0
}
