package chunkserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

// garbageMemory covers the time from a deletion until every node has heard of the space that it freed.
const garbageMemory = 3 * pullInterval

// startupGarbagePeriod is how long a store that has just opened assumes pending garbage. Its node's
// shards cannot tell yet, and it may have missed deletions that would make room.
const startupGarbagePeriod = 8 * time.Second

// awaitedGarbageDivisor is the fraction of the live bytes from which garbage is worth waiting for. A volume
// that is full of live files always has some garbage under load, and must fail uploads at once all the same.
const awaitedGarbageDivisor = 32

// isAnyNodeShort reports whether a node was last known to have less than a quarter of its space free.
func (replica *replica) isAnyNodeShort() bool {
	replica.state.Lock()
	defer replica.state.Unlock()
	isShort := func(report *chunkpb.NodeReport) bool { return report != nil && report.Free <= report.Capacity/4 }
	for _, peer := range replica.state.peers {
		if isShort(peer.report) {
			return true
		}
	}
	return isShort(replica.getReportLocked())
}

// shouldAnnounceGarbage tells peers what their uploads may wait for. It avoids the scan of the shards while nothing can be waiting.
func (replica *replica) shouldAnnounceGarbage() bool {
	return replica.isAnyNodeShort() && replica.hasLocalGarbage(pullInterval)
}

// hasLocalGarbage calls Config.HasPendingGarbage, unless its last result is younger than maxAge.
func (replica *replica) hasLocalGarbage(maxAge time.Duration) bool {
	state := &replica.state
	state.Lock()
	hasGarbage, isFresh := state.hasLocalGarbage, time.Since(state.localGarbageTime) < maxAge
	state.Unlock()
	if isFresh {
		return hasGarbage
	}
	usage := replica.store.GetUsage()
	hasGarbage = time.Since(replica.startTime) < startupGarbagePeriod ||
		replica.config.HasPendingGarbage(usage.DeficitBytes+max(usage.LiveBytes/awaitedGarbageDivisor, 1))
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

// qualifyNoSpace turns chunk.ErrNoSpace into chunk.ErrAwaitingCollection if any shard is about to free enough space.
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
