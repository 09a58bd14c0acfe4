package posix

import (
	"bytes"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// MaxXattrCount keeps the list of names within the kernel's 64 KiB.
const MaxXattrCount = 255

// MaxXattrTotalSize bounds the names and values of one inode's extended attributes.
const MaxXattrTotalSize = 512 << 10

// CapabilityXattr holds the capabilities that a program gets when it is executed.
const CapabilityXattr = "security.capability"

// CheckXattrs returns the error of giving xattrs to an inode that has none, or 0.
func CheckXattrs(xattrs []*metapb.Xattr) syscall.Errno {
	totalSize := 0
	for _, xattr := range xattrs {
		name, value := xattr.GetName(), xattr.GetValue()
		switch totalSize += len(name) + len(value); {
		case len(name) == 0 || len(name) > volume.MaxNameSize:
			return syscall.ERANGE
		case len(value) > volume.MaxXattrValueSize:
			return syscall.E2BIG
		case bytes.IndexByte(name, 0) >= 0:
			return syscall.EINVAL
		case len(xattrs) > MaxXattrCount || totalSize > MaxXattrTotalSize:
			return syscall.ENOSPC
		}
	}
	return 0
}
