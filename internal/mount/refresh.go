package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
)

// refreshPages returns when open files cannot read pages older than attributes.
// It must precede a reply that raises the kernel's size, or readers would see
// the zeros that pad the old last page.
func (handler *handler) refreshPages(inode client.Inode, attributes *client.Attributes) error {
	wasDropped, err := handler.dropStalePages(inode, attributes)
	if wasDropped {
		// The drop makes the kernel discard the attributes of the reply.
		handler.raiseKernelSize(inode, attributes)
	}
	return err
}

func (handler *handler) dropStalePages(inode client.Inode, attributes *client.Attributes) (wasDropped bool, err error) {
	dropped := handler.cache.beginRefresh(&handler.reply, inode, attributes)
	if dropped == nil {
		return false, nil
	}
	select {
	case <-dropped:
		return true, nil
	case <-handler.ctx.Done():
		return false, syscall.EINTR
	}
}

// raiseKernelSize stores the file's last byte, which is the only way to set the kernel's size
// outside a reply. If that fails, the kernel's attributes are expired, so its next read asks again.
func (handler *handler) raiseKernelSize(inode client.Inode, attributes *client.Attributes) {
	for _, file := range handler.cache.getReadersBelow(inode, attributes.Size) {
		var last [1]byte
		if handle, err := file.getHandle(handler.ctx, handler.fileSystem); err == nil {
			if size, err := handle.ReadAt(handler.ctx, last[:], int64(attributes.Size-1)); err == nil && size == 1 {
				handler.cache.storeLastByte(inode, attributes, last[0])
				return
			}
		}
	}
}

// refreshAfterAppend commits an append if the mount has readers that go through the page cache.
//
// After the reply the kernel adds the length of the append to its cached size. If other
// mounts append too, that lies inside a record, so the size must be beyond it first.
// An error here is left to the next fsync or close, since the append may still commit.
func (handler *handler) refreshAfterAppend(file *openFile) {
	if !handler.cache.hasCachedReaders(file.inode) {
		return
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err == nil {
		_, err = handler.dropStalePages(file.inode, &attributes)
	}
	if err == nil {
		handler.raiseKernelSize(file.inode, &attributes)
	}
}

// refreshAfterLock makes reads see what earlier holders wrote, since the kernel refreshes nothing when it gets a lock.
// If the attributes cannot be fetched, the pages are dropped, and the next read reports the error.
func (handler *handler) refreshAfterLock(file *openFile) {
	if !handler.cache.hasPages(file) {
		return
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err == nil {
		err = handler.refreshPages(file.inode, &attributes)
	}
	if err != nil {
		handler.cache.discardPages(file.inode)
	}
}

func (cache *kernelCache) hasPages(file *openFile) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return file.node.pages.hasPages || file.node.pages.dropped != nil
}

// getReadersBelow returns the readers of inode if the kernel's size may be below size.
func (cache *kernelCache) getReadersBelow(inode client.Inode, size uint64) []*openFile {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node := cache.nodes[inode]
	if node == nil || node.pages.knownSize >= size {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(node.pages.files), func(file *openFile) bool { return !file.isReadable() })
}

func (cache *kernelCache) storeLastByte(inode client.Inode, attributes *client.Attributes, value byte) {
	cache.mutex.Lock()
	node := cache.useNodeLocked(inode, time.Now())
	// The byte may complete a page.
	cache.addPagesLocked(node, attributes.ContentVersion)
	cache.mutex.Unlock()

	cache.metrics.countNotification("size")
	if cache.kernel.StoreByte(cache.getNodeID(inode), attributes.Size-1, value) == nil {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		node.pages.knownSize = max(node.pages.knownSize, attributes.Size)
	}
}

func (cache *kernelCache) lowerKnownSize(file *openFile, size uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	file.node.pages.knownSize = min(file.node.pages.knownSize, size)
}
