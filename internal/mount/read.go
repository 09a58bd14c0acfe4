package mount

import (
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
)

var errStopping = fmt.Errorf("the mount daemon is exiting: %w", syscall.EIO)

var errResumedIntoMapping = fmt.Errorf("the buffer of the read may be in mapped pages that a restart of the daemon has dropped: %w", syscall.ECONNABORTED)

// readResult is a prefix of the reply buffer. Unlike fuse.ReadResultData, go-fuse does not copy it.
type readResult []byte

func (result readResult) Bytes([]byte) ([]byte, fuse.Status) { return result, fuse.OK }
func (result readResult) Size() int                          { return len(result) }
func (readResult) Done()                                     {}

func (handler *handler) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	file, handle, err := handler.getOpenFile(input.Fh)
	if err == nil {
		err = handler.checkReadable(file.inode)
	}
	if err != nil {
		return nil, getStatus(err)
	}
	handler.cache.pages.confirmOpen(file)
	handler.cache.mappings.evictOtherIdentity(handle.Inode(), file.inode)
	read := handler.readDirect
	if handler.prefix.IsPageRead() {
		read = handler.fillPages
		handler.cache.mappings.noteFillCaller(&handler.reply, &file.node.mapping)
	} else {
		handler.cache.mappings.beginDirectRead(&handler.reply, content.NewRange(input.Offset, len(buffer)))
		if direct := handler.reply.directRead; handler.isResumed && (len(direct.listMappedBuffers()) > 0 || !direct.pinned.IsComplete) {
			return nil, getStatus(errResumedIntoMapping)
		}
		if err := handler.cache.mappings.prepareDirectRead(handler.ctx, handler.reply.directRead); err != nil {
			return nil, getStatus(err)
		}
	}
	finishTailRead := handler.cache.pages.beginTailRead(file, handle)
	size, err := read(file, handle, buffer, input.Offset)
	finishTailRead(size)
	if err == nil && size > 0 && handler.reply.directRead != nil {
		err = handler.admitDirectRead(buffer[:size])
	}
	if err != nil {
		return nil, getStatus(err)
	}
	return readResult(buffer[:size]), fuse.OK
}

// readDirect returns when sendfile and mappings see at least the content that it has read.
func (handler *handler) readDirect(file *openFile, handle *client.Handle, buffer []byte, offset uint64) (int, error) {
	cache := handler.cache
	if !cache.pages.canMapDirectFiles() && cache.mappings.getMappingLease(file.node) != nil {
		cache.dropRange(file.inode, file.node, content.NewRange(offset, len(buffer)))
	}
	size, err := handle.ReadAt(handler.ctx, buffer, int64(offset))
	if err != nil || !file.node.content.MayLagRead(content.NewRange(offset, size)) {
		return size, err
	}
	fetchTime := time.Now()
	attributes, err := handler.inodes.GetRecentAttributes(handler.ctx, handler.aliases.GetInode(file.inode))
	if err != nil {
		return 0, err
	}
	// The attributes may predate the request, so they must not extend the deadline of the pages.
	return size, handler.refreshPagesFor(&reply{}, file.inode, &attributes, fetchTime)
}

// fillPages gives its reply a deadline, because readers that start later use the pages too.
func (handler *handler) fillPages(file *openFile, handle *client.Handle, buffer []byte, offset uint64) (int, error) {
	if file.isMappingRefused.Load() {
		return 0, errMappingRefused
	}
	requested := content.NewRange(offset, len(buffer))
	file.node.content.BeginFill(requested)
	defer file.node.content.EndFill(requested)
	handler.startWatch(file.inode)
	writeLease, err := handler.enterMappingLease(handler.ctx, file, requested)
	if err != nil {
		return 0, err
	}
	defer writeLease.finishFill()
	if err := handler.raiseSizeForLease(file, writeLease, requested); err != nil {
		return 0, err
	}
	if err := handler.refreshBeforeFill(file); err != nil {
		return 0, err
	}
	var lease content.ReadLease
	size, err := handler.readWithinSize(file, writeLease, requested, func() (size int, err error) {
		if lease, err = handler.acquirePageLease(file); err != nil {
			return 0, err
		}
		handler.cache.pages.noteFill(file, writeLease, requested)
		startTime := time.Now()
		if size, err = handle.ReadLatestAt(handler.ctx, buffer, int64(offset)); err != nil || file.node.content.GetRecallTime().Before(startTime) {
			return size, err
		}
		// The recall has not waited for these pages. Further ones could starve the fill, and drop them right after it.
		return handle.ReadLatestAt(handler.ctx, buffer, int64(offset))
	})
	if err == nil {
		handler.reply.pageDeadline = file.node.content.EndRead(lease, content.NewRange(offset, size), size < len(buffer))
	}
	return size, err
}

// acquirePageLease returns a lease that leaves time to write the reply.
func (handler *handler) acquirePageLease(file *openFile) (content.ReadLease, error) {
	for renewalCount := 0; ; renewalCount++ {
		lease, err := handler.cache.pages.beginFill(file)
		if err != nil || time.Until(lease.Deadline) > fusedev.MaxWriteDelay {
			return lease, err
		}
		if renewalCount > 0 {
			// The client's lease is about to be extended or to end.
			time.Sleep(fusedev.ExpiryPeriod)
		}
		if err := handler.renewPages(handler.ctx, file.inode); err != nil {
			return content.ReadLease{}, err
		}
	}
}

// beginFill notes that a READ of file is about to fill pages.
func (cache *pageCache) beginFill(file *openFile) (content.ReadLease, error) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.recalls.isStopped {
		return content.ReadLease{}, errStopping
	}
	lease, actions := file.node.content.BeginRead(file.slot.IsDirty.Load())
	cache.performLocked(file.inode, file.node, actions)
	return lease, nil
}

// noteFill precedes the read of pages. writeLease may be nil.
func (cache *pageCache) noteFill(file *openFile, writeLease *mappingLease, pages content.Range) {
	var lease *content.Lease
	if writeLease != nil {
		lease = writeLease.Lease
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	file.node.mapping.pins.writeBacks.noteFill(pages)
	cache.pins.disruptReads(file.node, pages)
	cache.performLocked(file.inode, file.node, file.node.content.NoteFill(pages, lease))
}
