package mount

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

// orphanedLocks holds the files that were locked when an earlier mount at the same place ended. A process that still
// has one open can write by path through this mount. No request shows its unlock or close, so /proc is searched for the descriptor.
type orphanedLocks struct {
	hasFiles atomic.Bool

	mu sync.Mutex
	// isLocked and indexes describe the entries of the lock record.
	isLocked map[orphanedFile]bool
	indexes  []int
	// descriptorPaths has the descriptors in /proc that the last search found, without those that then were no holder.
	descriptorPaths []string
	search          descriptorSearch
}

type orphanedFile struct{ deviceNumber, inode uint64 }

// addEntry precedes the first findHolder.
func (orphans *orphanedLocks) addEntry(entry supervisor.LockEntry, index int) {
	if !orphans.hasFiles.Swap(true) {
		orphans.isLocked = make(map[orphanedFile]bool)
	}
	orphans.isLocked[orphanedFile{entry.DeviceNumber, entry.Inode}] = true
	orphans.indexes = append(orphans.indexes, index)
}

// findHolder fails while one of the files is open. The first call that finds none returns the indexes of their entries.
func (orphans *orphanedLocks) findHolder() (closedIndexes []int, err error) {
	if !orphans.hasFiles.Load() {
		return nil, nil
	}
	orphans.mu.Lock()
	defer orphans.mu.Unlock()
	if !orphans.hasFiles.Load() {
		return nil, nil // The search that this call waited for has found no holder.
	}
	path := orphans.getHolderLocked()
	if path == "" {
		orphans.descriptorPaths = orphans.search.findDescriptors(orphans.isLockedFile)
		path = orphans.getHolderLocked()
	}
	if path != "" {
		return nil, fmt.Errorf("a lock was lost with the previous mount, and its descriptor %s is still open: %w", path, syscall.EIO)
	}
	orphans.hasFiles.Store(false)
	closedIndexes, orphans.isLocked, orphans.indexes, orphans.search.cpuTimes = orphans.indexes, nil, nil, nil
	return closedIndexes, nil
}

// prepareSearch runs the first search, which visits every descriptor of the host, so that no change has to.
func (orphans *orphanedLocks) prepareSearch() {
	orphans.mu.Lock()
	defer orphans.mu.Unlock()
	if orphans.hasFiles.Load() {
		orphans.descriptorPaths = orphans.search.findDescriptors(orphans.isLockedFile)
	}
}

// getHolderLocked returns one of descriptorPaths, or "". It requires a dead connection: a detached mount that still runs keeps its locks,
// and a device number can be reused.
func (orphans *orphanedLocks) getHolderLocked() string {
	for ; len(orphans.descriptorPaths) > 0; orphans.descriptorPaths = orphans.descriptorPaths[1:] {
		if path := orphans.descriptorPaths[0]; orphans.isLockedFile(unix.AT_FDCWD, path) && supervisor.IsDeadMount(path) {
			return path
		}
	}
	return ""
}

// isLockedFile is a descriptorFilter.
func (orphans *orphanedLocks) isLockedFile(directory int, name string) bool {
	var status unix.Statx_t
	// This sends no request to the descriptor's file system.
	if unix.Statx(directory, name, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) != nil {
		return false
	}
	return orphans.isLocked[orphanedFile{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino}]
}
