package posix

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// IsDirectory reports whether mode has the file type of a directory.
func IsDirectory(mode uint32) bool { return mode&syscall.S_IFMT == syscall.S_IFDIR }

// InheritGroup gives a new inode the group of a set-group-ID directory, and a new subdirectory the bit too.
func InheritGroup(directory, child *metapb.Attributes) {
	if directory.Mode&syscall.S_ISGID == 0 {
		return
	}
	child.Gid = directory.Gid
	if IsDirectory(child.Mode) {
		child.Mode |= syscall.S_ISGID
	}
}

// GetGroupInheritance returns the values of directory on which InheritGroup depends.
func GetGroupInheritance(directory *metapb.Attributes) *metapb.GroupInheritance {
	if directory.Mode&syscall.S_ISGID == 0 {
		return &metapb.GroupInheritance{}
	}
	return &metapb.GroupInheritance{IsSetGroupId: true, Gid: directory.Gid}
}

// ClearPrivileges returns mode without the bits that a write or a change of owner clears.
func ClearPrivileges(mode uint32) uint32 {
	if mode&syscall.S_IXGRP != 0 {
		mode &^= syscall.S_ISGID
	}
	return mode &^ syscall.S_ISUID
}

// ClearChangedPrivileges returns mode without the bits that change clears. group is that of the file before the change.
func ClearChangedPrivileges(mode, group uint32, change *metapb.AttributeChange) uint32 {
	if !change.GetClearsPrivileges() {
		return mode
	}
	if change.ClearsSetGroupId || change.RetainingGroups != nil && !slices.Contains(change.RetainingGroups.Ids, group) {
		mode &^= syscall.S_ISGID
	}
	return ClearPrivileges(mode)
}
