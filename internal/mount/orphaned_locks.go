package mount

import (
	"fmt"
	"os"
	"path/filepath"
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
	// holderPath is the descriptor in /proc that the last search found.
	holderPath string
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
	if !orphans.isHolder(orphans.holderPath) {
		orphans.holderPath = orphans.searchProcesses()
	}
	if orphans.holderPath != "" {
		return nil, fmt.Errorf("a lock was lost with the previous mount, and its descriptor %s is still open: %w", orphans.holderPath, syscall.EIO)
	}
	orphans.hasFiles.Store(false)
	closedIndexes, orphans.isLocked, orphans.indexes = orphans.indexes, nil, nil
	return closedIndexes, nil
}

func (orphans *orphanedLocks) searchProcesses() string {
	processes, _ := filepath.Glob("/proc/[0-9]*") // Only a malformed pattern fails.
	for _, process := range processes {
		descriptors, _ := os.ReadDir(process + "/fd") // The process may have exited.
		for _, descriptor := range descriptors {
			if path := process + "/fd/" + descriptor.Name(); orphans.isHolder(path) {
				return path
			}
		}
	}
	return ""
}

// isHolder requires a dead connection: a detached mount that still runs keeps its locks, and a device number can be reused.
func (orphans *orphanedLocks) isHolder(path string) bool {
	var status unix.Statx_t
	// This sends no request to the descriptor's file system.
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) != nil {
		return false
	}
	return orphans.isLocked[orphanedFile{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino}] && supervisor.IsDeadMount(path)
}
