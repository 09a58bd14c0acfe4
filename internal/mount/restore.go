package mount

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/mountapi"
)

// RecordPositionCheck implements [client.RestoreObserver].
func (fileSystem *fileSystem) RecordPositionCheck(isDiscarded bool) {
	fileSystem.isDiscarded.Store(isDiscarded)
}

// isDiscardQuery reports whether message, which starts with header, is the request of [mountapi.IsDiscarded].
func isDiscardQuery(header *fuse.InHeader, message []byte) bool {
	return header.Opcode == fusedev.OpcodeGetXattr && (*fuse.GetXAttrIn)(unsafe.Pointer(header)).Size == 0 &&
		string(message[unsafe.Sizeof(fuse.GetXAttrIn{}):]) == mountapi.DiscardedAttribute+"\x00"
}
