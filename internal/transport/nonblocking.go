package transport

import (
	"io"
	"net"
	"os"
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

func (connection nonblockingConnection) Read(buffer []byte) (size int, err error) {
	var errno syscall.Errno
	err = connection.socket.Read(func(descriptor uintptr) bool {
		size, errno = transferRaw(unix.SYS_READ, descriptor, buffer)
		return errno != unix.EAGAIN
	})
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

func (connection nonblockingConnection) Write(data []byte) (writtenSize int, err error) {
	if len(data) > maxRawTransferSize {
		return connection.TCPConn.Write(data)
	}
	var errno syscall.Errno
	err = connection.socket.Write(func(descriptor uintptr) bool {
		for errno = 0; writtenSize < len(data) && errno == 0; {
			var size int
			size, errno = transferRaw(unix.SYS_WRITE, descriptor, data[writtenSize:])
			writtenSize += size
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenSize, err
}
