package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// capabilitySyncFS is FUSE_HAS_SYNCFS of protocol 7.47. The kernel offers it only to a mount with
// CAP_SYS_ADMIN. Without it, syncfs and sync return success and send no request.
const capabilitySyncFS = 1 << 44

// syncFileSystem serves SYNCFS, which go-fuse does not dispatch. It fails if fsync of any open descriptor would.
func (handler *handler) syncFileSystem() fuse.Status {
	// This commits the files in parallel, so the loop has little to wait for.
	err := handler.inodes.SyncAll(handler.ctx)
	for _, file := range handler.files.getAll() {
		if handle := file.handle.Load(); file.isLost {
			err = errors.Join(err, errStateLost)
		} else if handle != nil && file.isWritable() {
			err = errors.Join(err, file.saveChanges(func() error { return handle.Sync(handler.ctx) }))
		}
	}
	return getStatus(err)
}
