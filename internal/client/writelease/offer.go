package writelease

import (
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/volume"
)

// offerLifetime bounds the time between a lookup and the create that uses its lease.
const offerLifetime = 250 * time.Millisecond

// offer is a lease on a name that came with the reply to a lookup. It has no use, so a recall returns it at once.
type offer struct {
	lease *Lease
	timer *time.Timer
}

// HandleOffer implements router.Config.OnNameLease.
func (manager *Manager) HandleOffer(session *router.Session, name volume.Key, reply router.Reply) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	added := &offer{lease: manager.addLeaseLocked(session, reply)}
	added.timer = time.AfterFunc(offerLifetime, func() {
		manager.mu.Lock()
		defer manager.mu.Unlock()
		if manager.offers[name] == added {
			delete(manager.offers, name)
		}
		if added.lease.inode == 0 {
			added.lease.returnIfUnusedLocked()
		}
	})
	manager.offers[name] = added
}

// takeOffer makes the offer of name the current lease of the new file inode, with one use. It returns nil if there is none.
func (manager *Manager) takeOffer(name volume.Key, inode volume.InodeID) *Lease {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	taken := manager.offers[name]
	if taken == nil || taken.lease.IsRecalled() || !taken.lease.term.IsValid() {
		return nil
	}
	taken.timer.Stop()
	delete(manager.offers, name)
	taken.lease.inode, taken.lease.useCount = inode, 1
	manager.files[inode] = &fileState{current: taken.lease}
	return taken.lease
}
