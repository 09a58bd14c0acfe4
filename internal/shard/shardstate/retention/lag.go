package retention

import "time"

const (
	// maxLag is the lag of a replica above which it retains nothing, because every write of a retained subtree would wait that long.
	maxLag = 250 * time.Millisecond
	// lagMemory is the time without falling behind after which the measurements are dropped.
	lagMemory = time.Second
)

// LagMeter measures how long one replica takes to apply the entries that another has applied.
type LagMeter struct {
	// targetIndex is 0 between measurements. The replica was behind it from startTime to behindTime at least.
	targetIndex           uint64
	startTime, behindTime time.Time
	// samples holds the last two measurements.
	samples [2]time.Duration
}

// Observe takes the replica's applied index, and the highest that another replica has reported.
func (meter *LagMeter) Observe(appliedIndex, peerIndex uint64, now time.Time) {
	if meter.targetIndex != 0 && appliedIndex >= meter.targetIndex {
		meter.targetIndex, meter.samples = 0, [2]time.Duration{meter.samples[1], meter.behindTime.Sub(meter.startTime)}
	}
	if meter.targetIndex == 0 && peerIndex > appliedIndex {
		meter.targetIndex, meter.startTime = peerIndex, now
	}
	if meter.targetIndex != 0 {
		meter.behindTime = now
	} else if now.Sub(meter.behindTime) >= lagMemory {
		meter.samples = [2]time.Duration{}
	}
}

// GetLag returns the lower of the last two measurements. So a single pause counts for nothing, and neither does
// a replica that has stopped applying: it could not confirm a return, and its expiry ends its retentions.
func (meter *LagMeter) GetLag() time.Duration { return min(meter.samples[0], meter.samples[1]) }

// GetLatestLag returns the last measurement, or the one in progress if that is longer. It is 0 while the replica is not behind.
func (meter *LagMeter) GetLatestLag() time.Duration {
	if meter.targetIndex == 0 {
		return 0
	}
	return max(meter.samples[1], meter.behindTime.Sub(meter.startTime))
}

// IsExcessive reports whether the replica should return all its retained leases.
func (meter *LagMeter) IsExcessive() bool { return meter.GetLag() > maxLag }
