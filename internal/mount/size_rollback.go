package mount

import (
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

var errSizeRollback = fmt.Errorf("the truncation restores the kernel's outdated size after a failed asynchronous write: %w", syscall.EIO)

// rollbackDetector distinguishes ftruncate from a rollback: the SETATTR to its cached size with which fuse_direct_IO follows
// a failed asynchronous write. The requests are equal, but only ftruncate first probes security.capability, unless the
// inode has S_NOSEC. The cache's mutex guards it.
type rollbackDetector struct {
	// probeCount counts the probes that no truncation has followed.
	probeCount int
	// maySkipProbe is set once the inode may have S_NOSEC, which fallocate and writes through the page cache set.
	maySkipProbe bool
	// failedFile is the file of the last failed WRITE, until the next truncation.
	failedFile *openFile
}

func (detector *rollbackDetector) noteFailedWrite(file *openFile) {
	detector.failedFile, detector.probeCount = file, 0
}

// classifyTruncation reports whether a truncation of file may be a rollback. A write that fails with EFAULT sends no WRITE.
func (detector *rollbackDetector) classifyTruncation(file *openFile, mayBeKernelSize bool) (mayBeRollback bool) {
	mayBeRollback = detector.probeCount == 0 && (detector.failedFile == file || mayBeKernelSize && !detector.maySkipProbe)
	detector.failedFile, detector.probeCount = nil, max(detector.probeCount-1, 0)
	return mayBeRollback
}

func (cache *sizeCache) noteFailedWrite(file *openFile) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.nodes.useNode(file.inode, time.Now()).size.rollback.noteFailedWrite(file)
}

// noteCapabilityProbe is called for a GETXATTR of the size of security.capability.
func (cache *sizeCache) noteCapabilityProbe(inode client.Inode) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil && len(node.pages.files) > 0 {
		node.size.rollback.probeCount++
	}
}

func (cache *sizeCache) mayBeRollback(file *openFile, size uint64, call systemCall) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(file.inode, time.Now())
	mayBeRollback := node.size.rollback.classifyTruncation(file, node.pages.knownSize <= size && size <= node.size.upperBound)
	switch {
	case call.isKnown && call.number == unix.SYS_FTRUNCATE:
		return false
	case call.isKnown && (call.number == unix.SYS_IO_SUBMIT || call.number == unix.SYS_IO_URING_ENTER):
		// IORING_OP_FTRUNCATE always runs on a worker, whose call is unknown.
		return true
	}
	return mayBeRollback
}

// removeSizeRollback keeps a SETATTR that may be a rollback from changing the size, which would delete other mounts' appends.
// It fails unless the file has that size already. The kernel ignores the result of a rollback.
func (handler *handler) removeSizeRollback(input *fuse.SetAttrIn) error {
	number, hasFile := input.GetFh()
	file := handler.files.getFile(number)
	if !hasFile || file == nil || !handler.cache.sizes.mayBeRollback(file, input.Size, readSystemCall(input.Pid)) {
		return nil
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	if err == nil && attributes.Size != input.Size {
		return errSizeRollback
	}
	input.Valid &^= fuse.FATTR_SIZE
	return err
}
