package transport

import "time"

const (
	// pollPause is the longest time for which a busy node leaves a message in its socket.
	pollPause = 500 * time.Microsecond
	// pacingEventCount is the number of events after which the pacer decides again.
	pacingEventCount = 64
	// An event within maxDependentGap of its socket's previous one may be from a client that had waited for an answer.
	maxDependentGap = time.Millisecond
)

// pollPacer decides whether the poller pauses after each poll, so that several events share a wake-up. That needs more than one
// event per pause. And most must be independent: a pause would limit the rate of a few clients that each wait for their answers.
type pollPacer struct {
	isBusy                     bool
	periodStart                time.Time
	eventCount, dependentCount int
}

// recordEvent takes the time of the previous event of the same socket.
func (pacer *pollPacer) recordEvent(previousTime, now time.Time) {
	if now.Sub(previousTime) < maxDependentGap {
		pacer.dependentCount++
	}
	if pacer.eventCount++; pacer.eventCount == pacingEventCount {
		isFrequent := now.Sub(pacer.periodStart) < pacingEventCount*pollPause
		*pacer = pollPacer{isBusy: isFrequent && pacer.dependentCount < pacingEventCount/2, periodStart: now}
	}
}
