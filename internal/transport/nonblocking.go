package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawTransferSize bounds one raw system call, during which the runtime cannot stop the thread.
const maxRawTransferSize = 256 << 10

// nonblockingConnection reads and writes without telling the scheduler, since the calls never sleep.
//
// In a mostly idle process each ordinary system call wakes the runtime's monitor thread,
// which then polls until the process is idle again. That was a quarter of a mount's CPU time.
type nonblockingConnection struct {
	*net.TCPConn
	socket syscall.RawConn
}

func transferRaw(call, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		size, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxRawTransferSize)))
		if errno == 0 {
			return int(size), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// rawTransfer is one Read or Write. Reusing it with its bound methods saves the allocations of a closure per call.
type rawTransfer struct {
	data        []byte
	size        int
	errno       syscall.Errno
	read, write func(descriptor uintptr) (isDone bool)
	// writeOnce is write that does not wait for space.
	writeOnce func(descriptor uintptr) (isDone bool)
}

var rawTransfers = sync.Pool{New: func() any {
	transfer := &rawTransfer{}
	transfer.read, transfer.write = transfer.tryRead, transfer.tryWrite
	transfer.writeOnce = func(descriptor uintptr) bool {
		if !transfer.tryWrite(descriptor) {
			transfer.errno = 0
		}
		return true
	}
	return transfer
}}

func startRawTransfer(data []byte) *rawTransfer {
	transfer := rawTransfers.Get().(*rawTransfer)
	transfer.data, transfer.size, transfer.errno = data, 0, 0
	return transfer
}

func (transfer *rawTransfer) finish() (size int, errno syscall.Errno) {
	size, errno, transfer.data = transfer.size, transfer.errno, nil
	rawTransfers.Put(transfer)
	return size, errno
}

func (transfer *rawTransfer) tryRead(descriptor uintptr) (isDone bool) {
	transfer.size, transfer.errno = transferRaw(unix.SYS_READ, descriptor, transfer.data)
	return transfer.errno != unix.EAGAIN
}

func (transfer *rawTransfer) tryWrite(descriptor uintptr) (isDone bool) {
	for transfer.errno = 0; transfer.size < len(transfer.data) && transfer.errno == 0; {
		var size int
		size, transfer.errno = transferRaw(unix.SYS_WRITE, descriptor, transfer.data[transfer.size:])
		transfer.size += size
	}
	return transfer.errno != unix.EAGAIN
}

func (connection nonblockingConnection) Read(buffer []byte) (int, error) {
	transfer := startRawTransfer(buffer)
	err := connection.socket.Read(transfer.read)
	size, errno := transfer.finish()
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case size == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return size, nil
}

func (connection nonblockingConnection) Write(data []byte) (int, error) {
	if len(data) > maxRawTransferSize {
		return connection.TCPConn.Write(data)
	}
	transfer := startRawTransfer(data)
	return transfer.finishWrite(connection.socket.Write(transfer.write))
}

// TryWrite implements tryWriter.
func (connection nonblockingConnection) TryWrite(data []byte) (int, error) {
	transfer := startRawTransfer(data)
	return transfer.finishWrite(connection.socket.Write(transfer.writeOnce))
}

func (transfer *rawTransfer) finishWrite(err error) (int, error) {
	writtenSize, errno := transfer.finish()
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenSize, err
}
