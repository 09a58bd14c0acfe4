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

// hadLargerSize asks the kernel where [content.Inode.MayBeKernelSize] has only bounds. It reports whether the kernel's size has exceeded size since
// the caller took the inode's lock. A raise since then is still unconfirmed, because even a reply's follows a notification.
func (cache *sizeCache) hadLargerSize(inode client.Inode, size uint64) bool {
	err := cache.kernel.CheckSize(supervisor.Target{NodeID: cache.getNodeID(inode)}, size)
	return errors.Is(err, supervisor.ErrLargerSize) && cache.useNode(inode).content.AreRaisesConfirmed()
}

// hadOtherSize reports whether the call in progress has not taken size from the kernel's inode, for a file of fileSize.
// A reply may have lowered the kernel's size during the call, so a smaller one counts only if the change replaces no data.
func (cache *sizeCache) hadOtherSize(inode client.Inode, size, fileSize uint64) bool {
	if cache.useNode(inode).content.ContinuesAppend(size) {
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
	} else if !file.node.content.MayBeKernelSize(request.offset) {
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
	file.node.content.NoteRefusedWrite()
}

// checkAppendOffset refuses an unidentified write through a descriptor with O_APPEND that is known to have RWF_NOAPPEND.
// Any other one is appended, which destroys nothing.
func (handler *handler) checkAppendOffset(file *openFile, offset uint64) error {
	if file.node.content.ContinuesAppend(offset) || !handler.cache.sizes.hadLargerSize(file.inode, offset) {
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
	if isTruncation || !isIdentified && !sizes.useNode(inode).content.MayBeKernelSize(input.Size) {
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
