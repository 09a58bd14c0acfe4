package mount

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/posix"
)

const (
	// systemPrefix covers POSIX ACLs. They are refused, because the kernel would store but not enforce them.
	systemPrefix = "system."
	// trustedPrefix covers attributes whose names only root may list.
	trustedPrefix = "trusted."
)

func (handler *handler) encodeAncestors(directory client.Inode) ([]byte, error) {
	inodes, err := handler.inodes.ListAncestors(handler.ctx, directory)
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.LittleEndian, inodes)
}

func (handler *handler) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	inode := handler.getInode(header.NodeId)
	var value []byte
	var err error
	switch {
	case name == mountapi.LocationAttribute:
		options := &handler.options.Client
		value, err = json.Marshal(mountapi.Location{ConfigPath: options.ConfigPath, Region: options.Region, ClusterID: handler.inodes.ClusterID(), Inode: inode})
	case name == mountapi.AncestorsAttribute:
		value, err = handler.encodeAncestors(inode)
	case name == mountapi.TenantRootAttribute:
		var isRoot bool
		if isRoot, err = handler.inodes.IsTenantRoot(handler.ctx, inode); err == nil && !isRoot {
			err = unix.ENODATA
		}
	case name == mountapi.UnlockedAttribute:
		if handler.files.locks.hasLocks() {
			err = unix.EBUSY
		}
	case name == mountapi.CommitAttribute:
		// The caller is about to use a session of its own, which must not escape this mount's lost locks, or read a file that it refuses.
		if err = handler.checkWritable(); err == nil {
			handler.WriteBackMappings()
			err = handler.inodes.CommitBuffered(handler.ctx)
		}
		if err == nil {
			err = handler.inodes.CheckFirstSaves(handler.ctx)
		}
	case strings.HasPrefix(name, systemPrefix):
		return 0, fuse.ENOTSUP
	default:
		value, err = handler.inodes.GetXattr(handler.ctx, inode, name)
	}
	if err != nil {
		return 0, getStatus(err)
	}
	return copyXattrValue(buffer, value)
}

func (handler *handler) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	names, err := handler.inodes.ListXattrs(handler.ctx, handler.getInode(header.NodeId))
	if err != nil {
		return 0, getStatus(err)
	}
	var list []byte
	for _, name := range names {
		if !strings.HasPrefix(name, trustedPrefix) || handler.caller.HasCapability(unix.CAP_SYS_ADMIN) {
			list = append(append(list, name...), 0)
		}
	}
	return copyXattrValue(buffer, list)
}

// copyXattrValue returns the size of value even if buffer is too small, which go-fuse turns into the answer to a size query.
func copyXattrValue(buffer, value []byte) (uint32, fuse.Status) {
	if len(value) > len(buffer) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(copy(buffer, value)), fuse.OK
}

func (handler *handler) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	var flags client.XattrFlags
	if input.Flags&unix.XATTR_CREATE != 0 {
		flags |= client.XattrCreate
	}
	if input.Flags&unix.XATTR_REPLACE != 0 {
		flags |= client.XattrReplace
	}
	return handler.changeXattr(name, func() error {
		// The request buffer is reused while an abandoned operation continues.
		return handler.inodes.SetXattr(handler.withCaller(&input.InHeader), handler.getInode(input.NodeId), name, bytes.Clone(value), flags)
	})
}

func (handler *handler) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isSupervisorThread(header.Pid) {
		handler.cache.mappings.keepInodeLock(handler.cache.getIdentity(header.NodeId))
	}
	return handler.changeXattr(name, func() error {
		err := handler.inodes.RemoveXattr(handler.withCaller(header), handler.getInode(header.NodeId), name)
		// The kernel removes capabilities for a write or a truncation, and would fail that if a commit had removed them first.
		if name == posix.CapabilityXattr && errors.Is(err, unix.ENODATA) && !handler.caller.GetSystemCall().IsXattrRemoval() {
			return nil
		}
		return err
	})
}

func (handler *handler) changeXattr(name string, change func() error) fuse.Status {
	if strings.HasPrefix(name, systemPrefix) {
		return fuse.ENOTSUP
	}
	if err := handler.checkWritable(); err != nil {
		return getStatus(err)
	}
	return getStatus(change())
}

// clearCapabilities precedes the first write of file. For direct writes the kernel leaves that to the daemon.
func (handler *handler) clearCapabilities(file *openFile) error {
	inode := handler.aliases.GetInode(file.inode)
	_, err := handler.inodes.GetXattr(handler.ctx, inode, posix.CapabilityXattr)
	if err == nil {
		err = handler.inodes.RemoveXattr(handler.ctx, inode, posix.CapabilityXattr)
	}
	if err != nil && !errors.Is(err, unix.ENODATA) {
		return err
	}
	file.hasClearedCapabilities.Store(true)
	return nil
}
