package mount

import (
	"bytes"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/supervisor"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

// maxPartPageCount is the number of pages that one WRITE can refer to. Each has at least one byte of it.
var maxPartPageCount = supervisor.MaxTransferSize / os.Getpagesize()

// appendRest is the part of a system call's data that has been appended before its WRITE.
type appendRest struct {
	threadID uint32
	offset   uint64
	size     int
}

// appendData appends the data of a system call whole.
//
// The kernel splits a call whose buffers span too many pages, such as an unaligned MiB or a long writev,
// and marks no part as the last. So the first part takes the whole data from the caller's memory, and the
// others are only acknowledged. They follow directly, because the kernel holds the lock of the inode.
func (handler *handler) appendData(file *openFile, handle *client.Handle, input *fuse.WriteIn, data []byte) error {
	next := appendRest{threadID: input.Pid, offset: input.Offset + uint64(len(data))}
	if rest := file.appendRest.Swap(nil); rest != nil && rest.threadID == input.Pid && rest.offset == input.Offset && rest.size >= len(data) {
		next.size = rest.size - len(data)
	} else {
		whole := readWholeWrite(input.Pid, data)
		if err := file.bufferChange(func() error { return handle.Append(handler.ctx, whole) }); err != nil {
			return err
		}
		next.size = len(whole) - len(data)
	}
	if next.size > 0 {
		file.appendRest.Store(&next)
	}
	return nil
}

// readWholeWrite returns the data of a thread's write if part is only its start, and it has at most supervisor.MaxTransferSize bytes.
// Otherwise, or if the daemon may not trace the thread, it returns part.
func readWholeWrite(threadID uint32, part []byte) []byte {
	if len(part) < maxPartPageCount {
		return part
	}
	buffers := readWriteBuffers(threadID)
	size, isSplitPoint := 0, false
	for _, buffer := range buffers {
		// Any other end of part is that of a short write, for example at RLIMIT_FSIZE.
		if offset := len(part) - size; offset > 0 && offset <= buffer.Len {
			isSplitPoint = offset == buffer.Len || (buffer.Base+uintptr(offset))%uintptr(os.Getpagesize()) == 0
		}
		if size += buffer.Len; size > supervisor.MaxTransferSize || buffer.Len < 0 {
			return part
		}
	}
	if size <= len(part) || !isSplitPoint {
		return part
	}
	whole := make([]byte, size)
	if !readMemory(threadID, whole, buffers...) || !bytes.HasPrefix(whole, part) {
		return part
	}
	return whole
}

// readWriteBuffers returns the buffers of the native write call in which a thread waits, or none.
func readWriteBuffers(threadID uint32) []unix.RemoteIovec {
	call := readSystemCall(threadID)
	address, count := uintptr(call.arguments[1]), int(call.arguments[2])
	switch {
	case !call.isKnown:
	case call.number == unix.SYS_WRITE || call.number == unix.SYS_PWRITE64:
		return []unix.RemoteIovec{{Base: address, Len: count}}
	case (call.number == unix.SYS_WRITEV || call.number == unix.SYS_PWRITEV || call.number == unix.SYS_PWRITEV2) && count > 0 && count <= maxVectorCount:
		buffers := make([]unix.RemoteIovec, count)
		encoded := unsafe.Slice((*byte)(unsafe.Pointer(&buffers[0])), count*int(unsafe.Sizeof(buffers[0])))
		if readMemory(threadID, encoded, unix.RemoteIovec{Base: address, Len: len(encoded)}) {
			return buffers
		}
	}
	return nil
}
