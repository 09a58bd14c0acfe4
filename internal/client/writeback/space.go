package writeback

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// While the volume is full, a buffered write would be accepted and then lost. So each write waits
// for its own commit instead, and returns the true outcome: it fails only if it does not fit.

// writeThroughTime is the least time for which writes wait for their commit after one has met ENOSPC.
const writeThroughTime = 10 * time.Second

// spaceHistory remembers failures for lack of space. The chunk stores' reports lag, and do not cover metadata.
type spaceHistory struct {
	// lastFailureTime is nil unless writes must wait for their commit.
	lastFailureTime atomic.Pointer[time.Time]
}

func isNoSpace(err error) bool {
	return errors.Is(err, chunkclient.ErrNoSpace) || errors.Is(err, syscall.ENOSPC)
}

// recordOutcome learns from the outcome of a commit.
func (history *spaceHistory) recordOutcome(err error) {
	if isNoSpace(err) {
		history.lastFailureTime.Store(new(time.Now()))
	} else if last := history.lastFailureTime.Load(); err == nil && last != nil && time.Since(*last) >= writeThroughTime {
		history.lastFailureTime.CompareAndSwap(last, nil)
	}
}

// IsSpaceShort reports whether each write waits for its commit, because the volume may be full.
func (table *Table) IsSpaceShort() bool {
	return table.space.lastFailureTime.Load() != nil || table.config.Chunks.IsNearlyFull()
}

// Each attempt of a change that waits for space recalls the readers of its file.
const minSpaceRetryDelay, maxSpaceRetryDelay = 50 * time.Millisecond, time.Second

// spaceWait paces the attempts of one change.
type spaceWait struct {
	// startTime is zero until an attempt has found no space.
	startTime time.Time
	backoff   wait.Backoff
}

// isRetryable reports whether the change, whose attempt has ended with err, should wait for space.
func (space *spaceWait) isRetryable(err error) bool {
	if !errors.Is(err, chunkclient.ErrSpaceAwaited) {
		return false
	}
	if space.startTime.IsZero() {
		space.startTime, space.backoff = time.Now(), wait.Backoff{Min: minSpaceRetryDelay, Max: maxSpaceRetryDelay}
	}
	return time.Since(space.startTime) < chunkclient.MaxSpaceWait
}

func (space *spaceWait) sleep(ctx context.Context) error {
	return wait.Sleep(ctx, space.backoff.Next())
}

// abandonChunksLocked gives the stored chunks of failed, a commit, to collection. Otherwise they would keep their space until the sweep.
// The shard ignores any that a Write has referenced, and the sweep finds those that this misses.
func (file *File) abandonChunksLocked(failed *commit) {
	if len(failed.packs) <= failed.refusedPackCount || failed.session.Err() != nil || !failed.session.GetClusterVersion().HasAbandonedChunks() {
		return
	}
	write := &metapb.Write{Inode: uint64(file.id)}
	for _, pack := range failed.packs[:min(len(failed.packs), volume.MaxAbandonedChunkCount)] {
		write.AbandonedChunks = append(write.AbandonedChunks, pack.Chunk)
	}
	// The request retains a part of the budget, as a confirmation does, so that Close waits for it.
	borrowedSize := min(failed.reservedSize, file.table.commitOverhead)
	if file.submitRequest(failed, newWriteOperation(write), func(error) { file.table.budget.release(borrowedSize) }) == nil {
		failed.reservedSize -= borrowedSize
	}
}
