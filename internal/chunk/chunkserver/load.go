package chunkserver

import (
	"math"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// delaySmoothing is the weight of one sample in a link's moving average.
	delaySmoothing = 0.4
	// A link whose average is below idleDelay carries too little to tell anything.
	idleDelay = 100 * time.Microsecond
	// A node's excess is how far its delay is above its region's median, as a fraction of that median plus delayTolerance, within -1 and 1.
	delayTolerance = 50 * time.Millisecond
	// Each second the logarithm of the share changes by shareRecovery - shareGain*excess.
	// Writers act on it about a second later, so larger values would oscillate.
	shareRecovery = 0.05
	shareGain     = 0.2
	minShare      = 1.0 / 16
	// The weight falls once less than a fifth of the capacity is free, and is 0 below minFreeBytes or a sixteenth.
	minFreeBytes = 16 * volume.MaxChunkSize
)

// loadState decides how much new data a node asks for, relative to the others in its region.
//
// Only senders see that a node's link or disk is slow, and a sender cannot tell whose fault that is.
// But a slow node delays all its links in one direction, and a slow peer only one. So the node's delay is the smallest over its links.
type loadState struct {
	delay time.Duration
	// share is between minShare and 1.
	share float64
}

// loadSample holds the queueing delays of the links to and from each peer, and the delays of the region's other nodes.
type loadSample struct{ outboundDelays, inboundDelays, regionDelays []time.Duration }

func smoothDelay(average, sample time.Duration) time.Duration {
	return average + time.Duration(delaySmoothing*float64(sample-average))
}

func findSmallestDelay(delays []time.Duration) time.Duration {
	if delays = slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay < idleDelay }); len(delays) > 0 {
		return slices.Min(delays)
	}
	return 0
}

// update compares with the region, so that the shares keep their meaning when every node is overloaded.
func (load *loadState) update(sample loadSample, interval time.Duration) {
	load.delay = max(findSmallestDelay(sample.outboundDelays), findSmallestDelay(sample.inboundDelays))
	delays := append([]time.Duration{load.delay}, sample.regionDelays...)
	slices.Sort(delays)
	median := delays[(len(delays)-1)/2]
	excess := min(float64(load.delay-median)/float64(median+delayTolerance), 1)
	load.share = min(max(load.share*math.Exp((shareRecovery-shareGain*excess)*interval.Seconds()), minShare), 1)
}

// computeWeight returns the weight of chunkpb.NodeReport.
func (load *loadState) computeWeight(freeBytes, capacity int64) uint32 {
	if freeBytes < min(minFreeBytes, capacity/16) || capacity == 0 {
		return 0
	}
	return uint32(math.Ceil(chunk.MaxWeight * load.share * min(5*float64(freeBytes)/float64(capacity), 1)))
}
