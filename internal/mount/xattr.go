package mount

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/posix"
)

const (
	// systemPrefix covers POSIX ACLs. They are refused, because the kernel would store but not enforce them.
	systemPrefix = "system."
	// trustedPrefix covers attributes whose names only root may list.
	trustedPrefix = "trusted."
	// locationAttribute is computed by the mount and not listed.
	locationAttribute = systemPrefix + "kivo.location"
	// commitAttribute is empty and not listed. Reading it commits the buffered changes, as syncfs would if the kernel forwarded it.
	commitAttribute = systemPrefix + "kivo.commit"
	// unlockedAttribute is empty and not listed. Reading it fails with EBUSY while a process holds a lock on the mount.
	unlockedAttribute = systemPrefix + "kivo.unlocked"
	// ancestorsAttribute is not listed. It has the inodes from a directory up to the root of the volume, as 64-bit little-endian integers.
	ancestorsAttribute = systemPrefix + "kivo.ancestors"
	maxLocationSize    = 2 * unix.PathMax
)

// Location says to which cluster and inode a path inside a mount belongs.
type Location struct {
	// ConfigPath is the absolute path of the mount's client configuration.
	ConfigPath string `json:"config_path"`
	// Region is the region that the mount was given, or empty if the configuration names it.
	Region    string       `json:"region"`
	ClusterID string       `json:"cluster_id"`
	Inode     client.Inode `json:"inode"`
}

// ErrNotMounted means that the file system of a path has answered that it has no location.
var ErrNotMounted = errors.New("not inside a Kivo mount")

// GetLocation asks the mount that contains path. After an error other than [ErrNotMounted], path may still be inside a mount.
func GetLocation(path string) (Location, error) {
	var location Location
	value := make([]byte, maxLocationSize)
	size, err := unix.Getxattr(path, locationAttribute, value)
	if errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENODATA) {
		return location, ErrNotMounted
	} else if err != nil {
		return location, fmt.Errorf("identify the mount: %w", err)
	}
	return location, json.Unmarshal(value[:size], &location)
}

// ListAncestors returns the directory at path and all above it in its volume, also those above the root of its mount.
func ListAncestors(path string) ([]client.Inode, error) {
	inodeSize := binary.Size(client.RootInode)
	value := make([]byte, inodeSize*posix.MaxDirectoryDepth)
	size, err := unix.Getxattr(path, ancestorsAttribute, value)
	if err != nil {
		return nil, &fs.PathError{Op: "getxattr", Path: path, Err: err}
	}
	inodes := make([]client.Inode, size/inodeSize)
	_, err = binary.Decode(value[:size], binary.LittleEndian, inodes)
	return inodes, err
}

func (handler *handler) encodeAncestors(directory client.Inode) ([]byte, error) {
	inodes, err := handler.inodes.ListAncestors(handler.ctx, directory)
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.LittleEndian, inodes)
}

// CommitBuffered returns once the mount that contains path has committed or lost the changes that it has buffered.
func CommitBuffered(path string) error {
	if _, err := unix.Getxattr(path, commitAttribute, nil); err != nil {
		return fmt.Errorf("commit the mount's buffered changes: %w", err)
	}
	return nil
}

// CheckUnlocked fails while a process holds a lock on the mount that contains path.
func CheckUnlocked(path string) error {
	_, err := unix.Getxattr(path, unlockedAttribute, nil)
	if errors.Is(err, unix.EBUSY) {
		return errors.New("a process holds a lock on the mount")
	}
	return err
}

func (handler *handler) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	inode := handler.getInode(header.NodeId)
	if name == posix.CapabilityXattr && len(buffer) == 0 {
		defer handler.cache.sizes.noteCapabilityProbe(handler.cache.getIdentity(header.NodeId), header.Pid)
	}
	var value []byte
	var err error
	switch {
	case name == locationAttribute:
		options := &handler.options.Client
		value, err = json.Marshal(Location{ConfigPath: options.ConfigPath, Region: options.Region, ClusterID: handler.inodes.ClusterID(), Inode: inode})
	case name == ancestorsAttribute:
		value, err = handler.encodeAncestors(inode)
	case name == unlockedAttribute:
		if handler.files.locks.hasLocks() {
			err = unix.EBUSY
		}
	case name == commitAttribute:
		// The caller is about to use a session of its own, which must not escape this mount's lost locks.
		if err = handler.checkWritable(); err == nil {
			handler.WriteBackMappings()
			err = handler.inodes.CommitBuffered(handler.ctx)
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
		if !strings.HasPrefix(name, trustedPrefix) || mayListTrustedXattrs(header) {
			list = append(append(list, name...), 0)
		}
	}
	return copyXattrValue(buffer, list)
}

func mayListTrustedXattrs(header *fuse.InHeader) bool {
	return hasCallerCapability(header, threadinfo.ReadStatus(header.Pid), unix.CAP_SYS_ADMIN)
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
	return handler.changeXattr(&input.InHeader, name, func() error {
		// The request buffer is reused while an abandoned operation continues.
		return handler.inodes.SetXattr(handler.withCaller(&input.InHeader), handler.getInode(input.NodeId), name, bytes.Clone(value), flags)
	})
}

func (handler *handler) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return handler.changeXattr(header, name, func() error {
		err := handler.inodes.RemoveXattr(handler.withCaller(header), handler.getInode(header.NodeId), name)
		// The kernel removes capabilities for a write or a truncation, and would fail that if a commit had removed them first.
		if name == posix.CapabilityXattr && errors.Is(err, unix.ENODATA) && !threadinfo.ReadSystemCall(header.Pid).IsXattrRemoval() {
			return nil
		}
		return err
	})
}

func (handler *handler) changeXattr(header *fuse.InHeader, name string, change func() error) fuse.Status {
	if strings.HasPrefix(name, systemPrefix) || name == supervisor.ReservedXattr {
		return fuse.ENOTSUP
	}
	if err := handler.checkWritable(); err != nil {
		return getStatus(err)
	}
	return handler.getChangeStatus(header, change())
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
