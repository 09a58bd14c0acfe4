package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

const (
	// splitAppendTimeout bounds the wait for the next part of an append, unless /proc shows that its call may be in progress.
	splitAppendTimeout = time.Second
	// maxSplitAppendWaitTime bounds that wait too, because the call may fault on a file that waits for the lease.
	maxSplitAppendWaitTime = 10 * time.Second
)

// splitAppend keeps the exclusive write lease from one request of an append until the next.
type splitAppend struct {
	pin      *client.LeasePin
	threadID uint32
	call     threadinfo.SystemCall
	// remainingSize is 0 if the size of the call is unknown.
	remainingSize uint64
}

// isContinuedBy accepts nil.
func (split *splitAppend) isContinuedBy(threadID uint32, call threadinfo.SystemCall) bool {
	return split != nil && split.threadID == threadID && split.call == call
}

// mayBeFirstPart reports whether request may be only the start of an append of unknown size.
//
// Before Linux 6.6 an O_RDWR descriptor writes through the page cache, also after fcntl has set O_APPEND.
// The kernel then ends a request at a partial page that is not cached, and sends the rest in a second one.
func (request *writeRequest) mayBeFirstPart() bool {
	bytes := request.getBytes()
	return !request.isDirect && bytes.end%pageSize == 0 && bytes.end-bytes.start < pageSize
}

// findSplitAppend returns nil unless another part may follow request. previous may be nil.
func (request *writeRequest) findSplitAppend(threadID uint32, previous *splitAppend) *splitAppend {
	if !request.isAppend {
		return nil
	}
	size := request.call.GetWriteSize(threadID)
	if previous.isContinuedBy(threadID, request.call) {
		size = previous.remainingSize
	}
	remainingSize := size - min(size, uint64(len(request.data)))
	if remainingSize > 0 || size == 0 && request.mayBeFirstPart() {
		return &splitAppend{threadID: threadID, call: request.call, remainingSize: remainingSize}
	}
	return nil
}

// excludeOtherAppends keeps other mounts from appending between the parts of a split append.
// It precedes each write, and finish must be called with the write's error.
func (handler *handler) excludeOtherAppends(file *openFile, handle *client.Handle, request *writeRequest) (finish func(error), err error) {
	previous := file.splitAppend.Swap(nil)
	next := request.findSplitAppend(handler.reply.threadID, previous)
	switch {
	case next == nil:
	case previous.isContinuedBy(next.threadID, next.call) && previous.remainingSize > 0 && previous.pin.IsValid():
		// After a recall, a new pin would wait for the previous one.
		next.pin, previous = previous.pin, nil
	default:
		next.pin, err = handler.inodes.PinForAppends(handler.ctx, handle.Inode())
	}
	return func(writeError error) {
		if previous != nil {
			previous.pin.Release()
		}
		switch {
		case next == nil || next.pin == nil:
		case writeError != nil:
			next.pin.Release()
		default:
			file.splitAppend.Store(next)
			file.expireSplitAppend(next, time.Now().Add(maxSplitAppendWaitTime))
		}
	}, err
}

func (file *openFile) expireSplitAppend(split *splitAppend, deadline time.Time) {
	time.AfterFunc(splitAppendTimeout, func() {
		if file.splitAppend.Load() != split {
			return
		}
		if call, isRunning := threadinfo.PeekSystemCall(split.threadID); split.remainingSize > 0 && (isRunning || call == split.call) && time.Now().Before(deadline) {
			file.expireSplitAppend(split, deadline)
		} else if file.splitAppend.CompareAndSwap(split, nil) {
			split.pin.Release()
		}
	})
}
