package mount

import (
	"context"

	"github.com/kivane/kivo/client"
)

// A descriptor that has started to overwrite a tenant's file outlives its daemon, so its slot has its client.OverwriteState.

// recordOverwrite follows a change of the file that may have changed the overwrite of this descriptor.
func (file *openFile) recordOverwrite() {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.recordOverwriteLocked()
}

func (file *openFile) recordOverwriteLocked() {
	if handle := file.handle.Load(); handle != nil && !file.isSlotFreed {
		state := handle.GetOverwriteState()
		file.slot.OverwriteStart.Store(state.Start)
		file.slot.OverwriteSize.Store(state.Size)
		file.slot.HasAddedBytes.Store(state.HasAddedBytes)
	}
}

// resumeOverwrites follows the open of a writable handle of inode. Any descriptor may continue an overwrite that another
// has started under a previous daemon, as after an open of /dev/stdout, but the client learns of it only from that one's handle.
func (fileSystem *fileSystem) resumeOverwrites(ctx context.Context, inode client.Inode) {
	for _, file := range fileSystem.files.inheritedOverwriters[inode] {
		if file.handle.Load() == nil && file.release.TryRLock() {
			_, _ = file.getHandle(ctx, fileSystem) // Its own next call reports a failure.
			file.release.RUnlock()
		}
	}
}
