package fusedev

import (
	"errors"
	"log/slog"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// MaxWriteDelay bounds the time from granting a timeout until the kernel accepts the reply.
	MaxWriteDelay = 50 * time.Millisecond
	// ExpiryPeriod is the part of MaxWriteDelay that the kernel enforces. The daemon checks the rest on its clock.
	ExpiryPeriod = MaxWriteDelay / 2

	OutHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))
)

// ReplyWriter writes replies to the device.
//
// FUSE timeouts are relative, so a reply that is delayed by a pause would start them after their lease.
// No check before the write can prevent that, because the pause can follow the check. So the error field of
// such a reply is an [expiryFlag]: once the flag is set the kernel refuses the reply with EINVAL, and the request stays open.
type ReplyWriter struct {
	device *Device
	timer  *ExpiryTimer
	logger *slog.Logger
}

// NewReplyWriter needs a timer with the period [ExpiryPeriod].
func NewReplyWriter(device *Device, timer *ExpiryTimer, logger *slog.Logger) *ReplyWriter {
	return &ReplyWriter{device: device, timer: timer, logger: logger}
}

func (writer *ReplyWriter) WriteReply(message []byte) {
	writer.logFailure(writer.device.write(message))
}

// WriteBefore writes a successful reply, and reports false if the kernel cannot receive it before deadline.
func (writer *ReplyWriter) WriteBefore(message []byte, deadline time.Time) bool {
	const errorOffset, errorEnd = unsafe.Offsetof(fuse.OutHeader{}.Status), unsafe.Offsetof(fuse.OutHeader{}.Unique)
	for {
		flag, err := writer.timer.acquireFlag()
		if err != nil {
			writer.logger.Warn("cannot bound the delay of a reply", "error", err)
			return false
		}
		if time.Until(deadline) < ExpiryPeriod {
			flag.release()
			return false
		}
		err = writer.device.write(message[:errorOffset], flag.getBytes(), message[errorEnd:])
		isRefused := errors.Is(err, unix.EINVAL) && flag.isSet()
		flag.release()
		if !isRefused {
			writer.logFailure(err)
			return true
		}
	}
}

func (writer *ReplyWriter) logFailure(err error) {
	// ENOENT and ENODEV mean that the request or the connection has ended.
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		writer.logger.Error("cannot write to the FUSE device", "error", err)
	}
}

// ClearTimeouts sets the timeouts in the body of a successful reply to zero.
func ClearTimeouts(opcode uint32, body []byte) {
	switch opcode {
	case OpcodeGetAttr, OpcodeSetAttr:
		(*fuse.AttrOut)(unsafe.Pointer(&body[0])).SetTimeout(0)
	default:
		// Every other reply with a timeout starts with an entry.
		entry := (*fuse.EntryOut)(unsafe.Pointer(&body[0]))
		entry.SetEntryTimeout(0)
		entry.SetAttrTimeout(0)
	}
}
