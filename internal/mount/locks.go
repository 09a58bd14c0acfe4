package mount

import (
	"math"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// maxLockWaiterCount bounds blocking lock requests, so that workers remain for the unlocks.
const maxLockWaiterCount = supervisor.MaxRequestCount / 2

func decodeLock(input *fuse.LkIn) client.Lock {
	lock := client.Lock{Kind: client.LockKindRecord, Owner: input.Owner, Start: input.Lk.Start, End: input.Lk.End, PID: input.Lk.Pid}
	if input.LkFlags&fuse.LK_FLOCK != 0 {
		lock.Kind = client.LockKindFlock
	}
	switch input.Lk.Typ {
	case syscall.F_RDLCK:
		lock.Mode = client.LockModeShared
	case syscall.F_WRLCK:
		lock.Mode = client.LockModeExclusive
	default:
		lock.Mode = client.LockModeUnlock
	}
	return lock
}

func encodeLock(lock client.Lock) fuse.FileLock {
	encoded := fuse.FileLock{Start: lock.Start, End: min(lock.End, math.MaxInt64), Pid: lock.PID, Typ: syscall.F_UNLCK}
	switch lock.Mode {
	case client.LockModeShared:
		encoded.Typ = syscall.F_RDLCK
	case client.LockModeExclusive:
		encoded.Typ = syscall.F_WRLCK
	default:
	}
	return encoded
}

func (handler *handler) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	_, handle, err := handler.getOpenFile(input.Fh)
	if err != nil {
		return getStatus(err)
	}
	conflict, err := handle.GetLock(handler.ctx, decodeLock(input))
	out.Lk = encodeLock(conflict)
	return getStatus(err)
}

func (handler *handler) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return getStatus(handler.setLock(input.Fh, decodeLock(input), false))
}

func (handler *handler) SetLkw(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	lock := decodeLock(input)
	if lock.Mode == client.LockModeUnlock {
		return getStatus(handler.setLock(input.Fh, lock, false))
	}
	select {
	case handler.lockWaiters <- struct{}{}:
		defer func() { <-handler.lockWaiters }()
		return getStatus(handler.setLock(input.Fh, lock, true))
	default:
		return fuse.Status(syscall.ENOLCK)
	}
}

func (handler *handler) setLock(number uint64, lock client.Lock, isBlocking bool) error {
	isUnlock := lock.Mode == client.LockModeUnlock
	file, handle, err := handler.getOpenFile(number)
	if file != nil && isUnlock && lock.Start == 0 && lock.End >= math.MaxInt64 && file.slot.LockOwner.Load() == encodeLockOwner(lock) {
		handler.forgetLostLock(file)
	}
	if err != nil {
		return err
	}
	defer handler.recordLocks(file)
	if err := handle.SetLock(handler.ctx, lock, isBlocking); err != nil || isUnlock {
		return err
	}
	file.recordLockOwner(lock)
	handler.refreshAfterLock()
	return nil
}

// releaseOwnerLocks drops the POSIX locks of a process that closes any descriptor of the file.
func (handler *handler) releaseOwnerLocks(file *openFile, handle *client.Handle, owner uint64) error {
	defer handler.recordLocks(file)
	return handle.ReleaseOwnerLocks(handler.ctx, owner)
}

// releaseSiblingLocks is releaseOwnerLocks for a file that a previous daemon opened, and that has no handle.
func (handler *handler) releaseSiblingLocks(file *openFile, owner uint64) error {
	handler.cache.mu.Lock()
	siblings := slices.Clone(file.node.pages.files)
	handler.cache.mu.Unlock()
	for _, sibling := range siblings {
		if handle := sibling.handle.Load(); handle != nil && handle.HoldsLocks() {
			return handle.ReleaseOwnerLocks(handler.ctx, owner)
		}
	}
	return nil
}

// recordLocks tells the next daemon whether file holds a lock. It precedes the reply that grants one.
func (handler *handler) recordLocks(file *openFile) {
	file.mu.Lock()
	defer file.mu.Unlock()
	holdsLock := file.handle.Load().HoldsLocks()
	file.slot.HoldsLock.Store(holdsLock)
	if !holdsLock {
		file.slot.LockOwner.Store(0)
	}
}

// severalLockOwners is the Slot.LockOwner of a descriptor whose locks no single unlock releases.
const severalLockOwners = math.MaxUint64

// encodeLockOwner tells the flock of a descriptor from its OFD locks, which have the same owner. The kernel's owners are hashes.
func encodeLockOwner(lock client.Lock) uint64 { return lock.Owner ^ uint64(lock.Kind) }

// recordLockOwner tells the next daemon which unlock ends all locks of file.
func (file *openFile) recordLockOwner(lock client.Lock) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if owner := encodeLockOwner(lock); !file.slot.LockOwner.CompareAndSwap(0, owner) && file.slot.LockOwner.Load() != owner {
		file.slot.LockOwner.Store(severalLockOwners)
	}
}

// forgetLostLock is called when the application releases the locks of file, which a previous daemon may have held.
func (handler *handler) forgetLostLock(file *openFile) {
	if file.isLost && file.slot.HoldsLock.Load() {
		// The writes fail now. Afterwards, stores that were made under the lost lock would land.
		handler.WriteBackMappings()
	}
	handler.files.forgetLostLock(file)
}

// checkReadable precedes a reply with data or attributes of a regular file. The size counts as data: it ends a cached read.
func (fileSystem *fileSystem) checkReadable(inode client.Inode) error {
	return retryAfterRelease(func() error {
		if err := fileSystem.files.checkLocks(); err != nil && fileSystem.files.inheritedInodes[inode] {
			return err
		}
		return fileSystem.inodes.CheckReadable(inode)
	})
}
