package lockclient

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/lockrange"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
)

// CheckWritable fails while a process believes that it holds a lock that was
// lost. The lock may guard any file, so the client refuses all writes until then.
// A writer calls it after it has chosen its session.
func (manager *Manager) CheckWritable() error {
	if err := manager.lostError.Load(); err != nil {
		return *err
	}
	return nil
}

// PrepareSession is the router.Config hook of the same name.
func (manager *Manager) PrepareSession(session *router.Session) { manager.AdoptSession(session) }

// AdoptSession makes session the manager's. It returns when every held lock is
// reclaimed or lost, or when session has ended. Nothing may be written under session before then.
func (manager *Manager) AdoptSession(session Session) {
	var reclaims sync.WaitGroup
	defer reclaims.Wait()

	manager.mu.Lock()
	defer manager.mu.Unlock()
	manager.mu.session = session
	if manager.mu.clientID == 0 {
		manager.mu.clientID = uint64(session.ID())
	}
	for _, table := range manager.mu.tables {
		table.failRequests()
		table.log = logState{}
		owned := table.mergeOwnedRanges()
		if session.FollowsEviction() {
			manager.loseOwnersLocked(table)
		} else if len(owned) > 0 {
			reclaims.Add(1)
			manager.submitLocked(table, &metapb.LockOperation{Reclaims: lockrange.EncodeAll(owned)}, func() {
				defer reclaims.Done()
				// If this session has ended too, the next one tries again.
				isMissing := func(held lockrange.Range) bool { return !table.log.usable.Covers(held) }
				if session.Err() == nil && slices.ContainsFunc(owned, isMissing) {
					manager.loseOwnersLocked(table)
				}
			})
		}
		manager.reconcileLocked(table)
	}
}

func (table *table) failRequests() {
	for len(table.requests) > 0 {
		table.finishRequest(table.requests[0], Conflict{}, router.ErrSessionEnded)
	}
}

func (manager *Manager) loseOwnersLocked(table *table) {
	for _, owner := range table.owners {
		if !owner.isLost {
			owner.isLost = true
			manager.mu.lostOwners[owner] = table.target.Inode
			manager.logger.Error("a lock was lost with its session; all writes fail until it is released or its file is closed",
				"inode", table.target.Inode, "pid", owner.PID)
		}
	}
	manager.publishLostErrorLocked()
}

func (manager *Manager) publishLostErrorLocked() {
	for owner, inode := range manager.mu.lostOwners {
		err := fmt.Errorf("%w: writes fail until process %d unlocks or closes inode %d", ErrLockLost, owner.PID, inode)
		manager.lostError.Store(&err)
		return
	}
	manager.lostError.Store(nil)
}
