package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// detectorRun feeds a slowReplicaDetector one tick at a time.
type detectorRun struct {
	slowReplicaDetector
	now time.Time
}

// measureTimeToChange returns limit if isSlow does not change before then.
func (run *detectorRun) measureTimeToChange(lag time.Duration, utilization float64, peers peerCapacity, limit time.Duration) (elapsed time.Duration) {
	for isChanged := false; !isChanged && elapsed < limit; elapsed += TickInterval {
		run.now = run.now.Add(TickInterval)
		run.observeBusyTime(time.Duration(utilization*float64(TickInterval)), TickInterval)
		isChanged = run.observeLag(lag, peers, run.now)
	}
	return elapsed
}

func TestOverloadOfAllReplicasMovesNoClient(t *testing.T) {
	run := detectorRun{now: time.Unix(1e9, 0)}
	require.Equal(t, time.Minute, run.measureTimeToChange(time.Second, 1, peersBusy, time.Minute))
	require.Equal(t, time.Minute, run.measureTimeToChange(0, 1, peersSpare, time.Minute))
	require.False(t, run.hasSpareCapacity(0))
}

func TestSlowReplicaNeedsSpareCapacityToReturn(t *testing.T) {
	run := detectorRun{now: time.Unix(1e9, 0)}
	run.measureTimeToChange(time.Second, 1, peersSpare, time.Minute)
	require.Equal(t, time.Minute, run.measureTimeToChange(0, 0.9, peersSpare, time.Minute))
	require.Equal(t, minReturnDelay, run.measureTimeToChange(0, 0.9, peersBusy, time.Minute))
}

func TestReturnDelayDoublesWhileAReplicaKeepsFallingBehind(t *testing.T) {
	run := detectorRun{now: time.Unix(1e9, 0)}
	measureReturnDelay := func() time.Duration {
		run.measureTimeToChange(time.Second, 0, peersSpare, time.Minute)
		require.True(t, run.isSlow)
		return run.measureTimeToChange(0, 0, peersSpare, time.Hour)
	}
	for _, expected := range []int{3, 6, 12, 24, 48, 60, 60} {
		require.Equal(t, time.Duration(expected)*time.Second, measureReturnDelay())
	}
	run.measureTimeToChange(0, 0, peersSpare, maxReturnDelay)
	require.Equal(t, minReturnDelay, measureReturnDelay())
}
