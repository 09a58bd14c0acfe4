package mount

import (
	"errors"
	"log/slog"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxWriteDelay bounds the time from granting a timeout until the kernel accepts the reply.
	// The rest of replySlack is for the caller, which starts the timeout when it wakes up.
	maxWriteDelay = replySlack / 2
	// expiryPeriod is the part of maxWriteDelay that the kernel enforces. The daemon checks the rest on its clock.
	expiryPeriod = maxWriteDelay / 2

	outHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))
)

// replyWriter writes replies to the device.
//
// FUSE timeouts are relative, so a reply that is delayed by a pause would start them after their lease.
// No check before the write can prevent that, because the pause can follow the check. So the error field of
// such a reply is an [expiryFlag]: once the flag is set the kernel refuses the reply with EINVAL, and the request stays open.
type replyWriter struct {
	device *device
	timer  *expiryTimer
	logger *slog.Logger
}

func (writer *replyWriter) writeReply(message []byte) {
	writer.logFailure(writer.device.write(message))
}

// writeBefore writes a successful reply, and reports false if the kernel cannot receive it before deadline.
func (writer *replyWriter) writeBefore(message []byte, deadline time.Time) bool {
	const errorOffset, errorEnd = unsafe.Offsetof(fuse.OutHeader{}.Status), unsafe.Offsetof(fuse.OutHeader{}.Unique)
	for {
		flag, err := writer.timer.acquireFlag()
		if err != nil {
			writer.logger.Warn("cannot bound the delay of a reply", "error", err)
			return false
		}
		if time.Until(deadline) < expiryPeriod {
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

func (writer *replyWriter) logFailure(err error) {
	// ENOENT and ENODEV mean that the request or the connection has ended.
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		writer.logger.Error("cannot write to the FUSE device", "error", err)
	}
}

// clearTimeouts sets the timeouts in the body of a successful reply to zero.
func clearTimeouts(opcode uint32, body []byte) {
	switch opcode {
	case opcodeGetAttr, opcodeSetAttr:
		(*fuse.AttrOut)(unsafe.Pointer(&body[0])).SetTimeout(0)
	case opcodeReadDirPlus:
		// listedEntry is struct fuse_direntplus. The name follows, padded to 8 bytes.
		type listedEntry struct {
			fuse.EntryOut
			_, _        uint64
			nameSize, _ uint32
		}
		for len(body) > 0 {
			clearTimeouts(opcodeLookup, body)
			nameSize := (*listedEntry)(unsafe.Pointer(&body[0])).nameSize
			body = body[unsafe.Sizeof(listedEntry{})+uintptr(nameSize+7)&^7:]
		}
	default:
		// Every other reply with a timeout starts with an entry.
		entry := (*fuse.EntryOut)(unsafe.Pointer(&body[0]))
		entry.SetEntryTimeout(0)
		entry.SetAttrTimeout(0)
	}
}
