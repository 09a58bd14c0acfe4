package fusedev

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h and fs/aio.c.
const (
	aioCommandPoll = 5
	aioRingMagic   = 0xa10a10a1
)

// aioRequest is struct iocb.
type aioRequest struct {
	data       uint64
	_          [2]uint32
	command    uint16
	_          int16
	descriptor uint32
	pollEvents uint64
	_          [4]uint64
}

// aioRing is the header of the completion ring, whose address is the ID of its context.
type aioRing struct {
	_, eventCount, _, _, magic, _, incompatibleFeatures, headerSize uint32
}

// aioEvent is struct io_event. flag overlays the first half of its data field.
type aioEvent struct {
	flag atomic.Uint32
	_    [7]uint32
}

// ExpiryTimer provides words of memory that the kernel sets within a period, even if this process is stopped or frozen.
//
// An AIO poll on a timerfd completes in the timer's interrupt, and writes its event into a ring that is mapped
// into the process. One poll is pending at a time, so it takes the next event of the ring. No thread wakes up.
// None of the calls on the ring sleeps, so they bypass the scheduler, like those of [Device].
type ExpiryTimer struct {
	period     time.Duration
	descriptor int
	ring       *aioRing
	events     []aioEvent
	// userCounts keeps an event from being cleared for its next poll while a caller still relies on it.
	userCounts []atomic.Int32

	mu sync.Mutex
	// index is the event of the pending poll if isPolling is set, and of the next poll otherwise.
	index     int
	isPolling bool
}

// expiryFlag is 0 until the kernel sets it to math.MaxInt32.
type expiryFlag struct {
	word      *atomic.Uint32
	userCount *atomic.Int32
}

func (flag expiryFlag) isSet() bool      { return flag.word.Load() != 0 }
func (flag expiryFlag) getBytes() []byte { return (*[4]byte)(unsafe.Pointer(flag.word))[:] }
func (flag expiryFlag) release()         { flag.userCount.Add(-1) }

var errExpiryFlagInUse = errors.New("the next event of the AIO ring is still in use")

// NewExpiryTimer fails if Linux AIO is unavailable, or its ring has an unknown layout.
func NewExpiryTimer(period time.Duration) (*ExpiryTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	timer := &ExpiryTimer{period: period, descriptor: descriptor}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&timer.ring)), 0); errno != 0 {
		return nil, errors.Join(fmt.Errorf("io_setup: %w; allow the system call, or raise fs.aio-max-nr", errno), unix.Close(descriptor))
	}
	if ring := timer.ring; ring.magic != aioRingMagic || ring.incompatibleFeatures != 0 {
		err := fmt.Errorf("the AIO ring has magic %#x and features %#x, expected %#x and 0", ring.magic, ring.incompatibleFeatures, uint32(aioRingMagic))
		return nil, errors.Join(err, timer.close())
	}
	timer.events = unsafe.Slice((*aioEvent)(unsafe.Add(unsafe.Pointer(timer.ring), timer.ring.headerSize)), timer.ring.eventCount)
	timer.userCounts = make([]atomic.Int32, len(timer.events))
	flag, err := timer.acquireFlag()
	if err != nil {
		return nil, errors.Join(err, timer.close())
	}
	flag.release()
	return timer, nil
}

// close unmaps the flags.
func (timer *ExpiryTimer) close() error {
	err := unix.Close(timer.descriptor)
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(timer.ring)), 0, 0); errno != 0 {
		err = errors.Join(err, fmt.Errorf("io_destroy: %w", errno))
	}
	return err
}

// acquireFlag returns a flag that is set at most one period after the return, and stays set until it is released.
func (timer *ExpiryTimer) acquireFlag() (expiryFlag, error) {
	timer.mu.Lock()
	defer timer.mu.Unlock()
	if timer.isPolling && timer.events[timer.index].flag.Load() != 0 {
		if err := timer.consumeEventLocked(); err != nil {
			return expiryFlag{}, err
		}
	}
	if !timer.isPolling {
		if err := timer.startPollLocked(); err != nil {
			return expiryFlag{}, err
		}
	}
	timer.userCounts[timer.index].Add(1)
	return expiryFlag{&timer.events[timer.index].flag, &timer.userCounts[timer.index]}, nil
}

func (timer *ExpiryTimer) consumeEventLocked() error {
	var event aioEvent
	for errno := unix.EINTR; errno != 0; {
		_, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(unsafe.Pointer(timer.ring)), 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if errno != 0 && errno != unix.EINTR {
			return fmt.Errorf("io_getevents: %w", errno)
		}
	}
	timer.index, timer.isPolling = (timer.index+1)%len(timer.events), false
	return nil
}

func (timer *ExpiryTimer) startPollLocked() error {
	if timer.userCounts[timer.index].Load() > 0 {
		return errExpiryFlagInUse
	}
	timer.events[timer.index].flag.Store(0)
	if err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timer.period))}, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	request := &aioRequest{data: math.MaxInt32<<32 | math.MaxInt32, command: aioCommandPoll, descriptor: uint32(timer.descriptor), pollEvents: unix.POLLIN}
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(timer.ring)), 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("io_submit: %w", errno)
	}
	timer.isPolling = true
	return nil
}
