package mount

import (
	"slices"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// A file whose writes died with a daemon must not be renamed into place. So a slot of the supervisor's
// table stays dirty, and allocated, until the cluster has the file's changes or the mark of their loss.
// A new daemon marks the file of every dirty slot.

// releasedFlags replaces the open flags in the slot of a file that was closed while it was dirty.
const releasedFlags = ^uint32(0)

// retainDirtySlot ends the open file of slot if that is dirty, and reports whether it is.
func retainDirtySlot(slot *supervisor.Slot) bool {
	if !slot.IsDirty.Load() {
		return false
	}
	slot.ClearPageDeadline()
	slot.OpenFlags.Store(releasedFlags)
	return true
}

// getDirtyFiles returns the open and the released files whose slot is dirty.
func (table *fileTable) getDirtyFiles() (dirty []*openFile) {
	table.mu.RLock()
	defer table.mu.RUnlock()
	for _, files := range [][]*openFile{table.files, table.releasedFiles} {
		for _, file := range files {
			if file != nil && file.slot.IsDirty.Load() {
				dirty = append(dirty, file)
			}
		}
	}
	return dirty
}

// settleFiles cleans the slots of the files for which isSettled holds, and returns the number of dirty ones that remain.
func (table *fileTable) settleFiles(isSettled func(*openFile) bool) (dirtyCount int) {
	for _, file := range table.getDirtyFiles() {
		if !file.settle(isSettled) {
			dirtyCount++
		}
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	table.releasedFiles = slices.DeleteFunc(table.releasedFiles, func(file *openFile) bool {
		isClean := !file.slot.IsDirty.Load()
		if isClean {
			table.freeSlotLocked(file)
		}
		return isClean
	})
	return dirtyCount
}

// settle cleans the slot, and reports whether it could.
func (file *openFile) settle(isSettled func(*openFile) bool) bool {
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.isSlotFreed {
		return true
	}
	if file.startedChanges != file.finishedChanges || !isSettled(file) {
		return false
	}
	// Under a later daemon, fsync and close must still report the loss.
	if handle := file.handle.Load(); handle != nil && handle.HasLostWrites() {
		file.slot.IsLost.Store(true)
	}
	file.slot.IsDirty.Store(false)
	return true
}

func (table *fileTable) freeSlotLocked(file *openFile) {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.isSlotFreed = true
	file.slot.Free()
	table.freeIndexes = append(table.freeIndexes, int(file.number-1))
}

// getFileInode returns the inode that takes the changes of file.
func (fileSystem *fileSystem) getFileInode(file *openFile) client.Inode {
	if handle := file.handle.Load(); handle != nil {
		return handle.Inode()
	}
	return fileSystem.aliases.getInode(file.inode)
}

// markLostWrites records that writes which the kernel has accepted for file will never be stored.
func (fileSystem *fileSystem) markLostWrites(file *openFile) {
	_ = file.bufferChange(func() error {
		fileSystem.inodes.MarkLostWrites(fileSystem.getFileInode(file))
		return nil
	})
}

// markInheritedLosses runs once, before the daemon serves requests.
func (fileSystem *fileSystem) markInheritedLosses() {
	for _, file := range fileSystem.files.getDirtyFiles() {
		fileSystem.markLostWrites(file)
	}
}

func (fileSystem *fileSystem) isSettled(file *openFile) bool {
	return fileSystem.inodes.IsSettled(fileSystem.getFileInode(file))
}
