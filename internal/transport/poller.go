package transport

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxPolledEventCount is the number of sockets that one epoll_wait returns.
const maxPolledEventCount = 256

// poller reports the readiness of sockets that the runtime does not watch. Busy workers poll between their tasks, and
// one goroutine does so for idle or blocked ones: at each event, or after each pollPause if events are frequent.
type poller struct {
	// socketSet is the epoll instance of the sockets, and pauseTimer a timerfd. The runtime's own timers are exact only to a millisecond.
	socketSet, pauseTimer int
	// wakeupSet is the epoll instance for which the goroutine waits. It holds pauseTimer, and socketSet except during a pause.
	wakeupSet *os.File
	stopped   chan struct{}

	mu sync.Mutex
	// sockets is indexed by descriptor. A late event for a reused descriptor causes only a futile read.
	sockets map[int32]*polledSocket
	// events is the buffer of pollLocked, or nil after stop.
	events        []unix.EpollEvent
	pacer         pollPacer
	lastEventTime time.Time
}

func startPoller() (*poller, error) {
	socketSet, socketSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeupSet, wakeupSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	pauseTimer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err := errors.Join(socketSetErr, wakeupSetErr, timerErr, unix.SetNonblock(wakeupSet, true),
		unix.EpollCtl(wakeupSet, unix.EPOLL_CTL_ADD, socketSet, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
		unix.EpollCtl(wakeupSet, unix.EPOLL_CTL_ADD, pauseTimer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
	); err != nil {
		closeDescriptors(socketSet, wakeupSet, pauseTimer)
		return nil, err
	}
	started := &poller{
		socketSet: socketSet, pauseTimer: pauseTimer, wakeupSet: os.NewFile(uintptr(wakeupSet), "epoll"),
		stopped: make(chan struct{}), sockets: map[int32]*polledSocket{}, events: make([]unix.EpollEvent, maxPolledEventCount),
	}
	if err := started.wakeupSet.SetReadDeadline(time.Time{}); err != nil { // The runtime could not register it.
		closeDescriptors(socketSet, pauseTimer)
		return nil, errors.Join(err, started.wakeupSet.Close())
	}
	go started.run()
	return started, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor) // One that could not be created is -1.
	}
}

// stop requires that all sockets are closed.
func (poller *poller) stop() {
	poller.wakeupSet.Close()
	<-poller.stopped
	poller.mu.Lock()
	defer poller.mu.Unlock()
	poller.events = nil
	closeDescriptors(poller.socketSet, poller.pauseTimer)
}

func (poller *poller) run() {
	defer close(poller.stopped)
	wakeupEvents := make([]unix.EpollEvent, 2)
	wakeups, _ := poller.wakeupSet.SyscallConn()
	// The callback runs at each wake-up, until stop.
	_ = wakeups.Read(func(wakeupSet uintptr) (isDone bool) {
		takeEvents(int(wakeupSet), wakeupEvents)
		poller.mu.Lock()
		shouldPause := poller.pollLocked()
		poller.mu.Unlock()
		var err error
		if shouldPause {
			err = unix.TimerfdSettime(poller.pauseTimer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pollPause))}, nil)
		} else {
			err = unix.EpollCtl(int(wakeupSet), unix.EPOLL_CTL_MOD, poller.socketSet, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		if err != nil {
			panic(os.NewSyscallError("arm the poller", err)) // Both calls fail only for invalid arguments.
		}
		return false
	})
}

// tryPoll dispatches the pending events, unless another goroutine is doing that.
func (poller *poller) tryPoll() {
	if poller.mu.TryLock() {
		defer poller.mu.Unlock()
		if poller.events != nil {
			poller.pollLocked()
		}
	}
}

// takeEvents does not wait.
func takeEvents(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	count, err := unix.EpollWait(epoll, events, 0)
	if errors.Is(err, unix.EINTR) {
		return takeEvents(epoll, events)
	} else if err != nil {
		panic(os.NewSyscallError("epoll_wait", err))
	}
	return events[:count]
}

func (poller *poller) pollLocked() (shouldPause bool) {
	events, now := takeEvents(poller.socketSet, poller.events), time.Now()
	for _, event := range events {
		if socket := poller.sockets[event.Fd]; socket != nil {
			poller.pacer.recordEvent(socket.lastEventTime, now)
			socket.lastEventTime, poller.lastEventTime = now, now
			socket.handleEvents(event.Events)
		}
	}
	return poller.pacer.isBusy && now.Sub(poller.lastEventTime) < pollPause && len(events) < len(poller.events)
}

func (poller *poller) addSocket(socket *polledSocket) error {
	poller.mu.Lock()
	defer poller.mu.Unlock()
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.descriptor)}
	if err := unix.EpollCtl(poller.socketSet, unix.EPOLL_CTL_ADD, socket.descriptor, event); err != nil {
		return err
	}
	poller.sockets[event.Fd] = socket
	return nil
}

func (poller *poller) removeSocket(socket *polledSocket) {
	poller.mu.Lock()
	defer poller.mu.Unlock()
	// Closing would not do it while a forked child has a copy of the descriptor.
	_ = unix.EpollCtl(poller.socketSet, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
	delete(poller.sockets, int32(socket.descriptor))
}
