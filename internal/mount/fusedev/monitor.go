package fusedev

import (
	"runtime"
	"time"

	"github.com/kivane/kivo/internal/process/sysmon"
)

const (
	// relaxedMonitorSlack saves 5% of the CPU time of a mount with few requests (journal/mount-cpu.md).
	// A system call that blocks unexpectedly can stall the daemon for three times that long.
	relaxedMonitorSlack = 20 * time.Millisecond
	// promptMonitorTime is how long the monitor keeps its usual period after it was last needed.
	promptMonitorTime = time.Second
)

// monitorPacer slows the runtime's monitor thread down while the daemon does not need it.
type monitorPacer struct {
	setSlack          func(time.Duration) error
	resetOtherThreads func() error
	countThreads      func() int

	isRelaxed bool
	// isUnavailable is set if the daemon may not change the slack.
	isUnavailable bool
	neededTime    time.Time
	// threadCount is from the last reset, or from the start.
	threadCount int
}

func newMonitorPacer() monitorPacer {
	countThreads := func() int {
		count, _ := runtime.ThreadCreateProfile(nil)
		return count
	}
	return monitorPacer{setSlack: sysmon.SetTimerSlack, resetOtherThreads: sysmon.ResetOtherThreads, countThreads: countThreads}
}

func (pacer *monitorPacer) adjustSlack(now time.Time, isNeeded bool) {
	if isNeeded {
		pacer.neededTime = now
	}
	if pacer.isUnavailable {
		return
	}
	if threadCount := pacer.countThreads(); pacer.isRelaxed && threadCount != pacer.threadCount {
		pacer.threadCount = threadCount
		_ = pacer.resetOtherThreads() // It needs the same privilege as setSlack.
	}
	if isRelaxed := now.Sub(pacer.neededTime) >= promptMonitorTime; isRelaxed != pacer.isRelaxed {
		slack := sysmon.DefaultSlack
		if isRelaxed {
			slack = relaxedMonitorSlack
		}
		if err := pacer.setSlack(slack); err == nil {
			pacer.isRelaxed = isRelaxed
		} else if isRelaxed {
			pacer.isUnavailable = true
		}
	}
}
