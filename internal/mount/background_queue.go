package mount

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// Read-ahead, write-back and RELEASE are background requests. While a limit of those are unanswered, the kernel
// holds further ones back in one queue, which later calls overtake. Two rules keep that limit from costing more than time:
//
//   - While the daemon waits for a write-back, requests that may wait for it too never hold all slots; see [server.freeBackgroundSlots].
//   - A call that must follow a RELEASE waits until the kernel holds none back; see [fileSystem.waitForQueuedReleases].

const (
	// maxBackgroundCount is the limit that the mount asks for. A small one would delay unlocks behind read-ahead.
	maxBackgroundCount = 1024
	// userBackgroundLimitPath has the largest limit that a mount without CAP_SYS_ADMIN gets.
	userBackgroundLimitPath = "/sys/module/fuse/parameters/max_user_bgreq"
	backgroundPollInterval  = time.Millisecond
)

// backgroundQueue counts the requests that may hold a background slot. That includes all fills, because a synchronous one looks like read-ahead.
type backgroundQueue struct {
	// limit is at most the kernel's.
	limit int64
	// A request is started before the next one is read, and finished after its reply.
	startedCount, finishedCount atomic.Int64
	// writeBackCount counts the started write-backs.
	writeBackCount atomic.Int64
	// waiterCount counts the daemon's waits for a write-back.
	waiterCount atomic.Int32
	// blocked delivers a value when isBlockingWriteBack may have become true.
	blocked chan struct{}

	// markers has a channel for each marker that the daemon has not read yet.
	markers    sync.Map
	lastMarker atomic.Uint64
}

func newBackgroundQueue() *backgroundQueue {
	queue := &backgroundQueue{limit: maxBackgroundCount, blocked: make(chan struct{}, 1)}
	text, _ := os.ReadFile(userBackgroundLimitPath)
	if limit, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); limit > 0 {
		queue.limit = min(queue.limit, limit)
	}
	// The markers of a previous daemon may still be queued.
	queue.lastMarker.Store(uint64(time.Now().UnixNano()))
	return queue
}

func (queue *backgroundQueue) isBlockingWriteBack() bool {
	if queue.waiterCount.Load() == 0 {
		return false
	}
	finishedCount := queue.finishedCount.Load()
	return queue.startedCount.Load()-finishedCount >= queue.limit
}

func (queue *backgroundQueue) reportIfBlocked() {
	if queue.isBlockingWriteBack() {
		wait.Notify(queue.blocked)
	}
}

func (queue *backgroundQueue) startCall(call *interruptibleCall) {
	if call.isWriteBack {
		queue.writeBackCount.Add(1)
	}
	if call.isWriteBack || call.fillSize > 0 || call.opcode == fusedev.OpcodeRelease || call.opcode == fusedev.OpcodeReleaseDir {
		call.holdsBackgroundSlot.Store(true)
		queue.startedCount.Add(1)
		queue.reportIfBlocked()
	}
}

// finishCall follows each reply to call.
func (queue *backgroundQueue) finishCall(call *interruptibleCall) {
	if call.holdsBackgroundSlot.Load() && call.holdsBackgroundSlot.Swap(false) {
		queue.finishedCount.Add(1)
	}
}

// runWriteBack runs a call of the supervisor that may wait for the write-back of dirty pages.
func (queue *backgroundQueue) runWriteBack(writeBack func() error) error {
	queue.waiterCount.Add(1)
	defer queue.waiterCount.Add(-1)
	queue.reportIfBlocked()
	return writeBack()
}

// runBackgroundQueue frees slots whenever a write-back may wait for one, until the connection ends.
func (server *server) runBackgroundQueue() {
	queue := server.fileSystem.cache.background
	for {
		select {
		case <-queue.blocked:
		case <-server.disconnected:
			return
		}
		// stallTime is when the current waits first found no call that can be ended without harm.
		for stallTime := (time.Time{}); queue.waiterCount.Load() > 0; time.Sleep(backgroundPollInterval) {
			if !queue.isBlockingWriteBack() {
				continue
			}
			if ambiguous := server.freeBackgroundSlots(int(queue.limit+3) / 4); ambiguous == nil {
				continue
			} else if stallTime.IsZero() {
				stallTime = time.Now()
			} else if time.Since(stallTime) > maxBackgroundStallTime {
				ambiguous.cancel(nil)
			}
		}
	}
}

// freeBackgroundSlots ends the background slots of up to count calls for which no thread waits. A RELEASE is answered and goes on.
// A read-ahead fails, which the kernel reports to nobody: it reads the pages again when they are used.
// If there is no such call, it returns the oldest fill that may be a read-ahead, or nil.
func (server *server) freeBackgroundSlots(count int) (ambiguous *interruptibleCall) {
	calls := server.getCalls()
	slices.SortFunc(calls, func(left, right *interruptibleCall) int { return left.startTime.Compare(right.startTime) })
	freed, ambiguous := selectBackgroundCalls(calls, count, threadinfo.IsWaitingForReply)
	for _, call := range freed {
		if call.opcode != fusedev.OpcodeRelease {
			call.cancel(nil)
			continue
		}
		// The worker's own reply then finds no request.
		reply := fuse.OutHeader{Length: uint32(fusedev.OutHeaderSize), Unique: call.unique}
		server.writer.WriteReply(unsafe.Slice((*byte)(unsafe.Pointer(&reply)), reply.Length))
		server.fileSystem.cache.background.finishCall(call)
	}
	return ambiguous
}

// selectBackgroundCalls is the decision of freeBackgroundSlots. calls has the order in which they were read.
func selectBackgroundCalls(calls []*interruptibleCall, count int, isWaitingForReply func(threadID uint32) (isWaiting, isKnown bool)) (freed []*interruptibleCall, ambiguous *interruptibleCall) {
	calls = slices.DeleteFunc(calls, func(call *interruptibleCall) bool { return call.isWriteBack })
	callCounts, laterFillCounts := map[uint32]int{}, map[uint32]int{}
	for _, call := range calls {
		if callCounts[call.threadID]++; call.fillSize > 0 {
			laterFillCounts[call.threadID]++
		}
	}
	var singlePages []*interruptibleCall
	for _, call := range calls {
		if call.fillSize > 0 {
			laterFillCounts[call.threadID]--
		}
		switch {
		case !call.holdsBackgroundSlot.Load() || call.ctx.Err() != nil:
		// A synchronous fill has one page. Its thread sends nothing meanwhile, and the kernel can have held back only one of its read-aheads.
		case call.opcode == fusedev.OpcodeRelease, uint64(call.fillSize) > content.PageSize, call.fillSize > 0 && call.threadID != 0 && laterFillCounts[call.threadID] >= 2:
			freed = append(freed, call)
		case call.fillSize > 0:
			singlePages = append(singlePages, call)
		}
	}
	for _, call := range singlePages {
		if len(freed) >= count {
			break
		}
		if isWaiting, isKnown := isWaitingForReply(call.threadID); isKnown && !isWaiting {
			freed = append(freed, call)
		} else if ambiguous == nil && (!isKnown || callCounts[call.threadID] > 1) {
			ambiguous = call
		}
	}
	if len(freed) > 0 {
		return freed[:min(count, len(freed))], nil
	}
	return nil, ambiguous
}

// waitForQueuedReleases returns when a worker has read the RELEASE of every close that has returned, or ctx ends. file may be any open one.
//
// A marker follows all requests that the kernel does not hold back. So if fewer than the limit can have been unanswered when it was sent, none was held back.
func (fileSystem *fileSystem) waitForQueuedReleases(ctx context.Context, file *openFile) {
	cache, queue := fileSystem.cache, fileSystem.cache.background
	getProgress := func() int64 { return queue.startedCount.Load() - queue.writeBackCount.Load() }
	// The queue may never be empty, but it keeps its order. Besides write-backs it has at most one RELEASE
	// for each open file or directory, and the read-ahead that was admitted before it filled.
	finalProgress := getProgress() + int64(len(cache.table.GetSlots())+len(cache.table.GetReferenceSlots())) + 2*maxBackgroundCount
	for ; getProgress() < finalProgress && ctx.Err() == nil; time.Sleep(backgroundPollInterval) {
		finishedCount, marker, received := queue.finishedCount.Load(), queue.lastMarker.Add(1), make(chan struct{})
		queue.markers.Store(marker, received)
		// That fails only if the connection has ended.
		if err := cache.kernel.SendMarker(cache.getNodeID(file.inode), marker); err != nil {
			queue.markers.Delete(marker)
			return
		}
		select {
		case <-received:
		case <-ctx.Done():
		}
		if queue.startedCount.Load()-finishedCount < queue.limit {
			return
		}
	}
}

func (queue *backgroundQueue) receiveMarker(marker uint64) {
	if received, isAwaited := queue.markers.LoadAndDelete(marker); isAwaited {
		close(received.(chan struct{}))
	}
}
