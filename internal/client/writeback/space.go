package writeback

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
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
