package mount

import (
	"cmp"
	"math"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

const (
	// maxLockWaiterCount bounds blocking lock requests.
	maxLockWaiterCount  = 4096
	releasePollInterval = time.Millisecond
	opcodeFlush         = 25
)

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
	file, handle, err := handler.getOpenFile(input.Fh)
	if err != nil {
		return getStatus(err)
	}
	handler.waitForReleases(file)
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
	file := handler.files.getFile(number)
	if file == nil {
		return syscall.EBADF
	}
	if lock.Mode == client.LockModeUnlock {
		return handler.unlockRange(file, lock)
	}
	handler.waitForReleases(file)
	inode, owner := handler.getFileInode(file), getLockOwner(lock)
	if _, isLost := handler.files.locks.findLock(inode, owner); isLost {
		return errLockLost
	}
	handle, err := file.getHandle(handler.ctx, handler.fileSystem)
	if err != nil {
		return err
	}
	if lock.Kind == client.LockKindFlock && lock.Mode == client.LockModeExclusive {
		// An upgrade releases the shared lock before it waits, and the record must show that meanwhile.
		if held := handle.ListLockRanges(lock); len(held) > 0 && held[0].Mode == client.LockModeShared {
			if err := handler.unlockRange(file, client.Lock{Kind: lock.Kind, Owner: lock.Owner, End: client.LockToEnd}); err != nil {
				return err
			}
		}
	}
	if err := handle.SetLock(handler.ctx, lock, isBlocking); err != nil {
		return err
	}
	handler.refreshAfterLock()
	return handler.recordLocks(handle, lock, lockGrant{unique: handler.prefix.Header.Unique, fileNumber: file.number})
}

// unlockRange needs no session if a previous daemon granted the lock. It also serves the close of any
// descriptor, which drops the POSIX locks of its process, through whichever descriptor they were taken.
func (handler *handler) unlockRange(file *openFile, unlock client.Lock) error {
	inode := handler.getFileInode(file)
	number, isLost := handler.files.locks.findLock(inode, getLockOwner(unlock))
	if isLost {
		// The writes fail now. Afterwards, stores that were made under the lost lock would land.
		handler.WriteBackMappings()
		return cmp.Or(handler.files.locks.releaseLostRange(inode, unlock), errLockLost)
	}
	handle := file.handle.Load()
	if holder := handler.files.getFile(number); handle == nil && holder != nil {
		handle = holder.handle.Load()
	}
	if handle == nil {
		return nil
	}
	return cmp.Or(handle.SetLock(handler.ctx, unlock, false), handler.recordLocks(handle, unlock, lockGrant{}))
}

// releaseOwnerLocks drops the POSIX locks of a process that closes any descriptor of the file.
func (handler *handler) releaseOwnerLocks(file *openFile, owner uint64) error {
	return handler.unlockRange(file, client.Lock{Kind: client.LockKindRecord, Owner: owner, End: client.LockToEnd})
}

// unlockWithoutSession applies an unlock or a close that a restarted daemon fails for lack of a session. No program repeats those.
func (handler *handler) unlockWithoutSession(header *fuse.InHeader) {
	file := handler.files.getFile(handler.prefix.FileHandle)
	if file == nil {
		return
	}
	if header.Opcode == opcodeFlush {
		_ = handler.releaseOwnerLocks(file, (*fuse.FlushIn)(unsafe.Pointer(header)).LockOwner)
	} else if lock := decodeLock((*fuse.LkIn)(unsafe.Pointer(header))); handler.prefix.IsLockRequest() && lock.Mode == client.LockModeUnlock {
		_ = handler.unlockRange(file, lock)
	}
}

func (handler *handler) recordLocks(handle *client.Handle, lock client.Lock, grant lockGrant) error {
	return handler.files.locks.recordRanges(handle.Inode(), getLockOwner(lock), grant, func() []client.Lock { return handle.ListLockRanges(lock) })
}

// releaseFileLocks ends the flock and the OFD locks of a file at its RELEASE. Its FLUSH has committed what they guard.
func (handler *handler) releaseFileLocks(file *openFile) {
	inode := handler.getFileInode(file)
	if handler.files.locks.listFiles(inode)[file.number] {
		// See unlockRange.
		handler.WriteBackMappings()
	}
	if handle := file.handle.Load(); handle != nil {
		handle.DropLocks()
	}
	if err := handler.files.locks.releaseFile(inode, file.number); err != nil {
		handler.logger.Error("a released lock stays in the lock record", "inode", inode, "error", err)
	}
}

// waitForReleases orders a lock request after the closes that have returned. Their RELEASE is asynchronous, so
// the request could meet a lock that no process holds, or inherit it: the kernel reuses a closed file's owner ID.
//
// A FLUSH precedes it, but does not say whether a RELEASE follows.
func (handler *handler) waitForReleases(file *openFile) {
	inode, startTime := handler.getFileInode(file), time.Now()
	for hasReadReleases := false; ; time.Sleep(releasePollInterval) {
		others := handler.files.locks.listFiles(inode)
		delete(others, file.number)
		// A previous daemon may have served the FLUSH.
		if !hasReadReleases && len(others) > 0 && (handler.isRestart || handler.wasFlushed(others, time.Time{})) {
			handler.waitForQueuedReleases(handler.ctx, file)
			hasReadReleases = true
		}
		if len(others) == 0 || !handler.isReleasing(others) && (time.Since(startTime) >= releaseGraceTime || !handler.wasFlushed(others, time.Now().Add(-releaseGraceTime))) {
			return
		}
	}
}

// wasFlushed reports whether a key of numbers is a file with a FLUSH after startTime.
func (handler *handler) wasFlushed(numbers map[uint64]bool, startTime time.Time) bool {
	for number := range numbers {
		if file := handler.files.getFile(number); file != nil {
			if flushTime := file.flushTime.Load(); flushTime != nil && flushTime.After(startTime) {
				return true
			}
		}
	}
	return false
}

// isReleasing reports whether a key of numbers is a file whose RELEASE a worker has read.
func (handler *handler) isReleasing(numbers map[uint64]bool) bool {
	prefixes := handler.table.GetRequestPrefixes()
	for index := range prefixes {
		if atomic.LoadUint32(&prefixes[index].Header.Opcode) == fusedev.OpcodeRelease {
			if _, isListed := numbers[prefixes[index].FileHandle]; isListed {
				return true
			}
		}
	}
	return false
}

// checkReadable precedes a reply with data or attributes of a regular file. The size counts as data: it ends a cached read.
func (fileSystem *fileSystem) checkReadable(inode client.Inode) error {
	return retryAfterRelease(func() error {
		if err := fileSystem.files.locks.checkLostLocks(); err != nil && fileSystem.files.inheritedInodes[inode] {
			return err
		}
		return fileSystem.inodes.CheckReadable(inode)
	})
}
