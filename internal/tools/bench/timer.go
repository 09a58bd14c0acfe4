package bench

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

// sleepUntil reports whether deadline arrived before ctx ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return wait.Sleep(ctx, time.Until(deadline)) == nil && ctx.Err() == nil
}

// arrivalTimer is a timerfd. An idle Go runtime fires its own timers up to 1 ms late, which would count as latency.
type arrivalTimer struct {
	descriptor int
	file       *os.File
}

func newArrivalTimer() (*arrivalTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &arrivalTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// waitUntil fails with os.ErrDeadlineExceeded once interrupt has been called.
func (t *arrivalTimer) waitUntil(due time.Time) error {
	delay := time.Until(due)
	if delay <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

// interrupt has no effect on a closed timer.
func (t *arrivalTimer) interrupt() { _ = t.file.SetReadDeadline(time.Now()) }
