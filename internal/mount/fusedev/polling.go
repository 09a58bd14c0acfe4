package fusedev

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// pollTime is how long the reader polls for the next request before it sleeps.
	pollTime = 60 * time.Microsecond
	// maxAwakeTime bounds the time between two sleeps, in which the runtime reads the network.
	maxAwakeTime = 500 * time.Microsecond
	// maxUnmonitoredTime is the time without a sleep after which the runtime's monitor thread must read the network.
	maxUnmonitoredTime = 5 * time.Millisecond
	// minPollingRate is the requests per second from which the reader polls.
	minPollingRate = 2000
)

// requestPoller removes the daemon's wake-up latency for a program that makes one call after another.
// It polls only while requests are frequent and the host has idle processors.
type requestPoller struct {
	hasIdleProcessors func() bool
	// polledTime is the total time spent polling, which is no load.
	polledTime atomic.Int64

	// The other fields belong to the worker that reads the device.
	windowStart  time.Time
	requestCount int
	isEnabled    bool
	// wakeTime is when the first request after the last sleep was read, or zero during a sleep.
	wakeTime time.Time
}

// hasIdleProcessors reports whether at most half of the processors have a runnable thread.
func hasIdleProcessors() bool {
	content, _ := os.ReadFile("/proc/loadavg")
	var average float64
	var runnableCount int
	_, err := fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &runnableCount)
	return err == nil && runnableCount <= runtime.NumCPU()/2
}

// pollRequest calls tryRead until it reports a request, or until the reader must sleep.
func (poller *requestPoller) pollRequest(tryRead func() bool) bool {
	isRead, now := tryRead(), time.Now()
	if startTime := now; !isRead && poller.isEnabled && now.Sub(poller.wakeTime) < maxAwakeTime {
		for !isRead && now.Sub(startTime) < pollTime {
			isRead, now = tryRead(), time.Now()
		}
		poller.polledTime.Add(int64(now.Sub(startTime)))
	}
	if !isRead {
		poller.wakeTime = time.Time{}
		return false
	}
	if poller.wakeTime.IsZero() {
		poller.wakeTime = now
	} else if now.Sub(poller.wakeTime) > maxUnmonitoredTime {
		// Requests arrive faster than they are served, so the reader may not sleep for long.
		wakeMonitorThread()
	}
	poller.requestCount++
	if elapsed := now.Sub(poller.windowStart); elapsed >= loadWindow {
		poller.isEnabled = float64(poller.requestCount) >= minPollingRate*elapsed.Seconds() && poller.hasIdleProcessors()
		poller.windowStart, poller.requestCount = now, 0
	}
	return true
}
