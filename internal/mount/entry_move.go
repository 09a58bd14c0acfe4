package mount

import (
	"context"
	"errors"
	"slices"
	"strings"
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
		if isCurrent, _ := handler.resolvesTo(handler.ctx, name, move.directory); !isCurrent {
			// The directory has moved again during the wait for the rename lock.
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
	// target may be outdated since its lookup.
	handler.directoryWatcher.markDisplaced(move.directory)
	return fuse.OK
}

// retryAfterMove reports whether the lookup of name that is in progress must fail with ESTALE. The kernel then repeats its path walk without a lock,
// and a [walkBarrier] stops that before name until directory has its current position. No retry is left after that, so it waits for the rest of the path too.
func (handler *handler) retryAfterMove(directory client.Inode, name client.Name, threadID uint32) bool {
	watcher, attributes, names := handler.directoryWatcher, handler.cache.attributes, handler.cache.names
	if !handler.isFirstLookup() || handler.tree.HasUnconfirmedMove(threadID) {
		return false
	}
	spent, isClaimed := names.claimKernelRetry(threadID)
	if !isClaimed {
		return false
	}
	barrier := attributes.addBarrier(name.Directory, threadID)
	attributes.expireAttributes(name.Directory)
	go func() {
		defer attributes.releaseBarrier(barrier)
		ctx, cancel := context.WithTimeout(context.Background(), maxEntryMoveTime)
		defer cancel()
		if watcher.waitForPosition(ctx, directory) && !spent.call.MayBeRename() && watcher.correctPathSuffix(ctx, directory, name.Name, spent.call.Paths[0]) {
			// Only a second race can fail the retry now. An identical later call is indistinguishable from it, and needs a retry of its own.
			names.shortenKernelRetry(threadID, spent, time.Now().Add(replyProcessingTimeout))
		}
	}()
	return true
}

// correctPathSuffix corrects the positions of the directories that path may lead through after directory, which a walk has found under name.
// It reports whether those are known to be all that the walk will pass.
func (watcher *directoryWatcher) correctPathSuffix(ctx context.Context, directory client.Inode, name, path string) (isComplete bool) {
	components := slices.DeleteFunc(strings.Split(path, "/"), func(component string) bool { return component == "" || component == "." })
	// If path lacks name, a symbolic link has led to it, and any component may be that link.
	hasName := slices.Contains(components, name)
	isComplete = hasName
	for index, component := range components {
		if component == name || !hasName {
			isComplete = watcher.correctDescendants(ctx, directory, components[index+1:]) && isComplete
		}
	}
	return isComplete
}

// correctDescendants follows components from directory. It reports false at a symbolic link, at "..", and after a failure.
func (watcher *directoryWatcher) correctDescendants(ctx context.Context, directory client.Inode, components []string) bool {
	fileSystem := watcher.fileSystem
	for _, component := range components {
		if component == ".." {
			return false
		}
		entry, err := fileSystem.inodes.LookupName(ctx, directory, component)
		if err != nil {
			return errors.Is(err, syscall.ENOENT)
		}
		if !entry.IsDirectory() {
			return entry.Mode&syscall.S_IFMT != syscall.S_IFLNK
		}
		if fileSystem.tree.MayHaveOtherParent(entry.Inode, directory) && !watcher.waitForPosition(ctx, entry.Inode) {
			return false
		}
		directory = entry.Inode
	}
	return true
}

// waitForPosition repeats correctPosition, and reports whether that has succeeded.
// An attempt does not count if a rename of the supervisor is still waiting for its locks.
func (watcher *directoryWatcher) waitForPosition(ctx context.Context, directory client.Inode) bool {
	const maxAttemptCount = 3
	for attemptCount := 0; attemptCount < maxAttemptCount && ctx.Err() == nil; {
		if watcher.correctPosition(ctx, directory, false) == nil {
			return true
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
	return false
}
