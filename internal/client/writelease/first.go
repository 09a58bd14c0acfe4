package writelease

import (
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// AddFirst makes grant the current lease of inode, whose create is in flight. It returns the lease with one use.
func (manager *Manager) AddFirst(
	session *router.Session, inode volume.InodeID, grant *metapb.WriteLease, stream router.Stream, term *router.Lease,
) *Lease {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	first := manager.addLeaseLocked(session, grant, stream, term)
	if first.inode, first.useCount, first.isFirst = inode, 1, true; !first.IsRecalled() {
		manager.files[inode] = &fileState{current: first}
	}
	return first
}

// DeferRequests delays the requests for leases of inode until ResumeRequests, because no replica may have the file yet.
// It must precede every Acquire of inode.
func (manager *Manager) DeferRequests(inode volume.InodeID) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	file := manager.files[inode]
	if file == nil {
		file = &fileState{}
		manager.files[inode] = file
	}
	// The waiters of a request that ends without a lease start again.
	file.request = &request{done: make(chan struct{}), pinAdded: make(chan struct{})}
}

// ResumeRequests ends DeferRequests.
func (manager *Manager) ResumeRequests(inode volume.InodeID) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	file := manager.files[inode]
	close(file.request.done)
	file.request = nil
	manager.pruneLocked(inode)
}
