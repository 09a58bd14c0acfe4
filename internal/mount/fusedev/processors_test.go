package fusedev

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/process/sysmon"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	var cpuTime time.Duration
	var counts []int
	now := time.Now()
	scaler := &ProcessorScaler{
		getCPUTime: func() time.Duration { return cpuTime },
		setProcessorCount: func(count int) int {
			counts = append(counts, count)
			return 0
		},
		maxCount: 4,
		mayBlock: func() bool { return false },
		monitor:  monitorPacer{isUnavailable: true},
	}
	runAtLoad := func(load float64, duration time.Duration) {
		for range duration / time.Millisecond {
			now, cpuTime = now.Add(time.Millisecond), cpuTime+time.Duration(load*float64(time.Millisecond))
			scaler.Adjust(now)
		}
	}
	scaler.start(now)
	runAtLoad(0.7, time.Second)
	assert.Equal(t, []int{1}, counts)
	runAtLoad(1, 2*loadWindow)
	runAtLoad(0.7, 2*lowLoadTime)
	assert.Equal(t, []int{1, 4}, counts)
	runAtLoad(0.1, 2*lowLoadTime)
	assert.Equal(t, []int{1, 4, 1}, counts)
}

func TestMonitorIsRelaxedOnlyWhileNothingNeedsIt(t *testing.T) {
	var cpuTime, slack time.Duration
	var mayBlock bool
	now, threadCount, resetThreadCount := time.Now(), 5, 0
	scaler := &ProcessorScaler{
		getCPUTime: func() time.Duration { return cpuTime }, setProcessorCount: func(int) int { return 0 }, mayBlock: func() bool { return mayBlock },
		monitor: monitorPacer{
			setSlack:          func(value time.Duration) error { slack = value; return nil },
			resetOtherThreads: func() error { resetThreadCount = threadCount; return nil },
			countThreads:      func() int { return threadCount },
		},
	}
	runAtLoad := func(load float64, duration time.Duration) time.Duration {
		for range duration / loadWindow {
			now, cpuTime = now.Add(loadWindow), cpuTime+time.Duration(load*float64(loadWindow))
			scaler.Adjust(now)
		}
		return slack
	}
	scaler.start(now)
	assert.Equal(t, relaxedMonitorSlack, runAtLoad(0.1, 2*loadWindow))
	threadCount++
	assert.Equal(t, sysmon.DefaultSlack, runAtLoad(0.6, loadWindow))
	assert.Equal(t, threadCount, resetThreadCount, "the new thread may have inherited the slack")
	assert.Equal(t, sysmon.DefaultSlack, runAtLoad(0.1, promptMonitorTime-loadWindow))
	assert.Equal(t, relaxedMonitorSlack, runAtLoad(0.1, loadWindow))
	mayBlock = true
	assert.Equal(t, sysmon.DefaultSlack, runAtLoad(0, 2*promptMonitorTime))
}
