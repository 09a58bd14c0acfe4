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

// readResult is a prefix of the reply buffer. Unlike fuse.ReadResultData, go-fuse does not copy it.
type readResult []byte

func (result readResult) Bytes([]byte) ([]byte, fuse.Status) { return result, fuse.OK }
func (result readResult) Size() int                          { return len(result) }
func (readResult) Done()                                     {}

// pageLease says that data of a content version or a later one may enter the page cache until deadline.
type pageLease struct {
	version  uint64
	deadline time.Time
}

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
		handler.cache.mappings.noteFillCaller(&handler.reply, &file.node.pages.mapping)
	} else {
		handler.cache.mappings.beginDirectRead(&handler.reply, content.NewRange(input.Offset, len(buffer)))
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
	if err != nil || !cache.pages.mayLagRead(file.node, content.NewRange(offset, size)) {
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
	defer handler.cache.sizes.trackFill(file.node, requested)()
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
	var lease pageLease
	size, err := handler.readWithinSize(file, writeLease, requested, func() (size int, err error) {
		if lease, err = handler.acquirePageLease(file); err != nil {
			return 0, err
		}
		handler.cache.pages.noteFill(file.node, writeLease, requested)
		startTime := time.Now()
		if size, err = handle.ReadLatestAt(handler.ctx, buffer, int64(offset)); err != nil || handler.cache.pages.getRecallTime(file.node).Before(startTime) {
			return size, err
		}
		// The recall has not waited for these pages. Further ones could starve the fill, and drop them right after it.
		return handle.ReadLatestAt(handler.ctx, buffer, int64(offset))
	})
	if err == nil {
		handler.reply.pageDeadline = handler.cache.pages.finishFill(file, lease, content.NewRange(offset, size), size < len(buffer))
	}
	return size, err
}

// acquirePageLease returns a lease that leaves time to write the reply.
func (handler *handler) acquirePageLease(file *openFile) (pageLease, error) {
	for renewalCount := 0; ; renewalCount++ {
		lease, err := handler.cache.pages.beginFill(file)
		if err != nil || time.Until(lease.deadline) > fusedev.MaxWriteDelay {
			return lease, err
		}
		if renewalCount > 0 {
			// The client's lease is about to be extended or to end.
			time.Sleep(fusedev.ExpiryPeriod)
		}
		if err := handler.renewPages(handler.ctx, file.inode); err != nil {
			return pageLease{}, err
		}
	}
}

// beginFill notes that a READ of file is about to fill pages.
func (cache *pageCache) beginFill(file *openFile) (pageLease, error) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.recalls.isStopped {
		return pageLease{}, errStopping
	}
	pages := &file.node.pages
	cache.addPagesLocked(file.node, pages.latestVersion)
	// A page that is filled after a write reflects it too, until the commit changes the version.
	pages.isWritten = pages.isWritten || file.slot.IsDirty.Load()
	return pageLease{pages.latestVersion, pages.deadline}, nil
}

// finishFill returns the deadline of bytes that were read under lease.
func (cache *pageCache) finishFill(file *openFile, lease pageLease, read content.Range, isShort bool) time.Time {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	pages := &file.node.pages
	if isShort {
		// The kernel takes a short read for the end of the file.
		pages.knownSize = min(pages.knownSize, read.End)
		file.node.size.rollback.lowestSize = min(file.node.size.rollback.lowestSize, read.End)
	}
	if writeLease := pages.mapping.lease; writeLease != nil && !read.IsEmpty() {
		writeLease.noteSizeLocked(read.End)
	}
	if pages.latestVersion == lease.version {
		return pages.deadline
	}
	return lease.deadline
}

func (cache *pageCache) getRecallTime(node *node) time.Time {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return node.pages.recallTime
}

func (cache *pageCache) mayLagRead(node *node, read content.Range) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return node.pages.mayLagRead(read)
}

func (cache *pageCache) noteFill(node *node, writeLease *mappingLease, pages content.Range) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.pages.mapping.pins.writeBacks.noteFill(pages)
	cache.pins.disruptReads(node, pages)
	node.pages.noteFill(writeLease, pages)
}
