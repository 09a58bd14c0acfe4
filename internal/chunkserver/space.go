package chunkserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/volume"
)

// garbageMemory covers the time from a deletion until every node has heard of the space that it freed.
const garbageMemory = 3 * pullInterval

// hasLocalGarbage calls Config.HasPendingGarbage, unless its last result is younger than maxAge.
func (replica *replica) hasLocalGarbage(maxAge time.Duration) bool {
	state := &replica.state
	state.Lock()
	hasGarbage, isFresh := state.hasLocalGarbage, time.Since(state.localGarbageTime) < maxAge
	state.Unlock()
	if isFresh {
		return hasGarbage
	}
	hasGarbage = replica.config.HasPendingGarbage()
	state.Lock()
	defer state.Unlock()
	state.hasLocalGarbage, state.localGarbageTime = hasGarbage, time.Now()
	if hasGarbage {
		state.lastGarbageTime = time.Now()
	}
	return hasGarbage
}

// logFullness logs when the store becomes full and when it has room again, and reports whether it counts as full.
func (replica *replica) logFullness(wasFull bool) bool {
	usage := replica.store.GetUsage()
	switch {
	case !wasFull && usage.FreeBytes < volume.MaxChunkSize:
		replica.config.Logger.Warn("chunk store has reached its capacity or the file system's reserve; uploads wait or fail",
			"disk_bytes", usage.DiskBytes, "live_bytes", usage.LiveBytes, "capacity", replica.config.Capacity)
		return true
	case wasFull && usage.FreeBytes >= 4*volume.MaxChunkSize:
		replica.config.Logger.Info("chunk store has space again", "free_bytes", usage.FreeBytes)
		return false
	}
	return wasFull
}

// qualifyNoSpace turns chunk.ErrNoSpace into chunk.ErrAwaitingCollection if any shard is about to free space.
func (replica *replica) qualifyNoSpace(err error) error {
	if !errors.Is(err, chunk.ErrNoSpace) {
		return err
	}
	replica.state.Lock()
	isCollecting := time.Since(replica.state.lastGarbageTime) < garbageMemory
	replica.state.Unlock()
	if isCollecting || replica.hasLocalGarbage(0) {
		return fmt.Errorf("%w: %w", chunk.ErrAwaitingCollection, err)
	}
	return err
}
