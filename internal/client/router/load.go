package router

import (
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

// loadCounters only rise.
type loadCounters struct{ readCount, writeCount, readSize, writtenSize uint64 }

// loadMeter yields the rates that a renewal reports. The client counts, so that a request costs the nodes nothing more.
type loadMeter struct {
	session    *Session
	last       loadCounters
	sampleTime time.Time
	load       *controlpb.ClientLoad
}

func (session *Session) newLoadMeter() *loadMeter {
	return &loadMeter{session: session, last: session.readLoadCounters(), sampleTime: time.Now()}
}

func (session *Session) readLoadCounters() (counters loadCounters) {
	if getSizes := session.router.config.GetTransferredSizes; getSizes != nil {
		counters.readSize, counters.writtenSize = getSizes()
	}
	session.mu.Lock()
	defer session.mu.Unlock()
	counters.readCount, counters.writeCount = session.mu.lastRequestID-session.mu.lastSequence, session.mu.lastSequence
	return counters
}

// measureLoad returns the rates since the last sample, or the previous ones if that is too recent.
func (meter *loadMeter) measureLoad() *controlpb.ClientLoad {
	elapsed := time.Since(meter.sampleTime)
	if elapsed < renewalInterval/2 {
		return meter.load
	}
	current, last := meter.session.readLoadCounters(), meter.last
	getRate := func(count uint64) float32 { return float32(float64(count) / elapsed.Seconds()) }
	meter.last, meter.sampleTime, meter.load = current, meter.sampleTime.Add(elapsed), &controlpb.ClientLoad{
		Reads: getRate(current.readCount - last.readCount), Writes: getRate(current.writeCount - last.writeCount),
		ReadBytes: getRate(current.readSize - last.readSize), WrittenBytes: getRate(current.writtenSize - last.writtenSize),
	}
	return meter.load
}
