// Package fusedev is the daemon's side of /dev/fuse: it reads requests, classifies them by opcode, and writes replies
// within a bounded delay. It knows nothing of files.
package fusedev

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPartCount bounds the buffers of one read or write.
const maxPartCount = 3

// Device is the daemon's non-blocking FUSE descriptor, which stays open until the process exits.
//
// Its calls bypass the scheduler, because none of them sleeps. An ordinary system call wakes the runtime's
// monitor thread, and after a blocking one that thread polls for up to 10 ms, which costs far more than a request.
type Device struct {
	connection syscall.RawConn
	descriptor uintptr
	poller     requestPoller
}

// NewDevice needs a file in non-blocking mode.
func NewDevice(file *os.File) (*Device, error) {
	connection, err := file.SyscallConn()
	opened := &Device{connection: connection, poller: requestPoller{hasIdleProcessors: hasIdleProcessors}}
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { opened.descriptor = descriptor })
	}
	if err != nil {
		return nil, fmt.Errorf("access the FUSE descriptor: %w", err)
	}
	return opened, nil
}

func (device *Device) transfer(call uintptr, parts [][]byte) (int, error) {
	var vectors [maxPartCount]unix.Iovec
	for index, part := range parts {
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(len(part))
	}
	size, _, errno := unix.RawSyscall(call, device.descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(parts)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// NewReader returns a function that waits for a request and reads it into parts. One caller at a time waits in the poller.
func (device *Device) NewReader(parts ...[]byte) func() (size int, err error) {
	var size int
	var err error
	tryRead := func() bool {
		size, err = device.transfer(unix.SYS_READV, parts)
		return err != unix.EAGAIN //nolint:errorlint // transfer does not wrap.
	}
	pollRead := func(uintptr) bool { return device.poller.pollRequest(tryRead) }
	return func() (int, error) {
		// The poller reports the end of the connection as an error of its own, and a read names the cause.
		if pollErr := device.connection.Read(pollRead); pollErr != nil && !tryRead() {
			return 0, pollErr
		}
		return size, err
	}
}

// write sends parts as one reply.
func (device *Device) write(parts ...[]byte) error {
	_, err := device.transfer(unix.SYS_WRITEV, parts)
	return err
}

// IsConnected asks the kernel, because the workers may not have noticed an abort yet. It is false if that is unknown.
func (device *Device) IsConnected() bool {
	events := []unix.PollFd{{Fd: int32(device.descriptor), Events: unix.POLLOUT}}
	_, err := unix.Poll(events, 0)
	return err == nil && events[0].Revents&unix.POLLERR == 0
}
