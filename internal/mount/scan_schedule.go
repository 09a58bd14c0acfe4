package mount

import "time"

const (
	// maxCountedScanTime keeps a scan that was preempted from delaying the next one.
	maxCountedScanTime = 20 * time.Millisecond
	// The pause after a scan is its duration times one of these factors, which bound the share of a processor that scans take.
	backgroundPauseFactor = 200
	barrierPauseFactor    = 20
)

// scanPriority is the most urgent reason for a scan of the directories in use.
type scanPriority uint8

const (
	scanNotNeeded scanPriority = iota
	scanInBackground
	// scanForBarrier bounds the time for which getcwd returns an old path.
	scanForBarrier
	// scanForWaiter delays a path walk.
	scanForWaiter
)

// scanSchedule decides when a [directoryWatcher] scans. Each request is followed by a scan, and by one that begins
// at least scanDelay after it, which may be the same. It has no clock or lock.
type scanSchedule struct {
	priority scanPriority
	// requestTime is that of the last request. startTime and duration describe the last scan.
	requestTime, startTime time.Time
	duration               time.Duration
}

// addRequest reports whether the next scan may be due earlier than before.
func (schedule *scanSchedule) addRequest(priority scanPriority, now time.Time) bool {
	isRaised := priority > schedule.priority
	schedule.priority, schedule.requestTime = max(schedule.priority, priority), now
	return isRaised
}

// getDueTime needs a priority other than scanNotNeeded.
func (schedule *scanSchedule) getDueTime() time.Time {
	switch schedule.priority {
	case scanForWaiter:
		return schedule.startTime
	case scanForBarrier:
		return schedule.startTime.Add(barrierPauseFactor * schedule.duration)
	default:
		return schedule.startTime.Add(max(scanDelay, backgroundPauseFactor*schedule.duration))
	}
}

func (schedule *scanSchedule) beginScan(now time.Time) {
	schedule.priority, schedule.startTime = scanNotNeeded, now
	if now.Sub(schedule.requestTime) < scanDelay {
		schedule.priority = scanInBackground
	}
}

func (schedule *scanSchedule) endScan(now time.Time) {
	schedule.duration = min(now.Sub(schedule.startTime), maxCountedScanTime)
}
