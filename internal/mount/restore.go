package mount

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

// discardedAttribute is empty and not listed. A query of its size succeeds only while the cluster refuses the mount because of a restore.
const discardedAttribute = systemPrefix + "kivo.discarded"

// IsDiscarded reports whether the mount at mountPoint is known to have seen changes that a restore has discarded.
// Its calls fail with EIO as in an outage, but only a new mount can serve the restored volume.
func IsDiscarded(mountPoint string) bool {
	_, err := unix.Getxattr(mountPoint, discardedAttribute, nil)
	return err == nil
}

// RecordPositionCheck implements [client.RestoreObserver].
func (fileSystem *fileSystem) RecordPositionCheck(isDiscarded bool) {
	fileSystem.isDiscarded.Store(isDiscarded)
}

// isDiscardQuery reports whether message, which starts with header, is the request of [IsDiscarded].
func isDiscardQuery(header *fuse.InHeader, message []byte) bool {
	return header.Opcode == fusedev.OpcodeGetXattr && (*fuse.GetXAttrIn)(unsafe.Pointer(header)).Size == 0 &&
		string(message[unsafe.Sizeof(fuse.GetXAttrIn{}):]) == discardedAttribute+"\x00"
}
