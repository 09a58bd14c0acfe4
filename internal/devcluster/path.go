package devcluster

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/topology"
)

const (
	segmentCapacity = 256 << 10
	// A read below smallSegmentSize is copied, so that it does not hold a whole buffer while it is delayed.
	smallSegmentSize = segmentCapacity / 8
	// maxSegmentCount bounds the segments in flight. gRPC's flow control bounds their size.
	maxSegmentCount = 2048
)

type segmentBuffer [segmentCapacity]byte

var segmentBuffers = sync.Pool{New: func() any { return new(segmentBuffer) }}

// path is one direction between two hosts.
type path struct {
	partitions *topology.Partitions
	from, to   topology.Host
	delay      time.Duration
}

type segment struct {
	data        []byte         // nil marks the end of the stream.
	buffer      *segmentBuffer // The owner of data, or nil.
	arrivalTime time.Time
}

// forward copies input to output until input ends. The end of the stream is
// delayed and blocked like data, so a partition hides the peer's close.
func (path path) forward(ctx context.Context, output, input *net.TCPConn) {
	if path.delay == 0 {
		readSegments(input, 0, func(next segment) { path.deliver(ctx, output, next) })
		return
	}
	timer, err := newPreciseTimer()
	if err != nil {
		slog.Error("proxy cannot delay a connection", "error", err)
		output.Close()
		return
	}
	defer timer.file.Close()
	segments := make(chan segment, maxSegmentCount)
	go func() {
		defer close(segments)
		readSegments(input, path.delay, func(next segment) { segments <- next })
	}()
	for next := range segments {
		if err := timer.sleepUntil(next.arrivalTime); err != nil {
			slog.Error("proxy cannot delay a connection", "error", err)
			output.Close()
		}
		path.deliver(ctx, output, next)
	}
}

// deliver discards data that the receiver refuses. The opposite path reports the close.
func (path path) deliver(ctx context.Context, output *net.TCPConn, next segment) {
	if path.partitions.WaitForPath(ctx, path.from, path.to) != nil {
		return
	}
	if next.data == nil {
		_ = output.CloseWrite()
		return
	}
	_, _ = output.Write(next.data)
	if next.buffer != nil {
		segmentBuffers.Put(next.buffer)
	}
}

func readSegments(input io.Reader, delay time.Duration, emit func(segment)) {
	buffer := segmentBuffers.Get().(*segmentBuffer)
	for {
		size, err := input.Read(buffer[:])
		next := segment{data: buffer[:size], arrivalTime: time.Now().Add(delay)}
		switch {
		case err != nil:
			emit(segment{arrivalTime: next.arrivalTime})
			segmentBuffers.Put(buffer)
			return
		case delay == 0: // emit has written the data when it returns.
		case size < smallSegmentSize:
			next.data = bytes.Clone(next.data)
		default:
			next.buffer, buffer = buffer, segmentBuffers.Get().(*segmentBuffer)
		}
		emit(next)
	}
}

// preciseTimer sleeps on a timerfd. time.Sleep wakes up to 1 ms late, because
// the Go runtime passes whole milliseconds to epoll_wait.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, os.NewSyscallError("timerfd_create", err)
	}
	return preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (timer preciseTimer) sleepUntil(deadline time.Time) error {
	duration := time.Until(deadline)
	if duration <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err := timer.file.Read(expirationCount[:])
	return err
}
