package mount

import (
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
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

// Read gives a reply that fills pages a deadline, because readers that start later use those pages too.
func (handler *handler) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	file, handle, err := handler.getOpenFile(input.Fh)
	if err == nil {
		err = handler.checkReadable(file.inode)
	}
	if err != nil {
		return nil, getStatus(err)
	}
	fillsPages := handler.prefix.IsPageRead()
	handler.cache.beginTransfer(file)
	defer handler.cache.endTransfer(file, false, 0)
	var lease pageLease
	if fillsPages {
		if err = handler.refreshBeforeFill(file); err == nil {
			lease, err = handler.acquirePageLease(file)
		}
	} else if file.refreshesReads {
		_, err = handler.getAttributes(handler.ctx, file.inode)
	}
	if err != nil {
		return nil, getStatus(err)
	}
	size, err := handle.ReadAt(handler.ctx, buffer, int64(input.Offset))
	if err != nil {
		return nil, getStatus(err)
	}
	if fillsPages {
		handler.reply.pageDeadline = handler.cache.finishFill(file, lease, input.Offset+uint64(size), size < len(buffer))
	}
	return readResult(buffer[:size]), fuse.OK
}

// acquirePageLease returns a lease that leaves time to write the reply.
func (handler *handler) acquirePageLease(file *openFile) (pageLease, error) {
	for renewalCount := 0; ; renewalCount++ {
		lease, err := handler.cache.beginFill(file)
		if err != nil || time.Until(lease.deadline) > maxWriteDelay {
			return lease, err
		}
		if renewalCount > 0 {
			// The client's lease is about to be extended or to end.
			time.Sleep(expiryPeriod)
		}
		if err := handler.renewPages(handler.ctx, file.inode); err != nil {
			return pageLease{}, err
		}
	}
}

// beginFill notes that a READ of file is about to fill pages.
func (cache *kernelCache) beginFill(file *openFile) (pageLease, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isRevoked {
		return pageLease{}, errStopping
	}
	pages := &file.node.pages
	cache.addPagesLocked(file.node, pages.latestVersion)
	// A page that is filled after a write reflects it too, until the commit changes the version.
	pages.isWritten = pages.isWritten || file.slot.IsDirty.Load()
	return pageLease{pages.latestVersion, pages.deadline}, nil
}

// finishFill returns the deadline of data that was read under lease and ends at the offset end.
func (cache *kernelCache) finishFill(file *openFile, lease pageLease, end uint64, isShort bool) time.Time {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	pages := &file.node.pages
	if isShort {
		// The kernel takes a short read for the end of the file.
		pages.knownSize = min(pages.knownSize, end)
	}
	if pages.latestVersion == lease.version {
		return pages.deadline
	}
	return lease.deadline
}
