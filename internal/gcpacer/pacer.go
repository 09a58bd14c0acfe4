// Package gcpacer spaces the garbage collections of a busy process.
//
// By default Go collects whenever the heap has doubled. A node with a small
// live heap then marks for several percent of the time, and the requests that
// meet a collection are its p99. See journal/message-cost.md.
package gcpacer

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectionInterval is the time between collections that the headroom aims for.
	collectionInterval = 10 * time.Second
	sampleInterval     = 500 * time.Millisecond
	// rateWeight is the share of one sample in the allocation rate.
	rateWeight     = 0.25
	defaultPercent = 100
)

// pacer derives GOGC from the allocation rate.
type pacer struct {
	maxHeadroom float64
	// allocationRate is a moving average, in bytes per second.
	allocationRate float64
	percent        int
}

// observe takes the bytes allocated during one sampleInterval and those that
// the last collection retained, and reports whether percent has changed.
func (pacer *pacer) observe(allocatedSize, liveSize uint64) bool {
	pacer.allocationRate += rateWeight * (float64(allocatedSize)/sampleInterval.Seconds() - pacer.allocationRate)
	headroom := min(pacer.allocationRate*collectionInterval.Seconds(), pacer.maxHeadroom)
	maxPercent := max(defaultPercent, int(100*pacer.maxHeadroom/float64(liveSize+1)))
	percent := max(defaultPercent, int(100*headroom/float64(liveSize+1)))
	// A change stops the world, so small ones are skipped, and an increase leaves room for the live heap to grow.
	if pacer.percent <= min(maxPercent, percent*3/2) && pacer.percent >= percent*2/3 {
		return false
	}
	pacer.percent = max(defaultPercent, percent*7/8)
	return true
}

// Run lets up to maxHeadroom bytes of garbage accumulate while the process allocates fast, until ctx
// ends. An idle process keeps Go's default. It does nothing if GOGC is set. GOMEMLIMIT still applies.
func Run(ctx context.Context, maxHeadroom uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	state := pacer{maxHeadroom: float64(maxHeadroom), percent: defaultPercent}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for metrics.Read(samples); ; {
		previousTotal := samples[0].Value.Uint64()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		if liveSize := samples[1].Value.Uint64(); liveSize > 0 && state.observe(samples[0].Value.Uint64()-previousTotal, liveSize) {
			debug.SetGCPercent(state.percent)
		}
	}
}
