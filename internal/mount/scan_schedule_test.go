package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestScanScheduleRepeatsScanThatWasTooEarlyForRequest(t *testing.T) {
	var schedule scanSchedule
	requestTime := time.Unix(1000, 0)
	assert.True(t, schedule.addRequest(scanInBackground, requestTime))
	assert.False(t, schedule.getDueTime().After(requestTime))
	schedule.beginScan(requestTime)
	schedule.endScan(requestTime)

	assert.Equal(t, scanInBackground, schedule.priority)
	assert.Equal(t, requestTime.Add(scanDelay), schedule.getDueTime())
	schedule.beginScan(schedule.getDueTime())
	assert.Equal(t, scanNotNeeded, schedule.priority)
}

func TestScanSchedulePausesByPriority(t *testing.T) {
	var schedule scanSchedule
	startTime := time.Unix(1000, 0)
	schedule.beginScan(startTime)
	schedule.endScan(startTime.Add(time.Hour))
	for _, step := range []struct {
		priority      scanPriority
		isRaised      bool
		expectedPause time.Duration
	}{
		{scanInBackground, true, backgroundPauseFactor * maxCountedScanTime},
		{scanInBackground, false, backgroundPauseFactor * maxCountedScanTime},
		{scanForBarrier, true, barrierPauseFactor * maxCountedScanTime},
		{scanForWaiter, true, 0},
		{scanInBackground, false, 0},
	} {
		assert.Equal(t, step.isRaised, schedule.addRequest(step.priority, startTime), step)
		assert.Equal(t, step.expectedPause, schedule.getDueTime().Sub(startTime), step)
	}
}
