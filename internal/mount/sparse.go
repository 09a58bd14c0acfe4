package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// Fallocate takes the modes that Linux passes on.
func (handler *handler) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	const erasingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if input.Mode&^(erasingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	file, handle, err := handler.getOpenFile(input.Fh)
	if err == nil {
		err = handler.checkWritable()
	}
	if err == nil && !handler.keepsPrivileges() {
		err = handler.clearPrivileges(file.inode)
	}
	if err == nil && !file.hasClearedCapabilities.Load() {
		err = handler.clearCapabilities(file)
	}
	if err != nil {
		return getStatus(err)
	}
	allocation := client.Allocation{
		Offset: int64(input.Offset), Length: int64(input.Length),
		IsErasing: input.Mode&erasingModes != 0, KeepsSize: input.Mode&unix.FALLOC_FL_KEEP_SIZE != 0,
	}
	cache := handler.cache
	cache.pages.beginWrite(file, false)
	file.node.content.NoteLockHolder()
	outdated, err := handler.allocate(file, handle, allocation)
	file.recordOverwrite()
	cache.dropRange(file.inode, file.node, outdated)
	if err == nil && !allocation.KeepsSize {
		file.node.content.NoteAllocation(input.Offset + input.Length)
	}
	// The kernel extends its size as it does after a write.
	cache.pages.endWrite(file, &writeRequest{offset: input.Offset + input.Length, isDirect: true}, err == nil && !allocation.KeepsSize)
	if !allocation.KeepsSize {
		handler.admitAllocation(file, content.Range{Start: input.Offset, End: input.Offset + input.Length})
	}
	return getStatus(err)
}

// allocate returns the bytes whose pages must be dropped. To the page cache, an erasure is a direct write of zeros.
func (handler *handler) allocate(file *openFile, handle *client.Handle, allocation client.Allocation) (outdated content.Range, _ error) {
	file.node.content.BeginBuffering()
	defer file.node.content.EndBuffering()
	mapping := &file.node.mapping
	mapping.writes.Lock()
	defer mapping.writes.Unlock()
	if err := handle.Allocate(handler.ctx, allocation); err != nil || !allocation.IsErasing {
		return content.Range{}, err
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	erased := content.Range{Start: uint64(allocation.Offset), End: min(uint64(allocation.Offset+allocation.Length), attributes.Size)}
	if err != nil || erased.IsEmpty() {
		return content.Range{}, err
	}
	return file.node.content.NoteDirectWrite(erased), nil
}

// Lseek serves SEEK_DATA and SEEK_HOLE. The kernel handles the other kinds itself.
func (handler *handler) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	_, handle, err := handler.getOpenFile(input.Fh)
	if err != nil {
		return getStatus(err)
	}
	seek := handle.SeekHole
	if input.Whence == unix.SEEK_DATA {
		seek = handle.SeekData
	}
	offset, err := seek(handler.ctx, int64(input.Offset))
	out.Offset = uint64(offset)
	return getStatus(err)
}
