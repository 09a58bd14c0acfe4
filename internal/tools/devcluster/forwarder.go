package devcluster

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/netsim"
)

const maxEventCount = 128

// forwarder is the event loop of the tunnels of one region. A segment costs one read, one write and no switch between goroutines.
type forwarder struct {
	// poller is an epoll instance with the sockets and timer. The runtime waits for it.
	poller           *os.File
	pollerDescriptor int
	// timer is a timerfd. The runtime's own timers fire up to 1 ms late, because it passes whole milliseconds to epoll_wait.
	timer int

	mu sync.Mutex
	// paths is indexed by input. It is nil once the forwarder has stopped.
	paths map[int]*path
	// arrivalTimes has the paths whose first segment waits only for its delay. timerDeadline is the earliest of them.
	arrivalTimes  map[*path]time.Time
	timerDeadline time.Time
}

func newForwarder() (*forwarder, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(poller))
	}
	err = unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(timer)})
	if err = errors.Join(err, unix.SetNonblock(poller, true)); err != nil {
		return nil, errors.Join(err, unix.Close(poller), unix.Close(timer))
	}
	return &forwarder{
		poller: os.NewFile(uintptr(poller), "epoll"), pollerDescriptor: poller, timer: timer,
		paths: map[int]*path{}, arrivalTimes: map[*path]time.Time{},
	}, nil
}

// run forwards until ctx ends, and then closes all tunnels.
func (f *forwarder) run(ctx context.Context, partitions *netsim.Partitions) error {
	defer f.close()
	connection, err := f.poller.SyscallConn()
	if err != nil {
		return err
	}
	go f.followPartitions(ctx, partitions)
	events := make([]unix.EpollEvent, maxEventCount)
	err = connection.Read(func(uintptr) bool {
		for ctx.Err() == nil && f.handleEvents(events) {
		}
		return false
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// followPartitions resumes the paths after each change of partitions. When ctx ends, it interrupts run.
func (f *forwarder) followPartitions(ctx context.Context, partitions *netsim.Partitions) {
	for ctx.Err() == nil {
		_, changed := partitions.CheckPath(netsim.Host{}, netsim.Host{})
		f.mu.Lock()
		for _, current := range f.paths {
			f.advanceLocked(current)
		}
		f.armTimerLocked()
		f.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	_ = f.poller.SetReadDeadline(time.Now()) // Fails only if run has returned.
}

func (f *forwarder) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for socket := range f.paths {
		unix.Close(socket)
	}
	f.paths = nil
	unix.Close(f.timer)
	f.poller.Close()
}

// addTunnel forwards between duplicates of client and server. request is the path from client to server.
func (f *forwarder) addTunnel(client, server *net.TCPConn, request, response *path) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.paths == nil {
		return net.ErrClosed
	}
	clientSocket, err := duplicateSocket(client)
	if err != nil {
		return err
	}
	serverSocket, err := duplicateSocket(server)
	if err != nil {
		return errors.Join(err, unix.Close(clientSocket))
	}
	request.input, request.output, request.reverse = clientSocket, serverSocket, response
	response.input, response.output, response.reverse = serverSocket, clientSocket, request
	f.paths[clientSocket], f.paths[serverSocket] = request, response
	f.advanceLocked(request)
	return nil
}

func duplicateSocket(connection *net.TCPConn) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(socket uintptr) { duplicate, err = unix.FcntlInt(socket, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

// handleEvents reports whether any socket or the timer was ready.
func (f *forwarder) handleEvents(events []unix.EpollEvent) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(f.pollerDescriptor), uintptr(unsafe.Pointer(&events[0])),
		uintptr(len(events)), 0, 0, 0)
	if errno != 0 || count == 0 {
		return errno == unix.EINTR
	}
	for _, event := range events[:count] {
		ready := f.paths[int(event.Fd)]
		if ready == nil {
			continue
		}
		if event.Events&^unix.EPOLLOUT != 0 && ready.canRead() {
			ready.readSegment()
		}
		if event.Events&^unix.EPOLLIN != 0 {
			ready.reverse.isOutputFull = false
		}
		f.advanceLocked(ready)
	}
	now := time.Now()
	for delayed, arrivalTime := range f.arrivalTimes {
		if !arrivalTime.After(now) {
			f.advanceLocked(delayed)
		}
	}
	f.armTimerLocked()
	return true
}

// advanceLocked delivers what it can in both directions of the tunnel of first, and closes it once both have ended.
func (f *forwarder) advanceLocked(first *path) {
	directions := [...]*path{first, first.reverse}
	for _, current := range directions {
		if arrivalTime := current.deliverSegments(); arrivalTime.IsZero() {
			delete(f.arrivalTimes, current)
		} else {
			f.arrivalTimes[current] = arrivalTime
		}
	}
	err := errors.Join(f.updateEvents(first), f.updateEvents(first.reverse))
	if err != nil || first.isFinished() && first.reverse.isFinished() {
		for _, current := range directions {
			delete(f.paths, current.input)
			delete(f.arrivalTimes, current)
			unix.Close(current.input)
		}
	}
}

// updateEvents removes a socket that waits for nothing from the poller, which would report its hang-up without end.
func (f *forwarder) updateEvents(current *path) error {
	event, operation := unix.EpollEvent{Fd: int32(current.input)}, unix.EPOLL_CTL_MOD
	if current.canRead() {
		event.Events |= unix.EPOLLIN
	}
	if current.reverse.isOutputFull {
		event.Events |= unix.EPOLLOUT
	}
	switch {
	case event.Events == current.events:
		return nil
	case event.Events == 0:
		operation = unix.EPOLL_CTL_DEL
	case current.events == 0:
		operation = unix.EPOLL_CTL_ADD
	}
	current.events = event.Events
	return unix.EpollCtl(f.pollerDescriptor, operation, current.input, &event)
}

// armTimerLocked also clears an expiry: the segment that it was for has left arrivalTimes, so the deadline differs.
func (f *forwarder) armTimerLocked() {
	var deadline time.Time
	for _, arrivalTime := range f.arrivalTimes {
		if deadline.IsZero() || arrivalTime.Before(deadline) {
			deadline = arrivalTime
		}
	}
	if deadline.Equal(f.timerDeadline) || f.paths == nil {
		return
	}
	var setting unix.ItimerSpec
	if f.timerDeadline = deadline; !deadline.IsZero() {
		setting.Value = unix.NsecToTimespec(max(1, time.Until(deadline).Nanoseconds()))
	}
	// The descriptor and the setting are valid.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(f.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
