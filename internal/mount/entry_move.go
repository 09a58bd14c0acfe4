package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// entryMove is a rename by the supervisor that only brings the kernel's entry of a directory to the name that it has in the volume.
// A lookup cannot do that while the rename lock is busy, because __d_unalias does not wait. No rename of the supervisor reaches a shard.
type entryMove struct {
	pathComponent
	// source is set once a lookup of that rename has been resolved to the directory.
	source atomic.Pointer[client.Name]
	// done is closed when the rename has returned err.
	done chan struct{}
	err  error
}

// moveByRename moves the first directory of path that the kernel may have under another parent. The caller holds walkSlot.
func (watcher *directoryWatcher) moveByRename(path []pathComponent) error {
	fileSystem := watcher.fileSystem
	for _, component := range path {
		if !fileSystem.tree.MayHaveOtherParent(component.directory, component.name.Directory) {
			continue
		}
		move := &entryMove{pathComponent: component, done: make(chan struct{})}
		if watcher.lacksFileHandles.Load() || !watcher.move.CompareAndSwap(nil, move) {
			break
		}
		go func() {
			move.err = watcher.link.MoveEntry(uint64(move.directory), fileSystem.cache.getNodeID(move.name.Directory), move.name.Name)
			watcher.move.Store(nil)
			close(move.done)
		}()
		if !wait.UntilClosed(move.done, maxWalkBarrierTime) {
			return syscall.ETIMEDOUT
		}
		if errors.Is(move.err, syscall.EPERM) {
			watcher.lacksFileHandles.Store(true)
		}
		return move.err
	}
	return syscall.EAGAIN
}

// serveMoveLookup answers the lookups of an [entryMove] as if the directory still had its old name. It reports false for any other.
func (handler *handler) serveMoveLookup(name client.Name, threadID uint32, out *fuse.EntryOut) (_ fuse.Status, isServed bool) {
	move := handler.directoryWatcher.move.Load()
	if move == nil || !isSupervisorThread(threadID) {
		return fuse.OK, false
	}
	if call := handler.caller.GetSystemCall(); !call.IsKnown || !call.MayBeRename() {
		return fuse.OK, false
	}
	if name == move.name {
		if handler.aliases.FindReusedInode(name) == move.directory {
			// Programs may have entered that alias.
			return fuse.Status(supervisor.ErrRevalidation), true
		}
		handler.recordAbsence(name)
		return fuse.OK, true
	}
	attributes, err := handler.inodes.GetPermissions(handler.ctx, move.directory)
	if current := handler.getResolvedInode(name); err != nil || current != 0 && current != move.directory {
		// Any other answer would invalidate the entry that the name has.
		return fuse.Status(supervisor.ErrRevalidation), true
	}
	handler.fillEntry(move.directory, &client.Entry{Attributes: attributes}, out)
	handler.tree.CountRevalidation(move.directory)
	handler.names.AddCreatedName(name, move.directory)
	move.source.Store(&name)
	return fuse.OK, true
}

// finishEntryMove answers the RENAME of the supervisor.
func (handler *handler) finishEntryMove(source, target client.Name) fuse.Status {
	defer handler.noteDirectoryLocks(source.Directory, target.Directory)()
	move := handler.directoryWatcher.move.Load()
	if move == nil || target != move.name {
		return fuse.EBUSY
	}
	// A timeout would move with the entry.
	entry, _, _ := handler.cache.names.getEntry(source)
	if resolved := move.source.Load(); resolved == nil || *resolved != source || time.Now().Before(entry.expiry) {
		return fuse.EBUSY
	}
	handler.names.RemoveName(source)
	handler.names.AddMovedName(target, move.directory)
	handler.tree.SetPosition(move.directory, target)
	// target may be outdated after the wait for the lock.
	handler.directoryWatcher.markDisplaced(move.directory)
	return fuse.OK
}

// retryAfterMove reports whether the lookup in progress must fail with ESTALE. The kernel then repeats its path
// walk without a lock, and a [walkBarrier] stops that in parent until directory has its current position.
func (handler *handler) retryAfterMove(directory, parent client.Inode, threadID uint32) bool {
	watcher, attributes := handler.directoryWatcher, handler.cache.attributes
	if !handler.isFirstLookup() || handler.tree.HasUnconfirmedMove(threadID) || !handler.cache.names.claimKernelRetry(threadID) {
		return false
	}
	barrier := attributes.addBarrier(parent, threadID)
	attributes.expireAttributes(parent)
	go func() {
		defer attributes.releaseBarrier(barrier)
		ctx, cancel := context.WithTimeout(context.Background(), maxEntryMoveTime)
		defer cancel()
		watcher.waitForPosition(ctx, directory)
	}()
	return true
}

// waitForPosition repeats correctPosition. An attempt does not count if a rename of the supervisor is still waiting for its locks.
func (watcher *directoryWatcher) waitForPosition(ctx context.Context, directory client.Inode) {
	const maxAttemptCount = 3
	for attemptCount := 0; attemptCount < maxAttemptCount && ctx.Err() == nil; {
		if watcher.correctPosition(ctx, directory, false) == nil {
			return
		}
		if move := watcher.move.Load(); move == nil {
			attemptCount++
		} else {
			select {
			case <-move.done:
			case <-ctx.Done():
			}
		}
	}
}
