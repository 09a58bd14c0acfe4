package mount

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// Two requests have a second meaning if they name the kernel's size of the file, which another mount may have outdated:
//
//   - A WRITE at that offset may have RWF_APPEND, which fuse_write_flags omits.
//   - A SETATTR to that size may be a rollback, with which fuse_direct_IO follows a failed write.
//
// /proc tells the meanings apart for a plain system call. It does not for a write of io_uring or AIO, or for a hidden caller.
// Such a request is served only if both meanings have the same effect, which is if the file has that size.

var errOutdatedSize = fmt.Errorf("the call cannot be identified, and another mount has changed the size that it names: %w", syscall.ESTALE)

var errOffsetOfAppend = fmt.Errorf("the call cannot be identified, and has RWF_NOAPPEND: %w", syscall.EOPNOTSUPP)

// rollbackDetector bounds the sizes that the kernel may have put in a request. The cache's mutex guards it.
type rollbackDetector struct {
	// lowestSize is a lower bound of the kernel's sizes since the last change by this mount. A notification can raise
	// the size after a call has read it, whereas a change waits for the inode's lock.
	lowestSize uint64
	// raiseTime is that of the last write or size notification. The kernel discards the replies to earlier requests.
	raiseTime time.Time
	// confirmTime is the last time at which no call is known to have held an earlier size: the inode's lock was free, or a write ended.
	confirmTime time.Time
	// partEnd is the end of the last write if that may be a part of an unidentified append, or 0. The kernel
	// sends the next part at that offset, although it raises its size only after the last one.
	partEnd uint64
}

// noteWrite follows a successful write that ends at end. The kernel has at least knownSize by now.
func (detector *rollbackDetector) noteWrite(end, knownSize uint64, mayBePart bool, now time.Time) {
	detector.lowestSize, detector.partEnd = max(detector.lowestSize, end), end
	detector.raiseTime, detector.confirmTime = now, now
	if !mayBePart {
		detector.lowestSize, detector.partEnd = max(detector.lowestSize, knownSize), 0
	}
}

// mayBeKernelSize reports whether the call in progress, which holds the inode's lock, may have taken size from the kernel's inode.
func (cache *sizeCache) mayBeKernelSize(inode client.Inode, size uint64) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	state := &cache.nodes.useNode(inode, time.Now()).size
	return state.rollback.lowestSize <= size && size <= state.upperBound
}

// continuesAppend reports whether a write at offset may be the next part of an unidentified append.
func (cache *sizeCache) continuesAppend(inode client.Inode, offset uint64) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return offset > 0 && offset == cache.nodes.useNode(inode, time.Now()).size.rollback.partEnd
}

// hadLargerSize asks the kernel where mayBeKernelSize has only bounds. It reports whether the kernel's size has exceeded size since
// the caller took the inode's lock. A raise since then is still unconfirmed, because even a reply's follows a notification.
func (cache *sizeCache) hadLargerSize(inode client.Inode, size uint64) bool {
	err := cache.kernel.CheckSize(supervisor.Target{NodeID: cache.getNodeID(inode)}, size)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	state := &cache.nodes.useNode(inode, time.Now()).size
	return errors.Is(err, supervisor.ErrLargerSize) && state.raiseCount == 0 && !state.rollback.raiseTime.After(state.rollback.confirmTime)
}

// hadOtherSize reports whether the call in progress has not taken size from the kernel's inode, for a file of fileSize.
// A reply may have lowered the kernel's size during the call, so a smaller one counts only if the change replaces no data.
func (cache *sizeCache) hadOtherSize(inode client.Inode, size, fileSize uint64) bool {
	if cache.continuesAppend(inode, size) {
		return false
	}
	target := supervisor.Target{NodeID: cache.getNodeID(inode)}
	return cache.hadLargerSize(inode, size) || fileSize < size && cache.kernel.CheckSize(target, size-1) == nil
}

// admitWrite precedes every write other than a write-back. If it sets request.hold, the caller must write under that and release it.
func (handler *handler) admitWrite(file *openFile, request *writeRequest) error {
	sizes := handler.cache.sizes
	if _, isIdentified := request.call.GetWriteFlags(); isIdentified {
		return nil
	} else if request.isAppend {
		request.mayBePart = true
		return handler.checkAppendOffset(file, request.offset)
	} else if !sizes.mayBeKernelSize(file.inode, request.offset) {
		return nil
	}
	// No other mount may append between the check and the write.
	hold, err := handler.inodes.HoldWriteLease(handler.ctx, handler.aliases.GetInode(file.inode))
	if err != nil {
		return err
	}
	attributes, err := handler.getAttributes(handler.ctx, file.inode)
	request.mayBePart = attributes.Size == request.offset
	if err == nil && (request.mayBePart || sizes.hadOtherSize(file.inode, request.offset, attributes.Size)) {
		request.hold = hold
		return nil
	}
	hold.Release()
	if err != nil {
		return err
	}
	handler.logAmbiguousChange(file.inode, errOutdatedSize, "repeat the call; hold a lock, or append through a descriptor with O_APPEND")
	handler.endRefusedWrite(file, request)
	return errOutdatedSize
}

// endRefusedWrite gives the kernel the file's size, so that a repetition of the call is not ambiguous.
func (handler *handler) endRefusedWrite(file *openFile, request *writeRequest) {
	cache := handler.cache
	// Another write holds page locks, for which the reload could wait. After an error, the caller's next fstat does it.
	if request.isDirect {
		_ = cache.kernel.ReloadAttributes(supervisor.Target{NodeID: cache.getNodeID(file.inode), ThreadID: handler.reply.threadID})
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	rollback := &file.node.size.rollback
	rollback.lowestSize, rollback.partEnd = max(rollback.lowestSize, file.node.pages.knownSize), 0
	rollback.confirmTime = time.Now()
}

// checkAppendOffset refuses an unidentified write through a descriptor with O_APPEND that is known to have RWF_NOAPPEND.
// Any other one is appended, which destroys nothing.
func (handler *handler) checkAppendOffset(file *openFile, offset uint64) error {
	if handler.cache.sizes.continuesAppend(file.inode, offset) || !handler.cache.sizes.hadLargerSize(file.inode, offset) {
		return nil
	}
	handler.logAmbiguousChange(file.inode, errOffsetOfAppend, "write through a descriptor without O_APPEND")
	return errOffsetOfAppend
}

// removeSizeRollback keeps a SETATTR that may be a rollback from changing the size, which would delete other mounts' appends.
// It fails unless the file has that size already. The kernel ignores the result of a rollback.
func (handler *handler) removeSizeRollback(inode client.Inode, input *fuse.SetAttrIn) error {
	const truncationFields = fuse.FATTR_SIZE | fuse.FATTR_FH
	if input.Valid&truncationFields != truncationFields {
		return nil
	}
	sizes := handler.cache.sizes
	isTruncation, isIdentified := threadinfo.ReadTruncation(input.Pid)
	if isTruncation || !isIdentified && !sizes.mayBeKernelSize(inode, input.Size) {
		return nil
	}
	// A real ftruncate must not succeed without effect because another mount's change of the size is still buffered.
	if err := handler.inodes.RecallWriters(handler.ctx, handler.aliases.GetInode(inode)); err != nil {
		return err
	}
	attributes, err := handler.getAttributes(handler.ctx, inode)
	if err == nil && attributes.Size == input.Size && !isIdentified {
		// A real ftruncate sets the mtime, and that change fences the earlier ones of a paused mount.
		change := client.AttributeChange{ModifyTime: new(time.Now()), IsBufferable: true}
		attributes, err = handler.inodes.SetAttributes(handler.ctx, handler.aliases.GetInode(inode), change)
	}
	switch {
	case err != nil:
		return err
	case attributes.Size == input.Size:
		input.Valid &^= fuse.FATTR_SIZE
		return nil
	case isIdentified:
		return errOutdatedSize
	case sizes.hadOtherSize(inode, input.Size, attributes.Size):
		return nil
	}
	handler.logAmbiguousChange(inode, errOutdatedSize, "call fstat, and repeat the truncation")
	return errOutdatedSize
}

func (handler *handler) logAmbiguousChange(inode client.Inode, err error, remedy string) {
	handler.ambiguousChangeLog.logRefusal("refused an ambiguous change", "operation", fusedev.GetOperation(handler.reply.opcode).Name,
		"inode", inode, "pid", handler.reply.threadID, "error", err, "remedy", remedy)
}
