package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
)

// ErrAbandoned is a cancellation cause for a caller that will not look at the result, such as a
// killed process. A change that was already sent then returns EINTR at once, and may still take effect.
var ErrAbandoned = errors.New("the caller abandoned the call")

// GetErrno returns the errno in err: 0 for nil, and EIO if there is none.
func GetErrno(err error) syscall.Errno {
	if errno, hasErrno := errors.AsType[syscall.Errno](err); hasErrno || err == nil {
		return errno
	}
	return syscall.EIO
}

// causeError is an errno with the failure that it represents.
type causeError struct {
	errno syscall.Errno
	cause error
}

func (err *causeError) Error() string   { return err.errno.Error() + ": " + err.cause.Error() }
func (err *causeError) Unwrap() []error { return []error{err.errno, err.cause} }

// convertError gives err its errno. An errno deeper in err, such as that of a socket, is not the call's.
func convertError(err error) error {
	switch err.(type) { //nolint:errorlint // Only the outermost error counts.
	case nil, syscall.Errno, *causeError:
		return err
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return &causeError{syscall.EINTR, err}
	case errors.Is(err, chunkclient.ErrNoSpace), errors.Is(err, syscall.ENOSPC):
		return &causeError{syscall.ENOSPC, err}
	case errors.Is(err, syscall.EDQUOT):
		return &causeError{syscall.EDQUOT, err}
	default:
		return &causeError{syscall.EIO, err}
	}
}

// runMutation calls mutate unless ctx has ended. From then on only ErrAbandoned
// cancels it, so that a change that takes effect is never reported as interrupted.
func runMutation(ctx context.Context, mutate func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return convertError(err)
	}
	return runUninterrupted(ctx, mutate)
}

func runUninterrupted(ctx context.Context, run func(context.Context) error) error {
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrAbandoned) {
			cancel()
		}
	})()
	return convertError(run(detached))
}
