package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	pacingInterval = time.Second
	// targetCollectionInterval is the time whose garbage the heap may keep.
	targetCollectionInterval = 10 * time.Second
	defaultGCPercent         = 100
	// maxGCPercent bounds the garbage if the live heap grows suddenly.
	maxGCPercent = 800
)

// statistics are in bytes.
type statistics struct{ allocatedSize, liveSize uint64 }

func readStatistics() statistics {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return statistics{allocatedSize: samples[0].Value.Uint64(), liveSize: samples[1].Value.Uint64()}
}

// PaceCollections lets a busy process keep up to maxGarbageSize bytes of garbage, or as much as its live heap
// if that is more, until ctx ends. Each collection delays the requests that it meets. It does nothing if GOGC is set.
func PaceCollections(ctx context.Context, maxGarbageSize uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := defaultGCPercent
	for previous := readStatistics(); wait.Sleep(ctx, pacingInterval) == nil; {
		current := readStatistics()
		garbageSize := min((current.allocatedSize-previous.allocatedSize)*uint64(targetCollectionInterval/pacingInterval), maxGarbageSize)
		if next := chooseGCPercent(percent, garbageSize, current.liveSize); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		previous = current
	}
}

// chooseGCPercent returns the percentage at which a live heap of liveSize bytes allows garbageSize bytes of garbage.
// It keeps currentPercent if that is within a fifth of it, because each change stops the world.
func chooseGCPercent(currentPercent int, garbageSize, liveSize uint64) int {
	percent := int(min(max(100*garbageSize/max(liveSize, 1), defaultGCPercent), maxGCPercent))
	if percent != defaultGCPercent && max(percent-currentPercent, currentPercent-percent) < percent/5 {
		return currentPercent
	}
	return percent
}
