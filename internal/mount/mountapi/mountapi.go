// Package mountapi lets a process query and control the mount that contains a path, through extended attributes that the
// daemon computes.
package mountapi

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/posix"
)

const (
	// LocationAttribute is computed by the mount and not listed.
	LocationAttribute = "system.kivo.location"
	// CommitAttribute is empty and not listed. Reading it commits the buffered changes, as syncfs would if the kernel forwarded it.
	CommitAttribute = "system.kivo.commit"
	// UnlockedAttribute is empty and not listed. Reading it fails with EBUSY while a process holds a lock on the mount.
	UnlockedAttribute = "system.kivo.unlocked"
	// AncestorsAttribute is not listed. It has the inodes from a directory up to the root of the volume, as 64-bit little-endian integers.
	AncestorsAttribute = "system.kivo.ancestors"
	maxLocationSize    = 2 * unix.PathMax
)

// DiscardedAttribute is empty and not listed. A query of its size succeeds only while the cluster refuses the mount because of a restore.
const DiscardedAttribute = "system.kivo.discarded"

// TenantRootAttribute is empty and not listed. Only the root of a tenant has it.
const TenantRootAttribute = "system.kivo.tenant_root"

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
	size, err := unix.Getxattr(path, LocationAttribute, value)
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
	size, err := unix.Getxattr(path, AncestorsAttribute, value)
	if err != nil {
		return nil, &fs.PathError{Op: "getxattr", Path: path, Err: err}
	}
	inodes := make([]client.Inode, size/inodeSize)
	_, err = binary.Decode(value[:size], binary.LittleEndian, inodes)
	return inodes, err
}

// CommitBuffered returns once the mount that contains path has committed or lost the changes that it has buffered.
// It fails while the mount refuses changes, or the readers of a file that lost writes.
func CommitBuffered(path string) error {
	if _, err := unix.Getxattr(path, CommitAttribute, nil); err != nil {
		return fmt.Errorf("the mount has lost a lock or writes, or cannot commit its buffered changes: %w", err)
	}
	return nil
}

// CheckUnlocked fails while a process holds a lock on the mount that contains path.
func CheckUnlocked(path string) error {
	_, err := unix.Getxattr(path, UnlockedAttribute, nil)
	if errors.Is(err, unix.EBUSY) {
		return errors.New("a process holds a lock on the mount")
	}
	return err
}

// IsTenantRoot is [client.InodeClient.IsTenantRoot] for the directory at path. A mount of cluster version 4 reports none.
func IsTenantRoot(path string) (bool, error) {
	_, err := unix.Getxattr(path, TenantRootAttribute, nil)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return false, nil
	}
	return err == nil, err
}

// IsDiscarded reports whether the mount at mountPoint is known to have seen changes that a restore has discarded.
// Its calls fail with EIO as in an outage, but only a new mount can serve the restored volume.
func IsDiscarded(mountPoint string) bool {
	_, err := unix.Getxattr(mountPoint, DiscardedAttribute, nil)
	return err == nil
}
