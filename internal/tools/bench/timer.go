package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

// sleepUntil reports whether deadline arrived before ctx ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return wait.Sleep(ctx, time.Until(deadline)) == nil && ctx.Err() == nil
}

// arrivalTimer makes one worker wait for its requests.
type arrivalTimer interface {
	// waitUntil returns early once the context of the timer has ended.
	waitUntil(due time.Time) error
	Close() error
}

// preciseTimer is a timerfd. An idle Go runtime fires its own timers up to 1 ms late, which would count as latency.
type preciseTimer struct {
	*os.File
	ctx context.Context
}

// newPreciseTimer returns a timer that blocks its thread if isBlocking is set, and otherwise only its goroutine.
func newPreciseTimer(ctx context.Context, isBlocking bool) (arrivalTimer, error) {
	flags := unix.TFD_CLOEXEC
	if !isBlocking {
		flags |= unix.TFD_NONBLOCK
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, flags)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := &preciseTimer{os.NewFile(uintptr(descriptor), "timerfd"), ctx}
	context.AfterFunc(ctx, func() { _ = timer.arm(time.Nanosecond) }) // Fails only if the timer is closed.
	return timer, nil
}

func (t *preciseTimer) arm(delay time.Duration) error {
	connection, err := t.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		err = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil)
	})
	return errors.Join(controlErr, os.NewSyscallError("timerfd_settime", err))
}

func (t *preciseTimer) waitUntil(due time.Time) error {
	delay := time.Until(due)
	if delay <= 0 {
		return nil
	}
	// ctx is checked after arm, which would overwrite the expiry that the end of ctx has set.
	if err := t.arm(delay); err != nil || t.ctx.Err() != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := t.Read(expirationCount[:])
	return err
}
