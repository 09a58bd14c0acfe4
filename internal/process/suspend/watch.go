package suspend

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Watch calls onResume after each suspend, without polling. stop returns when no call is running or will start.
func Watch(onResume func()) (stop func(), err error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the timer that detects a resume: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	// The timer never expires. A read fails with ECANCELED after each resume or step of the wall clock.
	expiry := &unix.ItimerSpec{Value: unix.NsecToTimespec(math.MaxInt64)}
	if err := unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, expiry, nil); err != nil {
		return nil, errors.Join(fmt.Errorf("start the timer that detects a resume: %w", err), timer.Close())
	}
	stopped, lastOffset := make(chan struct{}), processTracker.update(time.Now()).bootClockOffset
	go func() {
		defer close(stopped)
		for {
			if _, err := timer.Read(make([]byte, 8)); !errors.Is(err, unix.ECANCELED) {
				return
			}
			if offset := processTracker.update(time.Now()).bootClockOffset; offset != lastOffset {
				lastOffset = offset
				onResume()
			}
		}
	}()
	return func() {
		_ = timer.Close()
		<-stopped
	}, nil
}
