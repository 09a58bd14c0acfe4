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
	return table.commitMatching(ctx, func(candidate *commit) bool { return !candidate.startTime.After(cutoff) })
}

// CommitBuffered is CommitBefore for the changes whose calls have returned. A holder of a recalled lease may wait for it:
// each of those commits has its lease or right already, while the commit of a call in progress may still need a right or a key.
func (table *Table) CommitBuffered(ctx context.Context, cutoff time.Time) error {
	return table.commitMatching(ctx, func(candidate *commit) bool { return candidate.IsBuffered && !candidate.startTime.After(cutoff) })
}

func (table *Table) commitMatching(ctx context.Context, isMatch func(*commit) bool) error {
	for _, started := range startAll(table.listDirtyFiles(), func(file *File) *commit { return file.startSyncOfLast(isMatch) }) {
		if err := started.waitForEnd(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startSyncOfLast returns the last commit that satisfies isMatch, sealed, or nil.
func (file *File) startSyncOfLast(isMatch func(*commit) bool) *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, candidate := range slices.Backward(file.queue.Commits()) {
		if !isMatch(candidate) {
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
