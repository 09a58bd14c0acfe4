// Package suspend adds the time for which the machine was suspended to Go's monotonic clock, which stops meanwhile.
//
// Whoever relies on a right that others time, such as a lease or a session, must measure it with this package.
// Whoever waits for another's right to end uses package time: a wait that omits a suspend is only longer.
// Kernel timeouts omit it too.
package suspend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// resolution bounds the suspended time that is not counted yet. It is small compared with volume.LeaseMargin.
	resolution = 10 * time.Millisecond
	// maxRecordCount bounds the records. An older suspend is merged into its successor, which only overstates ages.
	maxRecordCount = 64
)

var processTracker = newTracker(getWallClockOffset, readBootClockOffset)

// Now is time.Now, except that an earlier suspend is never counted as a later one.
// With time.Now, that happens until this package is first called after the resume.
func Now() time.Time {
	processTracker.update(time.Now())
	return time.Now()
}

// Since is time.Since, including suspended time.
func Since(start time.Time) time.Duration {
	now := time.Now()
	return now.Add(processTracker.update(now).sumSince(start)).Sub(start)
}

// AdjustDeadline moves deadline, which was set at most term in advance, back by the suspended time since then.
// now is a recent result of time.Now. The call reads no clock unless now shows a suspend or a step of the wall clock.
func AdjustDeadline(deadline time.Time, term time.Duration, now time.Time) time.Time {
	if current := processTracker.update(now); len(current.records) > 0 {
		return deadline.Add(-current.sumSince(deadline.Add(-term)))
	}
	return deadline
}

// Inject makes the whole process see a suspend that ends now, until undo is called. It is for tests that run alone.
func Inject(duration time.Duration) (undo func()) {
	previous := processTracker.history.Load()
	processTracker.history.Store(previous.withRecord(record{time.Now(), duration}))
	return func() { processTracker.history.Store(previous) }
}

// record is one or more suspends that ended no later than detectionTime.
type record struct {
	detectionTime time.Time
	duration      time.Duration
}

// suspendHistory is immutable.
type suspendHistory struct {
	// wallClockOffset is its value at the last reading of the boot clock, and bootClockOffset is the part that records cover.
	wallClockOffset, bootClockOffset time.Duration
	records                          []record
}

func (current *suspendHistory) sumSince(start time.Time) (sum time.Duration) {
	for _, suspended := range slices.Backward(current.records) {
		if !suspended.detectionTime.After(start) {
			break
		}
		sum += suspended.duration
	}
	return sum
}

func (current suspendHistory) withRecord(added record) *suspendHistory {
	current.records = append(slices.Clone(current.records), added)
	if len(current.records) > maxRecordCount {
		current.records[1].duration += current.records[0].duration
		current.records = current.records[1:]
	}
	return &current
}

// tracker finds suspends as increases of CLOCK_BOOTTIME over CLOCK_MONOTONIC. Reading those takes system calls, so it
// happens only when the wall clock, which a suspend advances equally, has moved against the monotonic clock.
type tracker struct {
	getWallClockOffset  func(time.Time) time.Duration
	readBootClockOffset func() time.Duration

	mu      sync.Mutex // Held by writers of history.
	history atomic.Pointer[suspendHistory]
}

func newTracker(getWallClockOffset func(time.Time) time.Duration, readBootClockOffset func() time.Duration) *tracker {
	instance := &tracker{getWallClockOffset: getWallClockOffset, readBootClockOffset: readBootClockOffset}
	instance.history.Store(&suspendHistory{wallClockOffset: getWallClockOffset(time.Now()), bootClockOffset: readBootClockOffset()})
	return instance
}

// update returns a history with every suspend before now.
func (tracker *tracker) update(now time.Time) *suspendHistory {
	wallClockOffset := tracker.getWallClockOffset(now)
	if current := tracker.history.Load(); (wallClockOffset - current.wallClockOffset).Abs() < resolution/2 {
		return current
	}
	tracker.mu.Lock()
	defer tracker.mu.Unlock()
	next := new(*tracker.history.Load())
	next.wallClockOffset = wallClockOffset
	if duration := tracker.readBootClockOffset() - next.bootClockOffset; duration >= resolution/2 {
		next.bootClockOffset += duration
		next = next.withRecord(record{time.Now(), duration})
	}
	tracker.history.Store(next)
	return next
}

var origin = time.Now()

// getWallClockOffset returns the wall reading of instant minus its monotonic reading, plus a constant.
// It is constant in a synctest bubble, whose times have no monotonic reading.
func getWallClockOffset(instant time.Time) time.Duration {
	return time.Duration(instant.UnixNano()) - instant.Sub(origin)
}

// readBootClockOffset returns CLOCK_BOOTTIME minus CLOCK_MONOTONIC. It repeats readings that a preemption separated.
func readBootClockOffset() time.Duration {
	for {
		before, boot, after := readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_BOOTTIME), readClock(unix.CLOCK_MONOTONIC)
		if after-before < resolution/4 {
			return boot - before
		}
	}
}

func readClock(id int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(id, &reading) // Fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
