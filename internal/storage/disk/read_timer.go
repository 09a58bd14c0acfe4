package disk

import (
	"sync/atomic"
	"time"
)

const (
	// slowReadDuration is the mean duration from which a read is worth a goroutine of its own. One from memory takes about 15 µs.
	slowReadDuration = 60 * time.Microsecond
	// A read counts with the weight 1/readWeightDivisor and with at most maxReadDuration, so that one preemption does not make reads slow.
	readWeightDivisor = 32
	maxReadDuration   = time.Millisecond
)

// ReadTimer tells whether recent small reads have waited for the disk. It is safe for concurrent use, and its zero value is ready.
type ReadTimer struct{ meanDuration atomic.Int64 }

// RecordRead adds a finished read.
func (timer *ReadTimer) RecordRead(duration time.Duration) {
	timer.meanDuration.Add((int64(min(duration, maxReadDuration)) - timer.meanDuration.Load()) / readWeightDivisor)
}

// IsSlow reports whether the moving average has reached slowReadDuration.
func (timer *ReadTimer) IsSlow() bool {
	return time.Duration(timer.meanDuration.Load()) >= slowReadDuration
}
