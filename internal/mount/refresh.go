package mount

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
)

// refreshPages returns when open files cannot read pages older than attributes, or stop at an older size.
// It must precede a reply that raises the kernel's size, or readers would see
// the zeros that pad the old last page.
func (handler *handler) refreshPages(inode client.Inode, attributes *client.Attributes) error {
	if err := handler.waitForDrop(handler.cache.beginRefresh(&handler.reply, inode, attributes)); err != nil {
		return err
	}
	handler.raiseKernelSize(inode, attributes)
	return nil
}

// waitForDrop accepts nil.
func (handler *handler) waitForDrop(dropped <-chan struct{}) error {
	if dropped == nil {
		return nil
	}
	select {
	case <-dropped:
		return nil
	case <-handler.ctx.Done():
		return syscall.EINTR
	}
}

// raiseKernelSize is needed because the kernel may discard a reply, and neither sendfile nor a mapping asks again.
func (handler *handler) raiseKernelSize(inode client.Inode, attributes *client.Attributes) {
	if handler.waitForDrop(handler.cache.writeBackMappings(inode, attributes.Size)) == nil {
		_ = handler.storeLastByte(inode, attributes) // After an error the page reads fail too.
	}
}

// writeBackMappings starts a drop if a store of the last byte could overwrite what a shared mapping has written.
func (cache *kernelCache) writeBackMappings(inode client.Inode, size uint64) <-chan struct{} {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node := cache.nodes[inode]
	if node == nil || node.pages.knownSize >= size {
		return nil
	}
	mayHaveMapping := func(file *openFile) bool { return file.isReadable() && file.isWritable() && !file.isAppender() }
	if !slices.ContainsFunc(node.pages.files, mayHaveMapping) {
		return nil
	}
	if node.pages.hasPages {
		cache.startDropLocked(inode, node)
	}
	return node.pages.dropped
}

// storeLastByte is the only way to raise the kernel's size outside a reply.
func (handler *handler) storeLastByte(inode client.Inode, attributes *client.Attributes) (err error) {
	for _, file := range handler.cache.getReadersBelow(inode, attributes.Size) {
		var handle *client.Handle
		if handle, err = file.getHandle(handler.ctx, handler.fileSystem); err != nil {
			continue
		}
		var last [1]byte
		var size int
		if size, err = handle.ReadAt(handler.ctx, last[:], int64(attributes.Size-1)); err != nil {
			continue
		}
		// Otherwise the file has been truncated since.
		if size == 1 {
			handler.cache.storeByte(inode, attributes, last[0])
		}
		break
	}
	return err
}

// refreshFile is refreshPages with the current attributes, which it returns.
func (handler *handler) refreshFile(inode client.Inode) (client.Attributes, error) {
	attributes, err := handler.getAttributes(handler.ctx, inode)
	if err == nil {
		err = handler.refreshPages(inode, &attributes)
	}
	return attributes, err
}

// refreshAfterAppend commits an append if the mount has readers that go through the page cache.
//
// After the reply the kernel adds the length of the append to its cached size. If other
// mounts append too, that lies inside a record, so the size must be beyond it first.
// An error here is left to the next fsync or close, since the append may still commit.
func (handler *handler) refreshAfterAppend(file *openFile) {
	if handler.cache.noteAppend(file) {
		_, _ = handler.refreshFile(file.inode)
	}
}

// refreshBeforeFill raises a size that is known to be doubtful when a READ shows that it limits a reader.
// It cannot wait for a drop, which the READ itself blocks.
func (handler *handler) refreshBeforeFill(file *openFile) error {
	sequence, isSizeDoubtful := handler.cache.addCachedReader(file)
	if !isSizeDoubtful {
		return nil
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err != nil {
		return err
	}
	handler.cache.beginRefresh(&handler.reply, file.inode, &attributes)
	if err := handler.storeLastByte(file.inode, &attributes); err != nil {
		return err
	}
	handler.cache.mutex.Lock()
	defer handler.cache.mutex.Unlock()
	file.node.pages.checkedSizeSequence = max(file.node.pages.checkedSizeSequence, sequence)
	return nil
}

// refreshAfterLock makes reads see what earlier holders wrote, in any open file, since a lock often guards another one.
// The kernel refreshes nothing when it gets a lock. If the attributes cannot be fetched, the pages are dropped,
// and the next read reports the error.
func (handler *handler) refreshAfterLock(file *openFile) {
	refresh := func(inode client.Inode) {
		if attributes, err := handler.refreshFile(inode); err != nil {
			handler.cache.discardPages(inode)
		} else {
			handler.cache.noteRefresh(&handler.reply, inode, &attributes)
		}
	}
	inodes := handler.cache.getUnleasedFiles(file)
	if len(inodes) == 1 {
		refresh(inodes[0])
		return
	}
	var group errgroup.Group
	group.SetLimit(maxParallelRenewals)
	for _, inode := range inodes {
		group.Go(func() error {
			refresh(inode)
			return nil
		})
	}
	_ = group.Wait()
}

// getUnleasedFiles returns the open files that the lock of locked must refresh. It leaves out logs that
// are open only for appending and have no pages, because a refresh would commit them; their first READ does it.
func (cache *kernelCache) getUnleasedFiles(locked *openFile) []client.Inode {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(cache.unleasedFiles)), func(inode client.Inode) bool {
		pages := &cache.nodes[inode].pages
		if inode == locked.inode || pages.hasPages || pages.dropped != nil || pages.cachedReaderCount > 0 || pages.readerCount > pages.readingAppenderCount {
			return false
		}
		pages.sizeSequence++
		return true
	})
}

// noteRefresh follows refreshPages.
func (cache *kernelCache) noteRefresh(reply *reply, inode client.Inode, attributes *client.Attributes) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.willBeRecalledLocked(reply, inode, attributes) {
		delete(cache.unleasedFiles, inode)
	}
}

// willBeRecalledLocked reports whether the next change after attributes has yet to be invalidated, and will be.
func (cache *kernelCache) willBeRecalledLocked(reply *reply, inode client.Inode, attributes *client.Attributes) bool {
	return isLeasedAs(inode, attributes) && *cache.getLastRecallLocked(client.Name{Directory: inode}) <= reply.startSequence
}

// noteAppend reports whether the file has readers that the kernel's size is known to limit.
func (cache *kernelCache) noteAppend(file *openFile) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	pages := &file.node.pages
	if pages.cachedReaderCount == 0 {
		pages.sizeSequence++
	}
	return pages.cachedReaderCount > 0
}

// addCachedReader notes that file fills pages, as sendfile and mappings do even with direct I/O.
func (cache *kernelCache) addCachedReader(file *openFile) (sizeSequence uint64, isSizeDoubtful bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	pages := &file.node.pages
	if file.isDirect {
		file.isDirect = false
		pages.cachedReaderCount++
	}
	return pages.sizeSequence, pages.sizeSequence != pages.checkedSizeSequence
}

// hasReaders reports whether inode is open for reading.
func (cache *kernelCache) hasReaders(inode client.Inode) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node := cache.nodes[inode]
	return node != nil && node.pages.readerCount > 0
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

func (cache *kernelCache) storeByte(inode client.Inode, attributes *client.Attributes, value byte) {
	cache.mutex.Lock()
	node := cache.useNodeLocked(inode, time.Now())
	// The byte may complete a page.
	cache.addPagesLocked(node, attributes.ContentVersion)
	cache.mutex.Unlock()

	cache.metrics.countNotification("size")
	err := cache.kernel.StoreByte(cache.getNodeID(inode), attributes.Size-1, value)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node.permissions.noteDiscard(time.Now())
	if err == nil {
		node.pages.knownSize = max(node.pages.knownSize, attributes.Size)
	}
}
