package mount

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/volume"
)

const starvationTime = 5 * replyProcessingTimeout

// starveThreads makes every thread runnable, with no CPU time for starvationTime. It returns when that ends.
func (fixture *cacheFixture) starveThreads() (scheduleTime time.Time) {
	scheduleTime = time.Now().Add(starvationTime)
	fixture.readScheduling = func(uint32) threadinfo.SchedulingState {
		return threadinfo.SchedulingState{IsRunnable: true, CPUTicks: uint64(max(0, time.Since(scheduleTime)) / (10 * time.Millisecond))}
	}
	return scheduleTime
}

func TestGetAttrWaitsForATruncatingThreadThatGetsNoProcessor(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		scheduleTime, truncate := fixture.starveThreads(), fixture.newReply()
		fixture.sizes.beginTruncation(truncate, testInode, 1)
		fixture.finishReply(truncate)
		hasWaited, err := fixture.sizes.waitForTruncation(t.Context(), testInode, 2)
		require.NoError(t, err)
		require.True(t, hasWaited)
		require.WithinRange(t, time.Now(), scheduleTime, scheduleTime.Add(replyProcessingTimeout))
	})
}

func TestNotificationWaitsForARecipientThatGetsNoProcessor(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		scheduleTime, lookup := fixture.starveThreads(), fixture.newReply()
		lookup.threadID = 1
		fixture.answerLookup(lookup, newLeasedEntry(syscall.S_IFDIR, 1))
		time.Sleep(2 * replyProcessingTimeout)
		recalled := make(chan time.Duration)
		go func() { recalled <- fixture.recall() }()
		time.Sleep(time.Until(scheduleTime))
		require.Empty(t, fixture.kernel.takeNotifications(), "the thread would start the timeouts after the notification")
		require.Less(t, <-recalled, starvationTime)
		require.Equal(t, []string{"entry a expire_only=true", "attributes 7"}, fixture.kernel.takeNotifications())
	})
}

func TestSchedulingStateIsThatOfTheThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usage unix.Rusage
	for usage.Utime.Nano()+usage.Stime.Nano() < int64(100*time.Millisecond) {
		require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &usage))
	}
	state := threadinfo.ReadSchedulingState(uint32(unix.Gettid()))
	require.True(t, state.IsRunnable)
	require.InDelta(t, (usage.Utime.Nano()+usage.Stime.Nano())/int64(10*time.Millisecond), state.CPUTicks, replyTickCount)
}

func TestRecordsOutlastAStallOfTheirRecipient(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		var hasRun atomic.Bool
		fixture.readScheduling = func(uint32) threadinfo.SchedulingState { return threadinfo.SchedulingState{IsRunnable: !hasRun.Load()} }
		runMaintenance := func() (recordCount int) {
			for range 20 {
				time.Sleep(maintenanceInterval)
				recordCount = fixture.removeExpiredRecords(time.Now())
			}
			return recordCount
		}
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
		runMaintenance()
		hasRun.Store(true)
		fixture.recall()
		require.Equal(t, []string{"entry a expire_only=true", "attributes 7"}, fixture.kernel.takeNotifications())
		require.Zero(t, runMaintenance())
	})
}

func TestRecallWaitsForASlowDropUntilItsLeaseEnds(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		fixture.fillPages(file)
		defer fixture.kernel.block()()
		require.GreaterOrEqual(t, fixture.recall(), volume.LeaseTerm)
	})
}
