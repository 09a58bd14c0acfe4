package suspend

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fakeClocks holds the offsets of the wall clock and the boot clock from the monotonic clock.
type fakeClocks struct {
	wallOffset, bootOffset time.Duration
	bootReadCount          int
}

func (clocks *fakeClocks) suspendFor(duration time.Duration) {
	clocks.wallOffset += duration
	clocks.bootOffset += duration
}

func runWithFakeClocks(t *testing.T, test func(*testing.T, *fakeClocks)) {
	synctest.Test(t, func(t *testing.T) {
		clocks, original := &fakeClocks{wallOffset: time.Hour, bootOffset: time.Minute}, processTracker
		defer func() { processTracker = original }()
		processTracker = newTracker(func(time.Time) time.Duration { return clocks.wallOffset }, func() time.Duration {
			clocks.bootReadCount++
			return clocks.bootOffset
		})
		test(t, clocks)
	})
}

func TestSuspendCountsOnlyForEarlierTimes(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T, clocks *fakeClocks) {
		const term = 3 * time.Second
		earlier := Now()
		time.Sleep(time.Second)
		clocks.suspendFor(time.Minute)
		require.Equal(t, time.Minute+time.Second, Since(earlier))
		require.Equal(t, earlier.Add(term-time.Minute), AdjustDeadline(earlier.Add(term), term, time.Now()))

		time.Sleep(time.Second)
		later := Now()
		require.Zero(t, Since(later))
		require.Equal(t, later.Add(term), AdjustDeadline(later.Add(term), term, time.Now()))
		require.EqualValues(t, math.MaxInt64, Since(time.Time{}))
		require.Equal(t, 2, clocks.bootReadCount, "the boot clock is read at the start and after the suspend")
	})
}

func TestWallClockStepsChangeNoAge(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T, clocks *fakeClocks) {
		start := Now()
		for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
			clocks.wallOffset += step
			require.Zero(t, Since(start))
		}
		time.Sleep(time.Second)
		clocks.suspendFor(time.Minute)
		clocks.wallOffset -= time.Hour
		require.Equal(t, time.Minute+time.Second, Since(start))
	})
}

func TestManyShortSuspendsAddUp(t *testing.T) {
	runWithFakeClocks(t, func(t *testing.T, clocks *fakeClocks) {
		const count = 100 * maxRecordCount
		start := Now()
		for index := range count {
			time.Sleep(time.Millisecond)
			clocks.suspendFor(time.Millisecond)
			require.InDelta(t, time.Duration(index+1)*2*time.Millisecond, Since(start), float64(resolution))
		}
		require.Len(t, processTracker.history.Load().records, maxRecordCount)
	})
}

func TestWatchStops(t *testing.T) {
	stop, err := Watch(func() {})
	require.NoError(t, err)
	stop()
}

func BenchmarkSince(b *testing.B) {
	start := time.Now()
	for name, since := range map[string]func(time.Time) time.Duration{
		"time": time.Since, "suspend": Since, "system_call": func(time.Time) time.Duration { return readClock(unix.CLOCK_BOOTTIME) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				since(start)
			}
		})
	}
}
