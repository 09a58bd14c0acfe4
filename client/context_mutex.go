package client

import "context"

// contextMutex is a mutex that may be held during network waits: a wait for it ends with its context.
type contextMutex chan struct{}

func newContextMutex() contextMutex { return make(contextMutex, 1) }

func (mutex contextMutex) lock(ctx context.Context) error {
	select {
	case mutex <- struct{}{}:
		return nil
	default:
	}
	select {
	case mutex <- struct{}{}:
		return nil
	case <-ctx.Done():
		return convertError(ctx.Err())
	}
}

func (mutex contextMutex) unlock() { <-mutex }
