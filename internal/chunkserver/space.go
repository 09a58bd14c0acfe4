package chunkserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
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
