package mount

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
)

const (
	// preferredTransferSize is st_blksize, from which stdio takes its buffer size.
	preferredTransferSize = 128 << 10
	// statBlockSize is the unit of st_blocks.
	statBlockSize = 512
	// usageBlockSize is the unit of statfs.
	usageBlockSize = 4096
	// reportedInodeCount is f_files. Only space limits the number of files.
	reportedInodeCount = 1 << 48
	permissionBits     = 0o7777
)

var errAttributesAfterLoss = fmt.Errorf("an open descriptor of the file has lost writes: %w", syscall.EIO)

var errCachedReadAfterLoss = fmt.Errorf("the descriptor may have read writes that were lost: %w", syscall.EIO)

// encodeAttributes counts no hole in a file whose pages may have stores. tar --sparse does not read a file without blocks.
func (handler *handler) encodeAttributes(identity client.Inode, attributes *client.Attributes, out *fuse.Attr) {
	allocatedSize := attributes.AllocatedSize
	if allocatedSize < attributes.Size && handler.cache.mappings.mayHaveStoresSince(attributes.Inode, identity, handler.reply.startTime) {
		allocatedSize = attributes.Size
	}
	*out = fuse.Attr{
		Ino:     uint64(attributes.Inode),
		Size:    attributes.Size,
		Blocks:  (allocatedSize + statBlockSize - 1) / statBlockSize,
		Mode:    attributes.Mode,
		Nlink:   attributes.LinkCount,
		Owner:   fuse.Owner{Uid: attributes.UID, Gid: attributes.GID},
		Rdev:    uint32(attributes.Device),
		Blksize: preferredTransferSize,
	}
	out.SetTimes(&attributes.AccessTime, &attributes.ModifyTime, &attributes.ChangeTime)
}

// fillAttributes reports false if attributes may be older than those of an overlapping reply.
func (handler *handler) fillAttributes(inode client.Inode, attributes *client.Attributes, out *fuse.AttrOut) bool {
	timeout, isUnchanged := handler.cache.attributes.grantAttributes(&handler.reply, inode, attributes, 0)
	out.SetTimeout(timeout)
	handler.encodeAttributes(inode, attributes, &out.Attr)
	return isUnchanged
}

func (handler *handler) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isForRead(input) {
		if file := handler.files.getFile(input.Fh()); file != nil && file.isLost {
			return getStatus(errStateLost)
		} else if file != nil && handler.cache.pages.isFailedReader(file) {
			return getStatus(errCachedReadAfterLoss)
		}
	}
	inode := handler.cache.getIdentity(input.NodeId)
	handler.waitForBarriers(inode, input.Pid)
	if size, isLowering := handler.cache.sizes.getReloadSize(inode, input.Pid); isLowering {
		return getStatus(handler.answerLowering(inode, size, out))
	}
	if err := handler.commitForStat(inode, input); err != nil {
		return getStatus(err)
	}
	if err := handler.fillCurrentAttributes(inode, input, out); err != nil {
		return getStatus(err)
	}
	return getStatus(handler.requireCurrentPermissions(&input.InHeader, inode, out.IsDir()))
}

func (handler *handler) fillCurrentAttributes(inode client.Inode, input *fuse.GetAttrIn, out *fuse.AttrOut) error {
	threadID, hasWaited := input.Pid, false
	for ; ; handler.reply.fetchTime = time.Now() {
		attributes, err := handler.getRequestedAttributes(inode)
		if err != nil {
			return err
		}
		// If another truncation follows this one, the kernel's size is at least from the time of the call.
		if !hasWaited {
			if hasWaited, err = handler.cache.sizes.waitForTruncation(handler.ctx, inode, threadID); err != nil {
				return err
			} else if hasWaited {
				continue
			}
		}
		if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG && !isForRead(input) {
			handler.cache.sizes.raiseSizeForStat(inode, attributes.Size, handler.reply.fetchTime)
		}
		handler.cache.prepareLinkCount(&handler.reply, inode, input, &attributes)
		// The notification can make the kernel discard this reply, which reloadPermissions must know.
		handler.finishRecall(inode)
		if handler.fillAttributes(inode, &attributes, out) {
			return nil
		}
	}
}

func (handler *handler) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	inode := handler.cache.getIdentity(input.NodeId)
	if err := handler.removeSizeRollback(inode, input); err != nil {
		return getStatus(err)
	}
	if input.Valid&fuse.FATTR_SIZE != 0 {
		handler.cache.mappings.evictOtherIdentity(handler.aliases.GetInode(inode), inode)
	}
	if _, err := handler.pinSize(inode); err != nil {
		return getStatus(err)
	}
	if input.Valid&fuse.FATTR_SIZE != 0 {
		handler.cache.sizes.beginTruncation(&handler.reply, inode, input.Pid)
	}
	attributes, err := handler.changeAttributes(inode, input)
	if err != nil {
		return getStatus(err)
	}
	if dentry.IsAlias(inode) {
		// The reply updates only the alias.
		handler.cache.attributes.replaceMode(attributes.Inode, attributes.Mode)
	}
	if handler.reply.truncation != nil {
		handler.cache.sizes.noteTruncation(inode, attributes.Size)
		// A drop would wait for write-back, which the kernel suspends during a truncation.
		handler.cache.pages.beginRefresh(&handler.reply, inode, &attributes)
	} else if err := handler.refreshPages(inode, &attributes, handler.reply.fetchTime); err != nil {
		return getStatus(err)
	}
	handler.fillAttributes(inode, &attributes, out)
	return fuse.OK
}

func (handler *handler) changeAttributes(inode client.Inode, input *fuse.SetAttrIn) (client.Attributes, error) {
	if err := handler.checkWritable(); err != nil {
		return client.Attributes{}, err
	}
	if err := handler.checkSetGroupID(input, inode); err != nil {
		return client.Attributes{}, err
	}
	change := decodeAttributeChange(input)
	clearsPrivileges := input.Valid&fuse.FATTR_KILL_SUIDGID != 0
	if number, hasFile := input.GetFh(); hasFile && change.Size != nil {
		file, handle, err := handler.getOpenFile(number)
		if err == nil && clearsPrivileges {
			err = handler.clearPrivileges(inode)
		}
		if err == nil {
			err = file.bufferChange(func() error { return handle.Truncate(handler.ctx, int64(*change.Size)) })
		}
		if err != nil {
			return client.Attributes{}, err
		}
		change.Size = nil
	} else if clearsPrivileges {
		handler.addClearing(inode, &change)
	}
	if change == (client.AttributeChange{}) {
		// The kernel sends no fields for a chown to the user and group -1, and also before some writes.
		if input.Valid != 0 || !handler.caller.GetSystemCall().IsChown() {
			return handler.getAttributes(handler.ctx, inode)
		}
		if err := handler.addEmptyChown(inode, &change); err != nil {
			return client.Attributes{}, err
		}
	}
	// The request names no descriptor, except for a truncation.
	change.IsBufferable = input.Valid&fuse.FATTR_FH != 0 ||
		handler.cache.pages.hasUnsavedWrites(inode) && handler.caller.GetSystemCall().IsDescriptorChange()
	if input.Valid&fuse.FATTR_SIZE == 0 && !change.IsTouch {
		if err := retryAfterRelease(func() (err error) {
			change.Writer, err = handler.selectWriter(inode, &change)
			return err
		}); err != nil {
			return client.Attributes{}, err
		}
	}
	return handler.inodes.SetAttributes(handler.withCaller(&input.InHeader), handler.aliases.GetInode(inode), change)
}

// selectWriter returns [client.AttributeChange.Writer] for change, and fails if that descriptor has lost writes already.
// The old content would get the time or the permissions of the lost one, and cp -u or rsync would then skip the file.
//
// The request names no descriptor, so each writable one counts, unless another has replaced the content since their loss.
func (handler *handler) selectWriter(inode client.Inode, change *client.AttributeChange) (writer *client.Handle, err error) {
	writers := slices.DeleteFunc(handler.cache.pages.listOpenFiles(inode), func(file *openFile) bool { return !file.isWritable() })
	if len(writers) == 0 {
		return nil, nil
	}
	if change.ModifyTime == nil {
		if call := handler.caller.GetSystemCall(); call.IsKnown && !call.IsDescriptorChange() {
			return nil, nil
		}
	}
	for _, file := range writers {
		if file.slot.IsLost.Load() || file.hasLostWrites() {
			err = errAttributesAfterLoss
		} else if handle := file.handle.Load(); file.flags&syscall.O_TRUNC != 0 {
			return handle, nil
		} else if handle != nil {
			writer = handle
		}
	}
	return writer, err
}

func decodeAttributeChange(input *fuse.SetAttrIn) client.AttributeChange {
	const touchFlags = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	return client.AttributeChange{
		IsTouch:    input.Valid&touchFlags == touchFlags,
		Mode:       getOptional(input.GetMode()),
		UID:        getOptional(input.GetUID()),
		GID:        getOptional(input.GetGID()),
		Size:       getOptional(input.GetSize()),
		AccessTime: getOptional(input.GetATime()),
		ModifyTime: getOptional(input.GetMTime()),

		IsModifyTimeCurrent: input.Valid&fuse.FATTR_MTIME_NOW != 0,
	}
}

func getOptional[Value any](value Value, isSet bool) *Value {
	if !isSet {
		return nil
	}
	return &value
}
