package chunkserver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
)

// garbageMemory covers the time from a deletion until every node has learned of the space that it freed.
const garbageMemory = 3 * pullInterval

// startupGarbagePeriod is how long a store that has just opened assumes pending garbage. Its node's
// shards cannot tell yet, and it may have missed deletions that would free space.
const startupGarbagePeriod = 8 * time.Second

// awaitedGarbageDivisor is the fraction of the live bytes from which garbage is worth waiting for. A volume
// that is full of live files always has some garbage under load, and must fail uploads at once all the same.
const awaitedGarbageDivisor = 32

// deferralDivisor is the fraction of a store's space for uploads that a deferrable chunk leaves to the clients.
const deferralDivisor = 8

// mayUseReserve reports whether an upload may use the reserve for repair. Only one that frees more
// than its size at once may: a volume that dead bytes have filled can free them only by writing.
func mayUseReserve(reference chunk.Reference, header *chunkpb.TransferHeader) bool {
	return reference.Session.IsRewrite() && !header.IsDeferrable
}

// getRequiredFreeBytes returns the space for uploads that a store of capacity must have for an upload to begin.
func getRequiredFreeBytes(reference chunk.Reference, header *chunkpb.TransferHeader, capacity uint64) uint64 {
	switch {
	case mayUseReserve(reference, header):
		return 0
	case header.IsDeferrable:
		return uint64(reference.Size) + capacity/deferralDivisor
	}
	return uint64(reference.Size)
}

// Garbage says whether deleted data is about to free space. Later values are surer.
type Garbage uint8

const (
	// GarbageNone means that too little is deleted.
	GarbageNone Garbage = iota
	// GarbageOpen means that enough is, but only with deleted files that are open. They may be closed at any time, or never.
	GarbageOpen
	// GarbagePending means that collection frees enough by itself.
	GarbagePending
)

// garbageTracker knows whether the volume is about to free space, which uploads to a full store may wait for.
type garbageTracker struct {
	*openStore

	mu sync.Mutex
	// localResult is what Config.FindGarbage returned at localResultTime.
	localResult     Garbage
	localResultTime time.Time
	// lastTimes holds when this node or a peer last had each kind of garbage, or a surer one.
	lastTimes [GarbagePending + 1]time.Time
}

// recordGarbage notes that this node or a peer has garbage of the kind found, or may have.
func (garbage *garbageTracker) recordGarbage(found Garbage) {
	garbage.mu.Lock()
	defer garbage.mu.Unlock()
	for kind := range found + 1 {
		garbage.lastTimes[kind] = time.Now()
	}
}

// findLocalGarbage calls Config.FindGarbage, unless its last result is younger than maxAge.
func (garbage *garbageTracker) findLocalGarbage(maxAge time.Duration) Garbage {
	garbage.mu.Lock()
	found, isFresh := garbage.localResult, time.Since(garbage.localResultTime) < maxAge
	garbage.mu.Unlock()
	if isFresh {
		return found
	}
	if found = GarbagePending; time.Since(garbage.startTime) >= startupGarbagePeriod {
		usage := garbage.store.GetUsage()
		found = garbage.config.FindGarbage(usage.DeficitBytes + max(usage.LiveBytes/awaitedGarbageDivisor, 1))
	}
	garbage.recordGarbage(found)
	garbage.mu.Lock()
	defer garbage.mu.Unlock()
	garbage.localResult, garbage.localResultTime = found, time.Now()
	return found
}

// qualifyNoSpace turns chunk.ErrNoSpace into chunk.ErrAwaitingCollection if any shard has garbage that the upload with header waits for.
func (garbage *garbageTracker) qualifyNoSpace(err error, header *chunkpb.TransferHeader) error {
	if !errors.Is(err, chunk.ErrNoSpace) {
		return err
	}
	awaited := GarbageOpen
	if header.GetIgnoresOpenFiles() {
		awaited = GarbagePending
	}
	garbage.mu.Lock()
	isCollecting := time.Since(garbage.lastTimes[awaited]) < garbageMemory
	garbage.mu.Unlock()
	if isCollecting || garbage.findLocalGarbage(0) >= awaited {
		return fmt.Errorf("%w: %w", chunk.ErrAwaitingCollection, err)
	}
	return err
}
