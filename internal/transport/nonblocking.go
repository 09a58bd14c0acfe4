package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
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
	// polled replaces TCPConn and socket after moveToPoller.
	polled atomic.Pointer[polledSocket]
}

func (connection *nonblockingConnection) getSocket() syscall.RawConn {
	if polled := connection.polled.Load(); polled != nil {
		return polled
	}
	return connection.socket
}

// moveToPoller takes the socket away from the runtime, which would otherwise wake a thread for each packet.
// No read or write may be in progress. After an error the connection is unchanged.
func (connection *nonblockingConnection) moveToPoller(poller *poller, reader socketReader) (err error) {
	var duplicate int
	controlErr := connection.socket.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, err); err != nil {
		return err
	}
	polled, err := newPolledSocket(poller, duplicate, reader)
	if err != nil {
		return err
	}
	if connection.polled.Store(polled); connection.TCPConn.Close() != nil {
		polled.close() // A concurrent Close may have missed it.
	}
	return nil
}

func (connection *nonblockingConnection) Close() error {
	err := connection.TCPConn.Close()
	if polled := connection.polled.Load(); polled != nil {
		polled.close()
		return nil
	}
	return err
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

func (connection *nonblockingConnection) Read(buffer []byte) (int, error) {
	transfer := startRawTransfer(buffer)
	err := connection.getSocket().Read(transfer.read)
	size, errno := transfer.finish()
	if polled := connection.polled.Load(); polled != nil && size == min(len(buffer), maxRawTransferSize) {
		polled.isReadable.Store(true)
	}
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

func (connection *nonblockingConnection) Write(data []byte) (int, error) {
	if len(data) > maxRawTransferSize && connection.polled.Load() == nil {
		return connection.TCPConn.Write(data)
	}
	transfer := startRawTransfer(data)
	return transfer.finishWrite(connection.getSocket().Write(transfer.write))
}

// TryWrite implements tryWriter.
func (connection *nonblockingConnection) TryWrite(data []byte) (int, error) {
	transfer := startRawTransfer(data)
	return transfer.finishWrite(connection.getSocket().Write(transfer.writeOnce))
}

func (transfer *rawTransfer) finishWrite(err error) (int, error) {
	writtenSize, errno := transfer.finish()
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenSize, err
}
