package lockclient

import (
	"fmt"
	"maps"

	"github.com/kivane/kivo/internal/volume"
)

// loss describes the lost locks that processes believe they still hold. It is immutable.
type loss struct {
	err error
	// inodes holds the files that were open when a lock was lost.
	inodes map[volume.InodeID]bool
}

func (loss *loss) getInodes() map[volume.InodeID]bool {
	if loss == nil {
		return nil
	}
	return loss.inodes
}

// CheckWritable fails while a process believes that it holds a lock that was
// lost. The lock may guard any file, so the client refuses all writes until then.
// A writer calls it after it has chosen its session.
func (manager *Manager) CheckWritable() error {
	if loss := manager.loss.Load(); loss != nil {
		return loss.err
	}
	return nil
}

// CheckReadable is CheckWritable for the files that were open when the lock was lost, which include
// the locked one. It goes by inode, because all descriptors of a file share the kernel's pages.
func (manager *Manager) CheckReadable(inode volume.InodeID) error {
	if loss := manager.loss.Load(); loss.getInodes()[inode] {
		return loss.err
	}
	return nil
}

// loseOwnersLocked marks the owners whose ranges the log does not hold. It reports whether one of them
// was not lost yet, and recordLoss must then follow.
func (manager *Manager) loseOwnersLocked(table *table) (isChanged bool) {
	for _, owner := range table.owners {
		if table.log.coversAll(owner.ranges) {
			continue
		}
		if table.isMapping() {
			// It guards only its own file, and isLostFor refuses that.
			owner.isLost = true
		} else if !owner.isLost {
			owner.isLost, isChanged = true, true
			manager.mu.lostOwners[owner] = table.target.Inode
			manager.config.Logger.Error(
				"a lock was lost with its session or its new file; all writes, and reads of the files that are open now, fail until it is released or its file is closed",
				"inode", table.target.Inode, "pid", owner.PID)
		}
	}
	return isChanged
}

func (manager *Manager) recordLoss(openInodes []volume.InodeID) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	manager.recordLossLocked(openInodes)
}

func (manager *Manager) recordLossLocked(openInodes []volume.InodeID) {
	inodes := make(map[volume.InodeID]bool, len(openInodes))
	maps.Copy(inodes, manager.loss.Load().getInodes())
	for _, inode := range openInodes {
		inodes[inode] = true
	}
	manager.publishLossLocked(inodes)
}

func (manager *Manager) publishLossLocked(inodes map[volume.InodeID]bool) {
	for owner, inode := range manager.mu.lostOwners {
		err := fmt.Errorf("%w: calls fail until process %d unlocks or closes inode %d", ErrLockLost, owner.PID, inode)
		manager.loss.Store(&loss{err: err, inodes: inodes})
		return
	}
	manager.loss.Store(nil)
}
