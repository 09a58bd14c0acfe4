package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

// polledSocket is a syscall.RawConn that a poller watches instead of the runtime. It has one reader and one writer at a time, and no deadlines.
type polledSocket struct {
	poller *poller
	reader socketReader
	// isReadable is cleared before each read, so no event is lost. hasPeerEnded is set once reads no longer return EAGAIN.
	isReadable, hasPeerEnded atomic.Bool
	writable                 chan struct{}
	// lastEventTime belongs to the poller.
	lastEventTime time.Time

	// mu is held shared while descriptor is in use. No such call blocks.
	mu         sync.RWMutex
	descriptor int
	isClosed   bool
}

// socketReader is how the reader of a polledSocket waits.
type socketReader interface {
	// suspend returns after the next wake, or sooner. A wake since its previous return counts.
	suspend()
	wake()
}

// newPolledSocket owns descriptor, which must be nonblocking.
func newPolledSocket(poller *poller, descriptor int, reader socketReader) (*polledSocket, error) {
	socket := &polledSocket{poller: poller, reader: reader, descriptor: descriptor, writable: make(chan struct{}, 1)}
	if err := poller.addSocket(socket); err != nil {
		closeDescriptors(descriptor)
		return nil, err
	}
	return socket, nil
}

func (socket *polledSocket) handleEvents(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		socket.hasPeerEnded.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		socket.isReadable.Store(true)
		socket.reader.wake()
	}
	wait.Notify(socket.writable)
}

// Control implements syscall.RawConn.
func (socket *polledSocket) Control(use func(descriptor uintptr)) error {
	socket.mu.RLock()
	defer socket.mu.RUnlock()
	if socket.isClosed {
		return net.ErrClosed
	}
	use(uintptr(socket.descriptor))
	return nil
}

// Read implements syscall.RawConn. It assumes that read empties the socket, and otherwise the caller must set isReadable.
// That saves the call that would return EAGAIN.
func (socket *polledSocket) Read(read func(descriptor uintptr) (isDone bool)) (err error) {
	for isDone := false; !isDone && err == nil; {
		for !socket.isReadable.Swap(false) && !socket.hasPeerEnded.Load() {
			socket.reader.suspend()
		}
		err = socket.Control(func(descriptor uintptr) { isDone = read(descriptor) })
	}
	return err
}

// Write implements syscall.RawConn.
func (socket *polledSocket) Write(write func(descriptor uintptr) (isDone bool)) error {
	for isDone := false; ; <-socket.writable {
		if err := socket.Control(func(descriptor uintptr) { isDone = write(descriptor) }); isDone || err != nil {
			return err
		}
	}
}

// close makes the waiting and all later calls fail. It may be called repeatedly.
func (socket *polledSocket) close() {
	socket.mu.Lock()
	defer socket.mu.Unlock()
	if !socket.isClosed {
		socket.isClosed = true
		socket.poller.removeSocket(socket)
		closeDescriptors(socket.descriptor)
		socket.handleEvents(unix.EPOLLHUP)
	}
}
