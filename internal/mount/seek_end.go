package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

// maxSeekReloadCount bounds the reloads for one GETATTR. The caller of lseek holds the inode's lock, so only notifications defeat one.
const maxSeekReloadCount = 16

// reloadSizeForSeek precedes a reply from which lseek may take the offset of a write. The kernel discards a reply that overlaps a
// notification, and then uses its stored size, which no notification lowers. So if that exceeds size, the supervisor reloads it.
// The result reports whether it did; the caller must then fetch the size and check again.
func (handler *handler) reloadSizeForSeek(input *fuse.GetAttrIn, size uint64) bool {
	cache, file := handler.cache, handler.files.getFile(input.Fh())
	if file == nil || !file.isWritable() {
		return false
	}
	cache.mu.Lock()
	node := file.node
	mayBeLarger := node != nil && node.size.upperBound > size
	cache.mu.Unlock()
	if !mayBeLarger {
		return false
	}
	target := supervisor.Target{NodeID: cache.getNodeID(file.inode), ThreadID: input.Pid}
	// checkSize makes the kernel discard this reply, so it runs only if the supervisor can reach the inode.
	err := cache.kernel.CheckSize(target, size)
	if err == nil {
		err = cache.sizes.checkSize(target, node, size)
	}
	return errors.Is(err, supervisor.ErrLargerSize) && cache.kernel.ReloadAttributes(target) == nil
}
