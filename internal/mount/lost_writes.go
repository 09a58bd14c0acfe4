package mount

import (
	"slices"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// A file whose writes died with a daemon must not be renamed into place. So a slot of the supervisor's
// table stays dirty, and allocated, until the cluster has the file's changes or the mark of their loss.
// A new daemon marks the file of every dirty slot. A slot also stays allocated until an fsync has reported its loss.

// releasedFlags replaces the open flags in the slot of a file that was closed while it was dirty.
const releasedFlags = ^uint32(0)

// isSlotNeeded reports whether the next daemon needs slot even if its descriptor is closed.
func isSlotNeeded(slot *supervisor.Slot) bool {
	return slot.IsDirty.Load() || slot.HasUnsyncedLoss.Load()
}

// retainDirtySlot ends the open file of slot if that is still needed, and reports whether it is.
func retainDirtySlot(slot *supervisor.Slot) bool {
	if !isSlotNeeded(slot) {
		return false
	}
	slot.ClearPageDeadline()
	slot.OpenFlags.Store(releasedFlags)
	return true
}

// markUnansweredWriteBacks dirties the slots of the write-backs that the previous daemon had read, but not begun, when it died.
func markUnansweredWriteBacks(shared *supervisor.HandleTable) {
	slots := shared.GetSlots()
	for _, prefix := range shared.GetRequestPrefixes() {
		if index := prefix.FileHandle - 1; prefix.IsWriteBack() && index < uint64(len(slots)) {
			slots[index].IsDirty.Store(true)
		}
	}
}

// getDirtyFiles returns the open and the released files whose slot is dirty or has an unsynced loss.
func (table *fileTable) getDirtyFiles() (dirty []*openFile) {
	table.mu.RLock()
	defer table.mu.RUnlock()
	for _, files := range [][]*openFile{table.files, table.releasedFiles} {
		for _, file := range files {
			if file != nil && isSlotNeeded(file.slot) {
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
		isClean := !isSlotNeeded(file.slot)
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
	return fileSystem.aliases.GetInode(file.inode)
}

// markLostWrites records that writes which the kernel has accepted for file will never be stored. Its slot must be dirty.
func (fileSystem *fileSystem) markLostWrites(file *openFile) {
	fileSystem.inodes.MarkLostWrites(fileSystem.getFileInode(file))
	// The kernel writes a page back through any descriptor, and only those with a handle learn of the loss from the client.
	for _, other := range fileSystem.files.getAll() {
		if other.inode == file.inode && other.isWritable() && other.handle.Load() == nil {
			other.mu.Lock()
			if !other.isSlotFreed {
				other.slot.IsLost.Store(true)
			}
			other.mu.Unlock()
		}
	}
}

// markInheritedLosses runs once, before the daemon serves requests.
func (fileSystem *fileSystem) markInheritedLosses() {
	states := make(map[client.Inode]client.InheritedState)
	for _, file := range slices.Concat(fileSystem.files.getAll(), fileSystem.files.getDirtyFiles()) {
		if inode := fileSystem.getFileInode(file); file.isWritable() || isSlotNeeded(file.slot) {
			states[inode] = client.InheritedState{
				IsUnsettled:     states[inode].IsUnsettled || file.slot.IsDirty.Load(),
				HasUnsyncedLoss: states[inode].HasUnsyncedLoss || file.slot.HasUnsyncedLoss.Load(),
			}
		}
	}
	for inode, state := range states {
		fileSystem.inodes.InheritFile(inode, state)
	}
}

// isSettled also copies the client's unsynced loss to the slot of file. The loss of a settled change is known by then.
func (fileSystem *fileSystem) isSettled(file *openFile) bool {
	inode := fileSystem.getFileInode(file)
	isSettled := fileSystem.inodes.IsSettled(inode)
	file.slot.HasUnsyncedLoss.Store(fileSystem.inodes.HasUnsyncedLoss(inode))
	return isSettled
}
