package mount

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// starvedThread is always runnable, and gets a processor at scheduleTime.
type starvedThread struct{ scheduleTime time.Time }

func (starvedThread) peekSystemCall() (systemCall, bool) { return systemCall{}, true }

func (thread starvedThread) readCPUTicks() (uint64, bool) {
	return uint64(max(0, time.Since(thread.scheduleTime)) / (10 * time.Millisecond)), true
}

func TestGetAttrWaitsForATruncatingThreadThatGetsNoProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered, caller := &truncation{answerTime: time.Now()}, starvedThread{time.Now().Add(10 * replySlack)}
		hasSlept, err := answered.waitForCaller(t.Context(), caller)
		require.NoError(t, err)
		require.True(t, hasSlept)
		require.WithinRange(t, time.Now(), caller.scheduleTime, caller.scheduleTime.Add(replySlack))
	})
}

func TestCPUTicksAreThoseOfTheThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usage unix.Rusage
	for usage.Utime.Nano()+usage.Stime.Nano() < int64(100*time.Millisecond) {
		require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &usage))
	}
	ticks, isKnown := readCPUTicks(uint32(unix.Gettid()))
	require.True(t, isKnown)
	require.InDelta(t, (usage.Utime.Nano()+usage.Stime.Nano())/int64(10*time.Millisecond), ticks, replyTickCount)
}
