package mount

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// Linux sends a large append as several WRITE requests, and marks none as the last. The daemon takes the size of the call
// from /proc, acknowledges the earlier parts, and gives the client one append with the last part.
//
// A call can end early without a request, at an invalid buffer or a fatal signal. So every request first buffers the parts
// of the calls that have ended: no request that follows a call can miss its data.

const (
	// maxJoinedSize is the largest append that the client keeps whole.
	maxJoinedSize = writebuffer.MaxChangeSize
	// secondPartTimeout is how long an append of unknown size is held; see [writeRequest.mayBeFirstPart].
	secondPartTimeout = time.Second
)

// splitAppend holds the acknowledged parts of an append. Each further part replaces it by another.
type splitAppend struct {
	file     *openFile
	handle   *client.Handle
	parts    writeRequest
	threadID uint32
	// callSize is 0 if the size of the call is unknown.
	callSize uint64
	// holdTime and holdTicks are the clock and the thread's CPU time before the reply to the latest part.
	holdTime  time.Time
	holdTicks uint64
	// isClaimed is set by the request that continues or buffers the parts. resolved is closed when it has done so.
	isClaimed atomic.Bool
	resolved  chan struct{}
}

// splitAppendTable has at most one entry per kernel inode, because an appender holds the inode's lock for its whole call.
type splitAppendTable struct {
	// count is the size of byInode, for requests that find it empty.
	count   atomic.Int32
	mu      sync.Mutex
	byInode map[client.Inode]*splitAppend
}

func (table *splitAppendTable) add(split *splitAppend) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.byInode == nil {
		table.byInode = make(map[client.Inode]*splitAppend)
	}
	table.byInode[split.file.inode] = split
	table.count.Store(int32(len(table.byInode)))
}

// resolve follows a successful claim.
func (table *splitAppendTable) resolve(split *splitAppend) {
	table.mu.Lock()
	defer table.mu.Unlock()
	delete(table.byInode, split.file.inode)
	table.count.Store(int32(len(table.byInode)))
	close(split.resolved)
}

// get returns nil unless parts of an append to inode are held.
func (table *splitAppendTable) get(inode client.Inode) *splitAppend {
	if table.count.Load() == 0 {
		return nil
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.byInode[inode]
}

func (table *splitAppendTable) getAll() []*splitAppend {
	if table.count.Load() == 0 {
		return nil
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return slices.Collect(maps.Values(table.byInode))
}

func (split *splitAppend) isContinuedBy(file *openFile, threadID uint32, next *writeRequest) bool {
	return file == split.file && threadID == split.threadID && next.isAppend &&
		next.call == split.parts.call && next.offset == split.parts.getBytes().End
}

// waitForOutcome reports false if the call is still in progress, and true if it has ended or another request has claimed its parts.
// It does not wait for a thread that sleeps in the call, which may itself wait for the caller.
func (split *splitAppend) waitForOutcome() bool {
	if split.callSize == 0 {
		wait.UntilClosed(split.resolved, time.Until(split.holdTime.Add(secondPartTimeout)))
		return true
	}
	for ; !split.isClaimed.Load(); time.Sleep(firstRetryDelay) {
		if call, isRunning := threadinfo.PeekSystemCall(split.threadID); !isRunning {
			return call != split.parts.call
		}
		if threadinfo.ReadSchedulingState(split.threadID).CPUTicks >= split.holdTicks+replyTickCount {
			break
		}
	}
	return true
}

// mayBeFirstPart reports whether request may be only the start of an append of unknown size.
//
// Before Linux 6.6 an O_RDWR descriptor writes through the page cache, also after fcntl has set O_APPEND.
// The kernel then ends a request at a partial page that is not cached, and sends the rest in a second one.
func (request *writeRequest) mayBeFirstPart() bool {
	bytes := request.getBytes()
	return !request.isDirect && bytes.End%content.PageSize == 0 && bytes.End-bytes.Start < content.PageSize
}

// getSplitSize reports whether request is held as the first part of an append, and returns the size of the call or 0.
func (handler *handler) getSplitSize(request *writeRequest) (callSize uint64, isSplit bool) {
	if !request.isAppend {
		return 0, false
	}
	threadID, partSize := handler.reply.threadID, uint64(len(request.data))
	if callSize = request.call.GetWriteSize(threadID); callSize <= partSize {
		return 0, callSize == 0 && request.mayBeFirstPart()
	}
	// generic_write_checks has shortened the call to this limit.
	if limit := threadinfo.ReadFileSizeLimit(threadID); limit > request.offset {
		callSize = min(callSize, limit-request.offset)
	}
	if callSize <= partSize || callSize > maxJoinedSize {
		return 0, false
	}
	// No FSYNC follows a direct write. If its call can end early, each part must be durable, or report ENOSPC, itself.
	mayEndEarly := request.isDirect && (handler.inodes.IsSpaceShort() || request.isSynchronous && !request.call.HasReadableBuffers(threadID))
	return callSize, !mayEndEarly
}

// joinAndWrite passes request to writeData, as one request with the other parts of its append.
func (handler *handler) joinAndWrite(file *openFile, handle *client.Handle, request writeRequest) error {
	previous := handler.splitAppends.get(file.inode)
	if previous != nil && previous.isContinuedBy(file, handler.reply.threadID, &request) && previous.isClaimed.CompareAndSwap(false, true) {
		handler.splitAppends.resolve(previous)
		return handler.continueAppend(previous, request.data)
	}
	// This caller holds the inode's lock, so the previous one has returned.
	handler.finishSplitAppend(previous)
	file.node.content.NoteLockHolder()
	if request.isAppend && request.isDirect {
		handler.cache.pages.waitForTailReader(file)
	}
	callSize, isSplit := handler.getSplitSize(&request)
	if !isSplit {
		return handler.writeData(file, handle, request)
	}
	if err := handle.AdmitAppend(handler.ctx, max(callSize, uint64(len(request.data)))); err != nil {
		return err
	}
	request.data = append(make([]byte, 0, callSize), request.data...)
	handler.holdParts(file, handle, request, callSize)
	return nil
}

func (handler *handler) continueAppend(previous *splitAppend, data []byte) error {
	file, joined := previous.file, previous.parts
	defer file.endChange()
	if joined.data = append(joined.data, data...); uint64(len(joined.data)) < previous.callSize {
		handler.holdParts(file, previous.handle, joined, previous.callSize)
		return nil
	}
	// The kernel reports the earlier parts as written, whatever this reply says.
	handler.ctx = context.WithoutCancel(handler.ctx)
	err := handler.writeData(file, previous.handle, joined)
	if err != nil {
		handler.markLostWrites(file)
	}
	return err
}

// holdParts precedes the acknowledgement of the last of parts. The file stays dirty until they are buffered.
func (handler *handler) holdParts(file *openFile, handle *client.Handle, parts writeRequest, callSize uint64) {
	threadID := handler.reply.threadID
	file.beginChange()
	file.recordUnleasedChange()
	// If the call ends here, its caller raises the size.
	handler.admitExtension(file, parts.getBytes(), !parts.isDirect)
	handler.splitAppends.add(&splitAppend{
		file: file, handle: handle, parts: parts, threadID: threadID, callSize: callSize,
		holdTime: time.Now(), holdTicks: threadinfo.ReadSchedulingState(threadID).CPUTicks, resolved: make(chan struct{}),
	})
}

// finishEndedAppends buffers the parts of every append whose call has ended.
func (fileSystem *fileSystem) finishEndedAppends() {
	for _, split := range fileSystem.splitAppends.getAll() {
		if split.waitForOutcome() {
			fileSystem.finishSplitAppend(split)
		}
	}
}

// finishSplitAppend returns when the parts of split are buffered, lost or continued. It accepts nil.
func (fileSystem *fileSystem) finishSplitAppend(split *splitAppend) {
	if split == nil {
		return
	}
	if !split.isClaimed.CompareAndSwap(false, true) {
		<-split.resolved
		return
	}
	defer fileSystem.splitAppends.resolve(split)
	defer split.file.endChange()
	writer := &handler{fileSystem: fileSystem, request: request{ctx: context.Background()}}
	err := writer.checkWritable()
	if err == nil {
		_, err = writer.bufferWrite(split.file, split.handle, &split.parts)
	}
	if err != nil {
		fileSystem.markLostWrites(split.file)
	}
	// The drop is not awaited, because the caller may hold page locks.
	fileSystem.cache.pages.discardPages(split.file.inode)
}
