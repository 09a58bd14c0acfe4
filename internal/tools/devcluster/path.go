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

	"github.com/kivane/kivo/internal/tools/netsim"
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

// path is one direction of a connection between two hosts.
type path struct {
	partitions *netsim.Partitions
	from, to   netsim.Host
	// baseDelay is half of the round trip between the regions.
	baseDelay time.Duration
	// isSenderLost reports that the machine of from was lost after the connection was made.
	isSenderLost func() bool
}

type segment struct {
	data        []byte         // nil marks the end of the stream.
	buffer      *segmentBuffer // The owner of data, or nil.
	arrivalTime time.Time
	// isQueued is set from the first delayed segment on. Until then, data is valid only while it is emitted.
	isQueued bool
}

// forward copies input to output until input ends. The end of the stream is
// delayed and blocked like data, so a partition hides the peer's close.
func (path path) forward(ctx context.Context, output, input *net.TCPConn) {
	var queue chan segment
	var delivery sync.WaitGroup
	path.readSegments(input, func(next segment) {
		if !next.isQueued {
			path.deliver(ctx, output, next)
			return
		}
		if queue == nil {
			queue = make(chan segment, maxSegmentCount)
			delivery.Go(func() { path.deliverQueue(ctx, output, queue) })
		}
		queue <- next
	})
	if queue != nil {
		close(queue)
	}
	delivery.Wait()
}

func (path path) deliverQueue(ctx context.Context, output *net.TCPConn, queue <-chan segment) {
	timer, err := newPreciseTimer()
	if err == nil {
		defer timer.file.Close()
		defer context.AfterFunc(ctx, func() { _ = timer.file.SetReadDeadline(time.Now()) })()
	}
	for next := range queue {
		if err == nil {
			err = timer.sleepUntil(next.arrivalTime)
		}
		if err != nil {
			output.Close()
		}
		path.deliver(ctx, output, next)
	}
	if err != nil && ctx.Err() == nil {
		slog.Error("proxy cannot delay a connection", "error", err)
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
	if !path.isSenderLost() {
		_, _ = output.Write(next.data)
	}
	if next.buffer != nil {
		segmentBuffers.Put(next.buffer)
	}
}

func (path path) readSegments(input io.Reader, emit func(segment)) {
	buffer, isQueued := segmentBuffers.Get().(*segmentBuffer), false
	for {
		size, err := input.Read(buffer[:])
		delay := path.baseDelay + path.partitions.GetDelay(path.from, path.to)
		isQueued = isQueued || delay > 0
		next := segment{data: buffer[:size], arrivalTime: time.Now().Add(delay), isQueued: isQueued}
		switch {
		case err != nil:
			next.data = nil
			emit(next)
			segmentBuffers.Put(buffer)
			return
		case !isQueued:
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
