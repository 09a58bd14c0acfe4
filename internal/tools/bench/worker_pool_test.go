package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type virtualTimer struct{}

func (virtualTimer) waitUntil(due time.Time) error { time.Sleep(time.Until(due)); return nil }
func (virtualTimer) Close() error                  { return nil }

// runArrivals runs one request at each of offsets from now, in a window of windowLength, and returns what they reported.
func runArrivals(t *testing.T, concurrency int, windowLength time.Duration, offsets []time.Duration, run func(*request)) batch {
	start := time.Now()
	client := &loadClient{reporter: &reporter{}, window: window{start, start.Add(windowLength)}}
	pool := &workerPool{maxWorkerCount: concurrency, newTimer: func() (arrivalTimer, error) { return virtualTimer{}, nil }}
	pool.drawArrival = func() (next *request) {
		if len(offsets) > 0 {
			next, offsets = &request{loadClient: client, due: start.Add(offsets[0]), run: run}, offsets[1:]
		}
		return next
	}
	require.NoError(t, pool.run(t.Context()))
	return client.reporter.takeBatch()
}

func sleepOneSecond(r *request) {
	r.measure(saveOperation, 0, func() error { time.Sleep(time.Second); return nil })
}

func TestLatencyIncludesTheWaitBehindAStalledRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 3*time.Second, runArrivals(t, 1, time.Minute, make([]time.Duration, 3), sleepOneSecond).Samples[2].Latency)
	})
}

func TestRequestThatNeverStartsCountsWithItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runCount := 0
		reported := runArrivals(t, 1, time.Second, make([]time.Duration, 2), func(r *request) {
			r.measure(saveOperation, 0, func() error { runCount++; time.Sleep(time.Minute); return nil })
		})
		require.Equal(t, 1, runCount)
		require.Equal(t, 1, reported.MissedCount)
		require.Len(t, reported.Samples, 2)
		require.Equal(t, time.Minute, reported.Samples[1].Latency)
	})
}

func TestRequestsAndFollowUpsStartWhenDueBelowTheConcurrencyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offsets := []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 5 * time.Second, 30 * time.Second, 40 * time.Second}
		reported := runArrivals(t, 8, time.Minute, offsets, func(r *request) {
			sleepOneSecond(r)
			r.runLater(deleteDelay, sleepOneSecond)
		})
		require.Len(t, reported.Samples, 2*len(offsets))
		for _, measured := range reported.Samples {
			require.Equal(t, time.Second, measured.Latency, "request due at %v", measured.Due)
		}
	})
}

func TestEndOfTheContextInterruptsAPreciseTimer(t *testing.T) {
	for _, isBlocking := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		timer, err := newPreciseTimer(ctx, isBlocking)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, timer.waitUntil(time.Now().Add(time.Hour)))
			require.Error(t, ctx.Err())
		}
		cancel()
		require.NoError(t, timer.Close())
	}
}
