package posix

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// The permission bits of one class of users, as in access(2).
const (
	AccessRead    = 4
	AccessWrite   = 2
	AccessExecute = 1
)

// GetOpenAccess returns the permission bits that an open of an existing file with flags needs.
func GetOpenAccess(flags int) (access uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access |= AccessRead
	}
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		access |= AccessWrite
	}
	return access
}

// HasAccess reports whether the mode of inode grants all bits of access to the user.
func HasAccess(inode *metapb.Attributes, uid uint32, isGroupMember bool, access uint32) bool {
	switch {
	case uid == inode.Uid:
		access <<= 6
	case isGroupMember:
		access <<= 3
	}
	return inode.Mode&access == access
}

// IsExempt reports whether apply repeats no check of caller, which may be nil, on inode.
func IsExempt(caller *metapb.Caller, inode uint64) bool {
	return caller == nil || slices.Contains(caller.ApprovedInodes, inode)
}

// RequiresOwnership reports whether caller may remove a name of directory only if it owns the name's inode.
// caller and directory may be nil.
func RequiresOwnership(caller *metapb.Caller, directory *metapb.Attributes) bool {
	return caller != nil && directory.GetMode()&syscall.S_ISVTX != 0 && caller.Uid != directory.Uid
}
