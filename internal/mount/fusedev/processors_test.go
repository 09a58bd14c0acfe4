package fusedev

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
