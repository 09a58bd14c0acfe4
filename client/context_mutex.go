package client

import "context"

// contextMutex is a mutex that may be held during network waits: a wait for it ends with its context.
type contextMutex chan struct{}

func newContextMutex() contextMutex { return make(contextMutex, 1) }

func (mu contextMutex) lock(ctx context.Context) error {
	select {
	case mu <- struct{}{}:
		return nil
	default:
	}
	select {
	case mu <- struct{}{}:
		return nil
	case <-ctx.Done():
		return convertError(ctx.Err())
	}
}

func (mu contextMutex) unlock() { <-mu }
