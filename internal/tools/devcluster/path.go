package devcluster

import (
	"bytes"
	"errors"
	"sync"
	"time"
	"unsafe"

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

// path is one direction of a connection between two hosts. None of its methods blocks.
type path struct {
	partitions *netsim.Partitions
	from, to   netsim.Host
	// baseDelay is half of the round trip between the regions.
	baseDelay time.Duration
	// isSenderLost reports that the machine of from was lost after the connection was made.
	isSenderLost func() bool

	input, output int
	reverse       *path
	// queue ends with the end of the stream once isInputEnded is set. That is delayed and blocked like data, so a partition hides a close.
	queue        []segment
	isInputEnded bool
	isOutputFull bool
	// isDelayed is set from the first delayed segment on. Until then, one segment that cannot be delivered stops the reads.
	isDelayed bool
	// events is the registration of input with the forwarder.
	events uint32
}

type segment struct {
	data        []byte         // nil marks the end of the stream.
	buffer      *segmentBuffer // The owner of data, or nil.
	arrivalTime time.Time
}

func (path *path) canRead() bool {
	return !path.isInputEnded && (len(path.queue) == 0 || path.isDelayed && len(path.queue) < maxSegmentCount)
}

func (path *path) isFinished() bool { return path.isInputEnded && len(path.queue) == 0 }

// readSegment queues what one read of input returns.
func (path *path) readSegment() {
	buffer := segmentBuffers.Get().(*segmentBuffer)
	size, err := transferData(unix.SYS_RECVFROM, path.input, buffer[:])
	delay := path.baseDelay + path.partitions.GetDelay(path.from, path.to)
	path.isDelayed = path.isDelayed || delay > 0
	next := segment{arrivalTime: time.Now().Add(delay)}
	switch {
	case size == 0:
		segmentBuffers.Put(buffer)
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		path.isInputEnded = true
	case size < smallSegmentSize && path.isDelayed:
		next.data = bytes.Clone(buffer[:size])
		segmentBuffers.Put(buffer)
	default:
		next.data, next.buffer = buffer[:size], buffer
	}
	path.queue = append(path.queue, next)
}

// deliverSegments writes the segments that have arrived. It returns the arrival time of the next one, or
// the zero time if there is none or it waits for a partition or for the receiver.
func (path *path) deliverSegments() time.Time {
	for len(path.queue) > 0 && !path.isOutputFull {
		next := &path.queue[0]
		if time.Until(next.arrivalTime) > 0 {
			return next.arrivalTime
		}
		if isBlocked, _ := path.partitions.CheckPath(path.from, path.to); isBlocked {
			break
		}
		if next.data == nil {
			_ = unix.Shutdown(path.output, unix.SHUT_WR) // The reverse path reports a closed receiver.
		} else if !path.isSenderLost() {
			// After any other error the data is discarded.
			size, err := transferData(unix.SYS_SENDTO, path.output, next.data)
			if size < len(next.data) && (err == nil || errors.Is(err, unix.EAGAIN)) {
				next.data, path.isOutputFull = next.data[size:], true
				break
			}
		}
		if next.buffer != nil {
			segmentBuffers.Put(next.buffer)
		}
		*next, path.queue = segment{}, path.queue[1:]
	}
	return time.Time{}
}

// transferData receives or sends without blocking. The call is raw, because any other wakes the runtime's monitor thread.
func transferData(call uintptr, socket int, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(call, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
