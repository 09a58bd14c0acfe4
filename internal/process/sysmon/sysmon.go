// Package sysmon slows down the monitor thread of the Go runtime. After any ordinary system call that thread polls
// every 20 µs, and it wakes twice for each timer. In a process that mostly sleeps, that is up to a third of all context switches.
//
// A slow monitor is late to preempt a goroutine, and to pass on the processor of one that blocks in a system call.
package sysmon

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"
)

// DefaultSlack is that of an ordinary Linux thread.
const DefaultSlack = 50 * time.Microsecond

// SetTimerSlack lets each sleep of the monitor last up to slack longer. It needs CAP_SYS_NICE.
// The threads that the monitor starts inherit slack, which delays their timers; see [ResetOtherThreads].
func SetTimerSlack(slack time.Duration) error {
	threads, err := listThreads()
	if err != nil {
		return err
	}
	return setThreadSlack(threads[1], slack)
}

// ResetOtherThreads gives DefaultSlack to every thread that the runtime has started after the monitor.
func ResetOtherThreads() error {
	threads, err := listThreads()
	if err != nil {
		return err
	}
	for _, thread := range threads[2:] {
		if threadErr := setThreadSlack(thread, DefaultSlack); !errors.Is(threadErr, os.ErrNotExist) {
			err = errors.Join(err, threadErr)
		}
	}
	return err
}

// listThreads returns their IDs in the order of their creation. The monitor is the second.
func listThreads() ([]string, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	threads, err := directory.Readdirnames(0)
	if len(threads) < 2 {
		return nil, errors.Join(fmt.Errorf("the process has %d threads, expected at least 2", len(threads)), err)
	}
	return threads, nil
}

func setThreadSlack(thread string, slack time.Duration) error {
	return os.WriteFile("/proc/"+thread+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
}
