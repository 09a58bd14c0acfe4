package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// directIOPeriod is how long after a change by another mount a file is opened for direct I/O.
const directIOPeriod = time.Second

// usesDirectIOLocked decides the I/O mode of file, which is fixed from its open on.
//
// With direct I/O one reply decides both the bytes and the length of a read. filemap_read instead takes a page and the size
// at two moments, so a reader that is preempted between them while the file grows copies the zeros that pad the last page.
// Only files whose size is not expected to change are therefore read through the page cache.
//
// Direct I/O also delivers each write whole, and without a request for security.capability.
func (cache *pageCache) usesDirectIOLocked(file *openFile, node *node, attributes *client.Attributes) bool {
	if !file.isReadable() || file.isAppender() {
		return true
	}
	// A program is read by its mappings, and each mmap of a direct descriptor drops all pages of the file.
	wasResized := attributes.IsResized && file.flags&executeFlag == 0
	mayBeResized := wasResized || attributes.Size == 0 || file.isWritable() || node.content.GetFileCounts().Writers > 0
	isChanging := !isLeasedAs(file.inode, attributes) || time.Since(node.content.GetRecallTime()) < directIOPeriod
	// A descriptor that must fail would map or send the pages that this one fills, without a request.
	hasFailedReader := node.hasFailedReader()
	// Otherwise fuse_file_mmap would refuse MAP_SHARED.
	return (mayBeResized || isChanging || hasFailedReader) && cache.canMapDirectFiles()
}

// hasFailedReader reports whether isFailedReaderLocked holds for one of the node's files. It needs the cache's mutex.
func (node *node) hasFailedReader() bool {
	return node.hasLostWrites && slices.ContainsFunc(node.files, (*openFile).isFailedReaderLocked)
}

// isFailedReaderLocked reports whether file reads through the page cache, and must fail because of a loss.
func (file *openFile) isFailedReaderLocked() bool { return !file.isDirect && file.isUnreadable() }

// isFailedReader takes the mutex only after a loss.
func (cache *pageCache) isFailedReader(file *openFile) bool {
	if !file.isUnreadable() {
		return false
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return file.isFailedReaderLocked()
}

// canMapDirectFiles reports whether the kernel allows shared mappings of files that are opened for direct I/O.
// Only such a kernel writes back dirty pages before a direct read.
func (cache *pageCache) canMapDirectFiles() bool {
	return cache.table.GetCapabilities()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}
