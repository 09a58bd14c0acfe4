package virtual

import (
	"cmp"
	"container/list"
	"context"
	"time"
)

// cancelContext is every cancellable context of a simulation. Those of package context would close their channels natively.
type cancelContext struct {
	context.Context
	done       chan struct{}
	err, cause error
	// deadline is zero if it is the parent's.
	deadline time.Time
	timer    *Timer
	// callbacks holds the func() values that run at cancellation, in order.
	callbacks      list.List
	detachCallback func() bool
}

type cancelContextKey struct{}

// findCancelContext returns the context that cancels ctx, or nil.
func findCancelContext(ctx context.Context) *cancelContext {
	if ctx.Done() == nil {
		return nil
	}
	return ctx.Value(cancelContextKey{}).(*cancelContext)
}

func newCancelContext(parent context.Context) *cancelContext {
	child := &cancelContext{Context: parent, done: make(chan struct{})}
	child.detachCallback = addCallback(parent, func() { child.cancel(parent.Err(), Cause(parent)) })
	return child
}

// addCallback calls callback when ctx ends, or at once if it has. remove reports whether it prevented the call.
func addCallback(ctx context.Context, callback func()) (remove func() bool) {
	isPending, element := true, (*list.Element)(nil)
	run := func() {
		isPending = false
		callback()
	}
	owner := findCancelContext(ctx)
	if owner != nil && owner.err != nil {
		run()
	} else if owner != nil {
		element = owner.callbacks.PushBack(run)
	}
	return func() (wasPending bool) {
		if wasPending, isPending = isPending, false; element != nil {
			owner.callbacks.Remove(element)
		}
		return wasPending
	}
}

func (ctx *cancelContext) cancel(err, cause error) {
	if ctx.err != nil {
		return
	}
	ctx.err, ctx.cause = err, cause
	Close(ctx.done)
	if ctx.timer != nil {
		ctx.timer.Stop()
	}
	if ctx.detachCallback != nil {
		ctx.detachCallback()
	}
	for ctx.callbacks.Len() > 0 {
		ctx.callbacks.Remove(ctx.callbacks.Front()).(func())()
	}
}

func (ctx *cancelContext) Done() <-chan struct{} { return ctx.done }

func (ctx *cancelContext) Err() error { return ctx.err }

func (ctx *cancelContext) Deadline() (time.Time, bool) {
	if ctx.deadline.IsZero() {
		return ctx.Context.Deadline()
	}
	return ctx.deadline, true
}

func (ctx *cancelContext) Value(key any) any {
	if key == (cancelContextKey{}) {
		return ctx
	}
	return ctx.Context.Value(key)
}

// Cause replaces context.Cause.
func Cause(ctx context.Context) error {
	if owner := findCancelContext(ctx); owner != nil && owner.cause != nil {
		return owner.cause
	}
	return ctx.Err()
}

// WithCancel replaces context.WithCancel.
func WithCancel(parent context.Context) (context.Context, context.CancelFunc) {
	ctx := newCancelContext(parent)
	return ctx, func() { ctx.cancel(context.Canceled, nil) }
}

// WithCancelCause replaces context.WithCancelCause.
func WithCancelCause(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx := newCancelContext(parent)
	return ctx, func(cause error) { ctx.cancel(context.Canceled, cause) }
}

// WithDeadlineCause replaces context.WithDeadlineCause.
func WithDeadlineCause(parent context.Context, deadline time.Time, cause error) (context.Context, context.CancelFunc) {
	ctx := newCancelContext(parent)
	if inherited, hasDeadline := parent.Deadline(); !hasDeadline || deadline.Before(inherited) {
		expire := func() { ctx.cancel(context.DeadlineExceeded, cmp.Or(cause, context.DeadlineExceeded)) }
		if ctx.deadline = deadline; Until(deadline) <= 0 {
			expire()
		} else if ctx.err == nil {
			ctx.timer = startTimer(Until(deadline), expire)
		}
	}
	return ctx, func() { ctx.cancel(context.Canceled, nil) }
}

// WithDeadline replaces context.WithDeadline.
func WithDeadline(parent context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	return WithDeadlineCause(parent, deadline, nil)
}

// WithTimeout replaces context.WithTimeout.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return WithDeadlineCause(parent, Now().Add(timeout), nil)
}

// WithTimeoutCause replaces context.WithTimeoutCause.
func WithTimeoutCause(parent context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	return WithDeadlineCause(parent, Now().Add(timeout), cause)
}

// AfterContext replaces context.AfterFunc.
func AfterContext(ctx context.Context, run func()) (stop func() bool) {
	process := GetProcess()
	return addCallback(ctx, func() { process.Go(run) })
}
