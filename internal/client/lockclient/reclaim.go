package lockclient

import (
	"sync"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

// AdoptSession makes session the manager's. It returns when every held lock is
// reclaimed or lost, or when session has ended. Nothing may be read or written under session before then.
func (manager *Manager) AdoptSession(session Session) {
	// One list serves all losses, since nothing can be opened until the reclaims are decided.
	var reclaims sync.WaitGroup
	hasLostLock := false
	defer func() {
		if reclaims.Wait(); hasLostLock {
			manager.recordLoss(manager.config.ListOpenInodes())
		}
	}()

	manager.mu.Lock()
	defer manager.mu.Unlock()
	previous := manager.mu.session
	manager.mu.session = session
	clear(manager.mu.enrollments)
	if manager.mu.clientID == 0 {
		manager.mu.clientID = uint64(session.ID())
	}
	for _, table := range manager.mu.tables {
		table.failRequests()
		if table.grant != nil {
			// An answered claim has either logged the locks or lost them.
			if previous != nil && !table.log.isConfirmed {
				table.unclaimedSession = previous.ID()
			}
			manager.endGrantLocked(table)
		}
		table.log, table.needsLease, table.isLeaseRequested = logState{}, false, false
		owned := table.mergeOwnedRanges()
		if session.FollowsEviction() {
			hasLostLock = manager.loseOwnersLocked(table) || hasLostLock
		} else if len(owned) > 0 {
			reclaims.Add(1)
			operation := &metapb.LockOperation{Reclaims: lockrange.EncodeAll(owned), IsReclaimPartial: true, UnclaimedSession: uint64(table.unclaimedSession)}
			manager.submitLocked(table, operation, func() {
				defer reclaims.Done()
				// If this session has ended too, the next one tries again.
				if session.Err() == nil {
					hasLostLock = manager.loseOwnersLocked(table) || hasLostLock
				}
			})
		}
		manager.reconcileLocked(table)
	}
}

// HasLocks reports whether AdoptSession would have a lock to reclaim.
func (manager *Manager) HasLocks() bool {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	for _, table := range manager.mu.tables {
		if len(table.mergeOwnedRanges()) > 0 {
			return true
		}
	}
	return false
}

func (table *table) failRequests() {
	for len(table.requests) > 0 {
		table.finishRequest(table.requests[0], Conflict{}, router.ErrSessionEnded)
	}
}
