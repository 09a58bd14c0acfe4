package txn

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/volume"
)

// unresolvedTable tracks the committed transactions whose resolutions have not applied yet.
type unresolvedTable struct {
	mu sync.Mutex
	// byDirectory has one channel for each such transaction that changes the directory's entries.
	byDirectory map[volume.InodeID]map[chan struct{}]struct{}
}

// add registers one transaction on directories, until finish is called.
func (table *unresolvedTable) add(directories []volume.InodeID) (finish func()) {
	done := make(chan struct{})
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, directory := range directories {
		if table.byDirectory[directory] == nil {
			table.byDirectory[directory] = map[chan struct{}]struct{}{}
		}
		table.byDirectory[directory][done] = struct{}{}
	}
	return func() {
		table.mu.Lock()
		defer table.mu.Unlock()
		for _, directory := range directories {
			if delete(table.byDirectory[directory], done); len(table.byDirectory[directory]) == 0 {
				delete(table.byDirectory, directory)
			}
		}
		close(done)
	}
}

func (table *unresolvedTable) list(directory volume.InodeID) []chan struct{} {
	table.mu.Lock()
	defer table.mu.Unlock()
	if len(table.byDirectory[directory]) == 0 {
		return nil
	}
	return slices.Collect(maps.Keys(table.byDirectory[directory]))
}

// HasUnresolved reports whether WaitForResolutions would wait.
func (c *Coordinator) HasUnresolved(directory volume.InodeID) bool {
	return len(c.unresolved.list(directory)) > 0
}

// WaitForResolutions waits until the times and link count of directory reflect the
// operations that have returned. Reads of names and listings wait for intents by
// themselves, but those of a busy directory's attributes do not. It returns at once
// unless an operation across shards has just changed directory.
func (c *Coordinator) WaitForResolutions(ctx context.Context, directory volume.InodeID) error {
	for _, done := range c.unresolved.list(directory) {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
