package mount

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

func (handler *handler) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (size uint32, status fuse.Status) {
	file := handler.files.getFile(input.Fh)
	if file == nil {
		return 0, fuse.EBADF
	}
	if input.WriteFlags&fuse.WRITE_CACHE == 0 {
		handler.cache.mappings.noteUnpinnedCaller(&handler.reply)
		return handler.serveWrite(input, data)
	}
	// The kernel does not repeat a write-back, so its stores die with this daemon from now on. Until then the prefix says so.
	_ = file.bufferChange(func() error {
		file.recordChange(true)
		handler.prefix.Clear()
		size, status = handler.serveWrite(input, data)
		return nil
	})
	return size, status
}

func (handler *handler) serveWrite(input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	file, handle, err := handler.getOpenFile(input.Fh)
	if err == nil {
		err = handler.checkWritable()
	}
	if err == nil && input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		err = handler.clearPrivileges(file.inode)
	}
	// As on a local disk, a store keeps the capabilities. Their removal would also queue behind the recall that waits for the write-back.
	isWriteBack := input.WriteFlags&fuse.WRITE_CACHE != 0
	if err == nil && !isWriteBack && !file.hasClearedCapabilities.Load() {
		err = handler.clearCapabilities(file)
	}
	switch {
	case err != nil || len(data) == 0:
	case isWriteBack:
		err = handler.writeBack(file, handle, input.Offset, data)
	default:
		call := readWriteCall(&handler.caller)
		err = handler.joinAndWrite(file, handle, writeRequest{
			offset: input.Offset,
			data:   data,
			// As for READ, only direct writes name a lock owner.
			isDirect: input.WriteFlags&fuse.WRITE_LOCKOWNER != 0,
			isAppend: isAppendRequest(input, call),
			call:     call,
			// RWF_DSYNC and RWF_SYNC arrive as O_DSYNC too.
			isSynchronous: input.Flags&syscall.O_DSYNC != 0,
		})
		// RWF_DSYNC and RWF_SYNC arrive as O_DSYNC, and no FSYNC follows a direct write.
		if err == nil && input.Flags&syscall.O_DSYNC != 0 && file.flags&syscall.O_DSYNC == 0 {
			err = handler.saveFile(file, handle.Sync)
		} else if err == nil && file.flags&syscall.O_DSYNC != 0 {
			handler.recordSave(file)
		}
	}
	if err == nil {
		return uint32(len(data)), fuse.OK
	}
	if isWriteBack && file != nil {
		// The stores have succeeded already, and the kernel does not write their pages again.
		handler.markLostWrites(file)
		handler.refuseMapping(file, err)
	}
	return 0, getStatus(err)
}

// readWriteCall waits until the caller of a WRITE other than a write-back sleeps. Without FUSE_ASYNC_DIO it does so in the call that caused it.
func readWriteCall(caller *threadinfo.Caller) threadinfo.SystemCall {
	call, isRunning := caller.PeekSystemCall()
	for ; isRunning; call, isRunning = caller.PeekSystemCall() {
		time.Sleep(firstRetryDelay)
	}
	return call
}

// isAppendRequest applies RWF_APPEND and RWF_NOAPPEND, which fuse_write_flags omits, if /proc shows them in the caller's pwritev2.
func isAppendRequest(input *fuse.WriteIn, call threadinfo.SystemCall) bool {
	if flags, _ := call.GetWriteFlags(); flags&(unix.RWF_APPEND|unix.RWF_NOAPPEND) != 0 {
		return flags&unix.RWF_APPEND != 0
	}
	return input.Flags&syscall.O_APPEND != 0
}

// writeRequest is a WRITE that a system call waits for.
type writeRequest struct {
	// offset is the kernel's cached size for an append, which other mounts outdate.
	offset             uint64
	data               []byte
	isDirect, isAppend bool
	isSynchronous      bool
	call               threadinfo.SystemCall
	// mayBePart is set if the call may be an unidentified append, which further requests can continue.
	mayBePart bool
	// hold is nil, or the lease under which the file is known to end at offset; see [handler.admitWrite].
	hold *client.LeaseHold
}

func (request *writeRequest) getBytes() content.Range {
	return content.NewRange(request.offset, len(request.data))
}

// writeData returns when no cached page lacks the data.
func (handler *handler) writeData(file *openFile, handle *client.Handle, request writeRequest) error {
	cache := handler.cache
	file.node.content.NoteLockHolder()
	if err := handler.admitWrite(file, &request); err != nil {
		return err
	}
	cache.mappings.evictOtherIdentity(handle.Inode(), file.inode)
	cache.pages.beginWrite(file, !request.isDirect)
	outdated, err := handler.bufferWrite(file, handle, &request)
	if request.hold != nil {
		request.hold.Release()
	}
	// A fill may have overlapped the write.
	cache.mappings.evictOtherIdentity(handle.Inode(), file.inode)
	if !outdated.IsEmpty() {
		cache.pages.dropAfterWrite(file, outdated, &request)
	}
	cache.pages.endWrite(file, &request, err == nil)
	if request.isDirect {
		file.node.waitForReloads()
	}
	if err == nil && request.isAppend && request.isDirect {
		handler.refreshAfterAppend(file, request.getBytes().End)
	}
	// After an error too, because earlier requests of the same call raise the size only now.
	handler.admitExtension(file, request.getBytes(), !request.isDirect)
	return err
}

// beginWrite is called before a WRITE or FALLOCATE.
func (cache *pageCache) beginWrite(file *openFile, fillsPages bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.confirmOpenLocked()
	cache.performLocked(file.inode, file.node, file.node.content.BeginWrite(fillsPages))
}

// bufferWrite returns the bytes whose pages must be dropped.
func (handler *handler) bufferWrite(file *openFile, handle *client.Handle, request *writeRequest) (outdated content.Range, err error) {
	file.node.content.BeginBuffering()
	defer file.node.content.EndBuffering()
	mapping := &file.node.mapping
	mapping.writes.Lock()
	defer mapping.writes.Unlock()
	if err := file.bufferChange(func() error {
		if request.isAppend {
			return handle.Append(handler.ctx, request.data)
		}
		if request.hold != nil {
			return handle.WriteHeld(handler.ctx, request.hold, request.data, int64(request.offset))
		}
		return handle.WriteAt(handler.ctx, request.data, int64(request.offset))
	}); err != nil {
		return content.Range{}, err
	}
	if !request.isDirect {
		handle.NoteCachedWrite()
	}
	changed, size := request.getBytes(), uint64(len(request.data))
	if request.isAppend {
		if handler.cache.mappings.getMappingLease(file.node) != nil {
			// The lease is exclusive, so the data ends the file. After an error the kernel's offset is the best estimate.
			if attributes, err := handler.getAttributes(handler.ctx, file.inode); err == nil && attributes.Size >= size {
				changed = content.Range{Start: attributes.Size - size, End: attributes.Size}
			}
		} else if request.isDirect {
			// No page is dirty, and refreshAfterAppend drops the outdated ones.
			return content.Range{}, nil
		}
	}
	if request.isDirect {
		return file.node.content.NoteDirectWrite(changed), nil
	}
	return file.node.content.NoteCachedWrite(request.getBytes(), changed), nil
}

// dropAfterWrite drops the pages of outdated. A write through the page cache keeps its last page
// locked if it covers only part of it and the rest is not cached, so that drop may complete after the reply.
func (cache *pageCache) dropAfterWrite(file *openFile, outdated content.Range, request *writeRequest) {
	copied := request.getBytes()
	last := copied.GetLastPage()
	if request.isDirect || !outdated.Overlaps(last) || copied.GetCoveredPages().Overlaps(last) {
		cache.dropRange(file.inode, file.node, outdated)
		return
	}
	cache.dropRange(file.inode, file.node, content.Range{Start: outdated.Start, End: last.Start})
	cache.dropRange(file.inode, file.node, content.Range{Start: last.End, End: outdated.End})
	if !cache.tryDropLastPage(file) {
		cache.notifyDrop(file.inode, file.node, last, false)
	}
}

// tryDropLastPage waits for the drop of the last page of a write through the page cache, or reports false if that write holds its lock.
// If another thread does, the writer's next store could precede the drop, and write-back would skip it as superseded.
// The write counts as the holder if the page stays locked for replyProcessingTimeout without another request. If that was wrong, the page's write-back fails.
func (cache *pageCache) tryDropLastPage(file *openFile) bool {
	page, mayBeCached := file.node.content.GetLastWrittenPage()
	if !mayBeCached {
		return false
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		cache.dropRange(file.inode, file.node, page)
	}()
	if !wait.UntilClosed(dropped, replyProcessingTimeout) && file.node.content.AbandonLastPageDrop(page) {
		return false
	}
	<-dropped
	return true
}

// endWrite follows the WRITE of a system call. The kernel extends its size to the end of a successful one.
func (cache *pageCache) endWrite(file *openFile, request *writeRequest, isSuccessful bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.node.permissions.noteDiscard(time.Now())
	cache.performLocked(file.inode, file.node, file.node.content.EndWrite(content.Write{
		End: request.getBytes().End, IsCached: !request.isDirect, IsAppend: request.isAppend, IsSuccessful: isSuccessful, MayBePart: request.mayBePart,
	}))
}

// writeBack buffers the stores in dirty pages.
func (handler *handler) writeBack(file *openFile, handle *client.Handle, offset uint64, data []byte) error {
	defer file.node.mapping.lockForWriteBack()()
	handler.cache.pages.beginWrite(file, false)
	handler.cache.mappings.repairWriteBack(file.node, offset, data)
	return handler.bufferStores(file, handle, offset, data)
}

func (mapping *mappingState) lockForWriteBack() (unlock func()) {
	mapping.writeBacks.RLock()
	mapping.writes.Lock()
	return func() {
		mapping.writes.Unlock()
		mapping.writeBacks.RUnlock()
	}
}

// bufferStores needs the locks of [mappingState.lockForWriteBack].
func (handler *handler) bufferStores(file *openFile, handle *client.Handle, offset uint64, data []byte) error {
	cache := handler.cache
	dirty := content.NewRange(offset, len(data))
	lease, selected, err := cache.pages.selectWriteBack(file.node, dirty)
	parts, size := selected.Parts, selected.CheckedSize
	if errors.Is(err, content.ErrUnorderedStore) {
		err = handler.checkSkippedBytes(handle, offset, data, parts)
	}
	if !selected.IsLeased || err != nil {
		return err
	}
	if len(parts) > 0 && size < parts[len(parts)-1].End {
		// The kernel's size may predate another mount's truncation, and a store never extends a file.
		attributes, err := handler.getAttributes(handler.ctx, file.inode)
		if err != nil {
			return err
		}
		size = attributes.Size
	}
	if err := file.node.content.CheckErasedBytes(offset, data, parts, func(saved []byte) (int, error) {
		return handle.ReadAt(handler.ctx, saved, int64(offset))
	}); err != nil {
		return err
	}
	for _, part := range parts {
		if part.End = min(part.End, size); part.IsEmpty() {
			break
		}
		if err := file.bufferChange(func() error {
			return handle.WritePinned(handler.ctx, lease.pin, data[part.Start-offset:part.End-offset], int64(part.Start))
		}); err != nil {
			return err
		}
	}
	handler.mappedWrites.record()
	handler.startMappingLock(file, handle)
	return nil
}

// checkSkippedBytes fails with content.ErrUnorderedStore if a write-back of data at offset differs from the file outside parts.
func (handler *handler) checkSkippedBytes(handle *client.Handle, offset uint64, data []byte, parts []content.Range) error {
	expected := make([]byte, len(data))
	size, err := handle.ReadAt(handler.ctx, expected, int64(offset))
	if err != nil {
		return err
	}
	for _, part := range parts {
		copy(expected[part.Start-offset:part.End-offset], data[part.Start-offset:])
	}
	if !slices.Equal(expected[:size], data[:size]) {
		return content.ErrUnorderedStore
	}
	return nil
}

// orderOpen runs open. For O_TRUNC, unlike for SETATTR, the kernel does not suspend write-back meanwhile.
func (cache *pageCache) orderOpen(inode client.Inode, flags int, open func() error) error {
	if flags&syscall.O_TRUNC == 0 {
		return open()
	}
	node := cache.useNode(inode)
	node.mapping.writes.Lock()
	defer node.mapping.writes.Unlock()
	if err := open(); err != nil {
		return err
	}
	node.content.SupersedePages()
	return nil
}

// selectWriteBack is [content.Inode.SelectWriteBack], and also returns the current lease.
func (cache *pageCache) selectWriteBack(node *node, dirty content.Range) (*mappingLease, content.WriteBack, error) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	selected, err := node.content.SelectWriteBack(dirty)
	return node.mapping.lease, selected, err
}
