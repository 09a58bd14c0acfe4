package fusedev

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReaderPollsOnlyForFrequentRequestsOnIdleHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isIdle := true
		poller := &requestPoller{hasIdleProcessors: func() bool { return isIdle }}
		// countSleeps returns how often the reader sleeps for 1,000 requests that arrive gap apart, after 4,000 to adapt.
		countSleeps := func(gap time.Duration) (sleepCount int) {
			for index := range 5000 {
				arrivalTime := time.Now().Add(gap)
				tryRead := func() bool {
					time.Sleep(time.Microsecond)
					return !time.Now().Before(arrivalTime)
				}
				for ; !poller.pollRequest(tryRead); time.Sleep(time.Until(arrivalTime)) {
					sleepCount += index / 4000
				}
			}
			return sleepCount
		}
		assert.Equal(t, 1000, countSleeps(time.Millisecond))
		assert.Zero(t, poller.polledTime.Load())
		assert.InDelta(t, int(1000/(maxAwakeTime/(pollTime/2)+1)), countSleeps(pollTime/2), 10)
		isIdle = false
		assert.Equal(t, 1000, countSleeps(pollTime/2))
	})
}
