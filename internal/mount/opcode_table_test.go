package mount

import (
	"io"
	"log"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

// A request without an entry in operations waits for no session, and blocks the only reader of the device.
// The mount then hangs if that request waits for another one, as fallocate does for a fill.
func TestEveryServedOpcodeHasAnOperation(t *testing.T) {
	const maxOpcode, maxBodySize = 63, 256
	for opcode := range uint32(maxOpcode + 1) {
		if fusedev.GetOperation(opcode).Name != "unsupported" {
			continue
		}
		// Each method of a handler without a file system panics.
		isServed := false
		protocol := fuse.NewProtocolServer(&handler{RawFileSystem: fuse.NewDefaultRawFileSystem()}, &fuse.MountOptions{
			Logger:       log.New(io.Discard, "", 0),
			PanicHandler: func(any) fuse.Status { isServed = true; return fuse.EIO },
		})
		request := make([]byte, unsafe.Sizeof(fuse.InHeader{})+maxBodySize)
		*(*fuse.InHeader)(unsafe.Pointer(&request[0])) = fuse.InHeader{Length: uint32(len(request)), Opcode: opcode, NodeId: remappedRootID}
		protocol.HandleRequest([][]byte{request}, [][]byte{make([]byte, bufferSize)})
		assert.False(t, isServed, "handler serves opcode %d, which operations lacks", opcode)
	}
}
