package maintenance

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	openOrphanInterval = time.Second
	// openOrphanLifetime counts from the start of a collection round. It ends the last result while a dead mount holds up the next.
	openOrphanLifetime = volume.SessionTerm
)

// OpenOrphans knows which unlinked inodes were open a moment ago, among those that it is being asked about.
// It decides only how long uploads wait for space. The zero value knows of none.
type OpenOrphans struct {
	mu sync.Mutex
	// requested holds the arguments of IsOpen since the last round began.
	requested map[volume.InodeID]struct{}
	// isOpen is the result of the round that began at roundTime.
	isOpen    map[volume.InodeID]bool
	roundTime time.Time
}

// IsOpen reports whether a recent round has found inode open, and makes it a candidate of the next.
func (orphans *OpenOrphans) IsOpen(inode volume.InodeID) bool {
	orphans.mu.Lock()
	defer orphans.mu.Unlock()
	if orphans.requested == nil {
		orphans.requested = map[volume.InodeID]struct{}{}
	}
	if len(orphans.requested) < orphanSampleCount*volume.MaxShardCount {
		orphans.requested[inode] = struct{}{}
	}
	return orphans.isOpen[inode] && time.Since(orphans.roundTime) < openOrphanLifetime
}

// Run calls collect while IsOpen is being called, until ctx ends.
func (orphans *OpenOrphans) Run(ctx context.Context, collect func(context.Context, []volume.InodeID) (map[volume.InodeID]bool, error)) {
	for wait.Sleep(ctx, openOrphanInterval) == nil {
		orphans.mu.Lock()
		candidates, roundTime := slices.Collect(maps.Keys(orphans.requested)), time.Now()
		orphans.requested = nil
		orphans.mu.Unlock()
		if len(candidates) == 0 {
			continue
		}
		if isOpen, err := collect(ctx, candidates); err == nil {
			orphans.mu.Lock()
			orphans.isOpen, orphans.roundTime = isOpen, roundTime
			orphans.mu.Unlock()
		}
	}
}
