package router

import (
	"context"
	"sync"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

// moveLock serializes one session's uses of the cluster's directory-move lock.
type moveLock struct {
	semaphore chan struct{}
	// lastTicket is guarded by semaphore.
	lastTicket uint64
}

// LockDirectoryMoves takes the cluster-wide lock for directory moves between
// parents. The lock is given away only after unlock, which does not block, or
// after the session has been fenced in every shard.
func (session *Session) LockDirectoryMoves(ctx context.Context) (unlock func(), err error) {
	lock := &session.moveLock
	select {
	case lock.semaphore <- struct{}{}:
	case <-session.Done():
		return nil, session.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	lock.lastTicket++
	request := &controlpb.MoveLockRequest{Token: session.Token(), Ticket: lock.lastTicket}
	unlock = sync.OnceFunc(func() {
		// The next ticket supersedes this one, so it need not wait for the release.
		<-lock.semaphore
		session.startGoroutine(func() {
			if _, _, err := callControl(session.ctx, session.router.control, controlpb.ControlClient.UnlockMoves, request); err != nil {
				session.endWithError(err)
			}
		})
	})

	callContext, cancel := context.WithCancel(session.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	for {
		response, _, err := callControl(callContext, session.router.control, controlpb.ControlClient.LockMoves, request)
		if response.GetIsHeld() {
			return unlock, nil
		}
		if err != nil {
			unlock()
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			session.endWithError(err)
			return nil, session.Err()
		}
	}
}
