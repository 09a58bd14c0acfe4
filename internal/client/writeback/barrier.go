package writeback

import (
	"context"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/client/commitqueue"
)

// CommitBefore waits, in all files, for the commits whose first change was made no later than cutoff.
// It seals no other commit, and fails only if ctx ends.
func (table *Table) CommitBefore(ctx context.Context, cutoff time.Time) error {
	for _, started := range startAll(table.listDirtyFiles(), func(file *File) *commit { return file.startSyncBefore(cutoff) }) {
		if err := started.waitForEnd(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startSyncBefore returns the last commit that began no later than cutoff, sealed, or nil.
func (file *File) startSyncBefore(cutoff time.Time) *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, candidate := range slices.Backward(file.queue.Commits()) {
		if candidate.startTime.After(cutoff) {
			continue
		}
		file.queue.Await()
		if candidate.State() == commitqueue.Unsealed {
			file.sealLocked()
		}
		file.advanceLocked()
		return candidate
	}
	return nil
}
