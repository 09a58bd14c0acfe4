package mount

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// A caller whose reply changes the kernel's size erases the pages beyond it when it next gets their locks, which can be
// after a fill with later appends. A store would then write the zeros back. So while a file can be mapped writable, only two
// kinds of reply lower its size, and each keeps the exclusive write lease until its caller is known to have finished:
//
//   - SETATTR and LINK, which the kernel never discards. Their callers hold the inode's lock; see [erasure].
//   - The supervisor's reloads.

// maxWriterReloadCount bounds the reloads for one request. Notifications and calls that extend the file defeat one.
const maxWriterReloadCount = 16

// hasMappableFile reports whether a descriptor allows a shared writable mapping of inode.
func (handler *handler) hasMappableFile(inode client.Inode) bool {
	handler.cache.mu.Lock()
	defer handler.cache.mu.Unlock()
	node := handler.cache.nodes.active[inode]
	return node != nil && node.mapping.fileCount > 0
}

// pinMappableFile returns nil unless hasMappableFile holds.
func (handler *handler) pinMappableFile(inode client.Inode) (*client.LeaseHold, error) {
	if !handler.hasMappableFile(inode) {
		return nil, nil
	}
	return handler.inodes.HoldWriteLease(handler.ctx, handler.aliases.GetInode(inode))
}

// pinSize precedes the read of the attributes for a SETATTR or LINK. It records the reply as an [erasure].
func (handler *handler) pinSize(inode client.Inode) (isPinned bool, _ error) {
	handler.cache.useNode(inode).content.NoteLockHolder()
	pin, err := handler.pinMappableFile(inode)
	if err != nil {
		return false, err
	}
	var releaseLease func()
	if pin != nil {
		releaseLease = pin.Release
	}
	handler.cache.sizes.beginErasure(&handler.reply, inode, releaseLease)
	return pin != nil, nil
}

// noteLockedInodes calls [content.Inode.NoteLockHolder] for the open files that the caller of a change of names or extended attributes has locked.
func (handler *handler) noteLockedInodes(header *fuse.InHeader, request []byte) {
	body := request[unsafe.Sizeof(*header):]
	findInode := func(directoryID uint64, name []byte) client.Inode {
		return handler.names.GetInode(handler.getName(directoryID, unix.ByteSliceToString(name)))
	}
	var inodes [2]client.Inode
	switch header.Opcode {
	case fusedev.OpcodeSetXattr, fusedev.OpcodeRemoveXattr:
		inodes[0] = handler.cache.getIdentity(header.NodeId)
	case fusedev.OpcodeUnlink:
		inodes[0] = findInode(header.NodeId, body)
	case fusedev.OpcodeRename:
		// The names follow the node ID of the target's directory.
		source, target, _ := bytes.Cut(body[8:], []byte{0})
		inodes = [2]client.Inode{findInode(header.NodeId, source), findInode(binary.NativeEndian.Uint64(body), target)}
	}
	for _, inode := range inodes {
		if inode != 0 && handler.cache.pages.isOpen(inode) {
			handler.cache.useNode(inode).content.NoteLockHolder()
		}
	}
}

// releaseAfterReloads releases pin when no reload of node is in progress.
func (node *node) releaseAfterReloads(pin *client.LeaseHold) {
	defer pin.Release()
	waitUntilAdmitted(node.content.CheckNoReload)
}

// lowerSizeForWriters returns when the kernel's size is at most that in attributes, which it may replace by later ones, if a
// descriptor can take the offset of a write from it. The kernel may discard the reply, and a lock's reply has no size.
func (handler *handler) lowerSizeForWriters(inode client.Inode, attributes *client.Attributes) error {
	cache := handler.cache
	cache.mu.Lock()
	node := cache.nodes.active[inode]
	mayBeLarger := node != nil && node.content.MayExceed(attributes.Size) &&
		slices.ContainsFunc(node.files, func(file *openFile) bool { return file.isWritable() && file.usesKernelSize() })
	cache.mu.Unlock()
	if !mayBeLarger || isSupervisorThread(handler.reply.threadID) {
		return nil
	}
	target := supervisor.Target{NodeID: cache.getNodeID(inode), ThreadID: handler.reply.threadID}
	// checkSize makes the kernel discard this reply, so it runs only if the supervisor can reach the inode.
	err := cache.kernel.CheckSize(target, attributes.Size)
	if err == nil {
		err = cache.sizes.checkSize(target, node, attributes.Size)
	}
	if !errors.Is(err, supervisor.ErrLargerSize) {
		return nil
	}
	pin, err := handler.pinMappableFile(inode)
	if err != nil {
		return err
	} else if pin != nil {
		defer pin.Release()
	}
	node.content.BeginLowering(attributes.Size)
	defer node.content.EndLowering()
	waitUntilAdmitted(node.content.CheckNoRaise)
	for range maxWriterReloadCount {
		// The file may only have grown since attributes were read.
		if *attributes, err = handler.getAttributes(handler.ctx, inode); err != nil {
			return err
		}
		if !errors.Is(cache.sizes.checkSize(target, node, attributes.Size), supervisor.ErrLargerSize) ||
			<-cache.sizes.startReload(target, node, attributes.Size) != nil {
			break
		}
	}
	return nil
}
