package mount

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

// walkBarrier delays the path walks through one directory until the kernel has moved its renamed subdirectories.
//
// A walk that reaches an outdated entry makes d_invalidate detach the mounts below it, and no reply to its LOOKUP can prevent that.
// But may_lookup first checks the permissions of the parent, before it has taken the entry or any lock.
// So the parent's attributes get no timeout during a barrier, and its GETATTR waits.
type walkBarrier struct {
	parent client.Inode
	// subdirectories may have been renamed. The watcher's mutex guards them until a scan takes the barrier.
	subdirectories []client.Inode
	// threadID, if not 0, is the only thread that waits. It is repeating a path walk, and so holds no lock; see retryAfterMove.
	threadID uint32
	// checked is closed when the supervisor's walks have ended or wait for a kernel lock, and released when they have ended.
	checked, released chan struct{}
}

// addBarrier returns a barrier that takes effect once the attributes of parent are revoked.
func (cache *attributeCache) addBarrier(parent client.Inode, threadID uint32) *walkBarrier {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	barrier := &walkBarrier{parent: parent, threadID: threadID, checked: make(chan struct{}), released: make(chan struct{})}
	cache.barriers[parent] = append(cache.barriers[parent], barrier)
	return barrier
}

func (cache *attributeCache) releaseBarrier(barrier *walkBarrier) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if others := slices.DeleteFunc(cache.barriers[barrier.parent], func(other *walkBarrier) bool { return other == barrier }); len(others) > 0 {
		cache.barriers[barrier.parent] = others
	} else {
		delete(cache.barriers, barrier.parent)
	}
	close(barrier.released)
}

func (cache *attributeCache) listBarriers(parent client.Inode) []*walkBarrier {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.Clone(cache.barriers[parent])
}

// waitForBarriers starts a GETATTR of identity. A later barrier does not extend the wait: its rename is concurrent with the call.
func (handler *handler) waitForBarriers(identity client.Inode, threadID uint32) {
	barriers := handler.cache.attributes.listBarriers(identity)
	if len(barriers) == 0 || isSupervisorThread(threadID) {
		return
	}
	for _, barrier := range barriers {
		if barrier.threadID == threadID && threadID != 0 {
			handler.waitForClose(barrier.released)
			handler.reply.fetchTime = time.Now()
		}
	}
	if barriers = slices.DeleteFunc(barriers, func(barrier *walkBarrier) bool { return barrier.threadID != 0 }); len(barriers) == 0 {
		return
	}
	handler.directoryWatcher.recordWaiter(identity)
	deadline := time.Now().Add(directoryLockTimeout)
	isOutstanding := func(barrier *walkBarrier) bool { return !wait.UntilClosed(barrier.released, time.Until(deadline)) }
	if slices.ContainsFunc(barriers, isOutstanding) {
		// may_create and may_delete check the permissions under the directory's lock, which the recall's notification
		// and the supervisor's lookup need. A caller without that lock may still hold another one of the supervisor's walk.
		holdsNoLock := handler.caller.IsInPathWalk(handler.ctx)
		mayWait := holdsNoLock || handler.excludesRenames(identity)
		for _, barrier := range barriers {
			if holdsNoLock {
				handler.waitForClose(barrier.released)
			} else if mayWait {
				handler.waitForClose(barrier.checked)
			}
		}
	}
	handler.reply.fetchTime = time.Now()
}

// waitForClose ends early only if the caller is killed.
func (handler *handler) waitForClose(channel <-chan struct{}) {
	select {
	case <-channel:
	case <-handler.ctx.Done():
	}
}
