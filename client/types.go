package client

import (
	"syscall"
	"time"
)

// Inode is an inode number. Numbers are never reused.
type Inode uint64

// RootInode is the root directory of the volume.
const RootInode Inode = 1

// Attributes describes an inode, including this client's buffered changes.
type Attributes struct {
	Inode Inode
	// Mode holds the type and permission bits, as in st_mode.
	Mode      uint32
	UID       uint32
	GID       uint32
	LinkCount uint32
	Size      uint64
	// AllocatedSize is Size without holes, in bytes.
	AllocatedSize uint64
	Device        uint64
	AccessTime    time.Time
	ModifyTime    time.Time
	ChangeTime    time.Time
	// Parent is the parent of a directory.
	Parent Inode
	// ContentVersion changes with every commit to a file's content or a
	// directory's entries. It is 0 until the create of a file has committed.
	ContentVersion uint64
	// IsResized is set for good once a file has been appended to, shortened, or extended by a later writer than its first.
	// A cache should expect its size to change again. It is never set before cluster version 4.
	IsResized bool
	// HasBufferedData is set if the attributes include uncommitted changes other than those of an open. Their commit raises ChangeTime.
	HasBufferedData bool
	// ValidUntil is the end of the lease. Until then the attributes may be
	// cached, unless [CacheObserver] cancels them. It is zero without a lease.
	ValidUntil time.Time
	// PermissionsValidUntil is ValidUntil for Mode, UID and GID, which stay leased while a directory's entries change.
	PermissionsValidUntil time.Time
}

// IsDirectory reports whether the inode is a directory.
func (attributes *Attributes) IsDirectory() bool {
	return attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR
}

// Entry is a name in a directory, with the attributes of its inode.
type Entry struct {
	Attributes
	// NameValidUntil is the end of the lease on the name, present or absent.
	// It is zero without a lease, and in a directory that other clients are changing.
	NameValidUntil time.Time
	// IsOutdated is set if LookupName has returned permissions and a size from before the call.
	IsOutdated bool
}

// DirectoryEntry is one name of a [Listing].
type DirectoryEntry struct {
	Name  string
	Inode Inode
	// Type holds the S_IFMT bits of the inode's mode.
	Type uint32
}

// NewInode holds the initial attributes of an inode. In a set-group-ID
// directory, the group of the directory replaces GID.
type NewInode struct {
	// Mode holds the permission bits, with the umask applied. MakeNode also reads the type bits.
	Mode uint32
	UID  uint32
	GID  uint32
	// Device is the device number of a character or block special file.
	Device uint64
}

// AttributeChange lists the attributes to set. Nil fields stay unchanged.
type AttributeChange struct {
	// Mode holds the permission bits.
	Mode       *uint32
	UID        *uint32
	GID        *uint32
	Size       *uint64
	AccessTime *time.Time
	ModifyTime *time.Time
	// IsTouch is set if both times are the current time. A [Caller] then needs write permission only, instead of ownership.
	IsTouch bool
	// IsModifyTimeCurrent is set if ModifyTime stands for the time of the change, as UTIME_NOW does. IsTouch implies it.
	IsModifyTimeCurrent bool
	// IsBufferable is set for a change through a descriptor, as by fchmod. If the file
	// has buffered writes, the change then commits with them instead of before the call returns.
	// It has no effect on a change that removes a bit of the mode, or replaces the owner or the group.
	IsBufferable bool
	// Writer, if not nil, is a handle of the file whose writes the change describes. The change fails if [Handle.HasLostWrites] holds.
	Writer *Handle
	// ClearsPrivileges clears the set-ID bits as a write does, in the mode that the inode has at the commit. Mode overrides it.
	ClearsPrivileges bool
	// ClearsSetGroupID extends ClearsPrivileges to the set-group-ID bit of a file that its group cannot execute.
	ClearsSetGroupID bool
	// RetainingGroups, if not nil, implies ClearsSetGroupID unless it has the group that the inode has at the commit.
	RetainingGroups *GroupSet
}

// RenameFlags holds the flags of renameat2.
type RenameFlags uint32

const (
	// RenameNoReplace fails with EEXIST if the new name exists.
	RenameNoReplace RenameFlags = 1 << iota
	// RenameExchange swaps two existing names.
	RenameExchange
)

// XattrFlags holds the flags of setxattr.
type XattrFlags uint32

const (
	// XattrCreate fails with EEXIST if the attribute exists.
	XattrCreate XattrFlags = 1 << iota
	// XattrReplace fails with ENODATA if the attribute does not exist.
	XattrReplace
)

// Usage is the capacity of the volume, in bytes of file data.
type Usage struct {
	TotalSize     uint64
	AvailableSize uint64
}

// Name identifies a name in a directory.
type Name struct {
	Directory Inode
	Name      string
}

// Invalidation lists what a [CacheObserver] must drop.
type Invalidation struct {
	Names []Name
	// Inodes changed in their attributes, extended attributes or content.
	Inodes []Inode
	// Listings are directories that changed in their entries, times or link count.
	Listings []Inode
	// IsOwn is set if a call to this client made the change.
	IsOwn bool
	// IsDiverged is set if the content differs from what this client's buffered writes predicted, as after their loss.
	IsDiverged bool
}

// CacheObserver keeps a cache above the client, such as the kernel's, coherent.
// The client drops its own copies before it calls a method. Methods are called
// concurrently, each on its own goroutine.
type CacheObserver interface {
	// Invalidate returns once the names and attributes are dropped or their
	// leases have ended. The writer waits for that, and calls to the client may
	// wait for the writer, so Invalidate must not wait for such a call without limit.
	Invalidate(Invalidation)
	// ExpireLeases reports that the leases on all inodes for which isAffected
	// returns true have ended, so no invalidation will arrive for them.
	ExpireLeases(isAffected func(Inode) bool)
}
