package threadinfo

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Without FUSE_ASYNC_DIO, the caller of Linux AIO waits for each reply inside io_submit. The control block that has caused
// the request is not complete, so the program has not reused it. /proc does not say which one of the call that is.

// These are IOCB_CMD_PREAD and IOCB_CMD_PREADV.
const submittedRead, submittedVectorRead = 0, 7

// controlBlock is struct iocb. For a vectored opcode, address and count describe an array of struct iovec.
type controlBlock struct {
	_              [2]uint64
	opcode, _      uint16
	_              uint32
	address, count uint64
	offset         uint64
	_              [2]uint64
}

// readControlBlocks returns those of a native io_submit, or nil for another call, unreadable memory or over maxVectorCount of them.
// It takes the lock of the thread's address space.
func (call SystemCall) readControlBlocks(threadID uint32) []controlBlock {
	count := call.Arguments[1]
	if !call.IsKnown || call.Number != unix.SYS_IO_SUBMIT || count > maxVectorCount {
		return nil
	}
	return readArrays[controlBlock](threadID, readArrays[uintptr](threadID, []uintptr{uintptr(call.Arguments[2])}, count), 1)
}

// listSubmittedBuffers returns the buffers that a READ of size bytes at offset may have pinned, or nil if they are unknown.
// They include those of every read of the io_submit that covers those bytes, in any file.
func (call SystemCall) listSubmittedBuffers(threadID uint32, offset, size uint64) (pinned []AddressRange) {
	for _, block := range call.readControlBlocks(threadID) {
		if block.offset > offset || block.opcode != submittedRead && block.opcode != submittedVectorRead {
			continue
		}
		buffers := []AddressRange{{start: block.address, end: block.address + block.count}}
		if block.opcode == submittedVectorRead {
			buffers = readVectors(threadID, block.address, block.count)
		}
		if clipped := clipBuffers(buffers, offset-block.offset, size); sumSizes(clipped) == size {
			pinned = append(pinned, clipped...)
		}
	}
	return pinned
}

// readVectors returns the buffers of count struct iovec at address, or nil if they are unreadable or too many.
func readVectors(threadID uint32, address, count uint64) (buffers []AddressRange) {
	if count > maxVectorCount {
		return nil
	}
	for _, vector := range readArrays[unix.RemoteIovec](threadID, []uintptr{uintptr(address)}, count) {
		buffers = append(buffers, AddressRange{start: uint64(vector.Base), end: uint64(vector.Base) + uint64(vector.Len)})
	}
	return buffers
}

// readArrays copies length elements from each of addresses in a thread's memory, or returns nil. Element must hold no pointer.
func readArrays[Element any](threadID uint32, addresses []uintptr, length uint64) []Element {
	elements := make([]Element, uint64(len(addresses))*length)
	if len(elements) == 0 {
		return nil
	}
	arraySize := int(length) * int(unsafe.Sizeof(elements[0]))
	remote := make([]unix.RemoteIovec, len(addresses))
	for index, address := range addresses {
		remote[index] = unix.RemoteIovec{Base: address, Len: arraySize}
	}
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(&elements[0]))}
	local.SetLen(len(addresses) * arraySize)
	if size, err := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, remote, 0); err != nil || size != len(addresses)*arraySize {
		return nil
	}
	return elements
}
