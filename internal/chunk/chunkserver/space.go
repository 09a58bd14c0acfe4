package chunkserver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
)

// garbageMemory covers the time from a deletion until every node has learned of the space that it freed.
const garbageMemory = 3 * pullInterval

// startupGarbagePeriod is how long a store that has just opened assumes pending garbage. Its node's
// shards cannot tell yet, and it may have missed deletions that would free space.
const startupGarbagePeriod = 8 * time.Second

// awaitedGarbageDivisor is the fraction of the live bytes from which garbage is worth waiting for. A volume
// that is full of live files always has some garbage under load, and must fail uploads at once all the same.
const awaitedGarbageDivisor = 32

// garbageTracker knows whether the volume is about to free space, which uploads to a full store may wait for.
type garbageTracker struct {
	*openStore

	mu sync.Mutex
	// localResult is what Config.HasPendingGarbage returned at localResultTime.
	localResult     bool
	localResultTime time.Time
	// lastGarbageTime is when this node or a peer last had pending garbage.
	lastGarbageTime time.Time
}

// recordGarbage notes that a peer has pending garbage, or may have.
func (garbage *garbageTracker) recordGarbage() {
	garbage.mu.Lock()
	defer garbage.mu.Unlock()
	garbage.lastGarbageTime = time.Now()
}

// hasLocalGarbage calls Config.HasPendingGarbage, unless its last result is younger than maxAge.
func (garbage *garbageTracker) hasLocalGarbage(maxAge time.Duration) bool {
	garbage.mu.Lock()
	hasGarbage, isFresh := garbage.localResult, time.Since(garbage.localResultTime) < maxAge
	garbage.mu.Unlock()
	if isFresh {
		return hasGarbage
	}
	usage := garbage.store.GetUsage()
	hasGarbage = time.Since(garbage.startTime) < startupGarbagePeriod ||
		garbage.config.HasPendingGarbage(usage.DeficitBytes+max(usage.LiveBytes/awaitedGarbageDivisor, 1))
	garbage.mu.Lock()
	defer garbage.mu.Unlock()
	garbage.localResult, garbage.localResultTime = hasGarbage, time.Now()
	if hasGarbage {
		garbage.lastGarbageTime = time.Now()
	}
	return hasGarbage
}

// qualifyNoSpace turns chunk.ErrNoSpace into chunk.ErrAwaitingCollection if any shard is about to free enough space.
func (garbage *garbageTracker) qualifyNoSpace(err error) error {
	if !errors.Is(err, chunk.ErrNoSpace) {
		return err
	}
	garbage.mu.Lock()
	isCollecting := time.Since(garbage.lastGarbageTime) < garbageMemory
	garbage.mu.Unlock()
	if isCollecting || garbage.hasLocalGarbage(0) {
		return fmt.Errorf("%w: %w", chunk.ErrAwaitingCollection, err)
	}
	return err
}
