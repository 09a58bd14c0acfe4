package disk

import (
	"errors"
	"slices"
	"syscall"
)

// IsFileDamaged reports whether err says that a file is missing or unreadable. ext4 and XFS
// report a corrupt inode or extent tree as EUCLEAN, and a wrong checksum of one as EBADMSG.
func IsFileDamaged(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG}, errno)
}
