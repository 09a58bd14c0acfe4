package chunkserver

import (
	"sync"
	"time"
)

// rateMeterWeight is the weight of one interval in the moving average.
const rateMeterWeight = 0.1

// rateMeter is a moving average of bytes per second. It is safe for concurrent use.
type rateMeter struct {
	mu      sync.Mutex
	average float64
	// size is the bytes since the last update.
	size int64
}

func (meter *rateMeter) addBytes(size int) {
	meter.mu.Lock()
	defer meter.mu.Unlock()
	meter.size += int64(size)
}

// update ends an interval.
func (meter *rateMeter) update(interval time.Duration) {
	meter.mu.Lock()
	defer meter.mu.Unlock()
	meter.average += rateMeterWeight * (float64(meter.size)/interval.Seconds() - meter.average)
	meter.size = 0
}

func (meter *rateMeter) getRate() float64 {
	meter.mu.Lock()
	defer meter.mu.Unlock()
	return meter.average
}
