package router

import (
	"context"

	"github.com/kivane/kivo/internal/process/wait"
)

// WaitForSession returns the current session once that has not ended. It fails if the router is closed, or while the cluster refuses a new session.
func (router *Router) WaitForSession(ctx context.Context) (*Session, error) {
	for {
		if session := router.Session(); session.Err() == nil {
			return session, nil
		}
		select {
		case <-router.stopped:
			return nil, errClosed
		default:
		}
		if refusal := router.refusal.Load(); refusal != nil {
			return nil, *refusal
		}
		if wait.Sleep(ctx, tickInterval) != nil {
			return nil, ctx.Err()
		}
	}
}
