package mount

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
)

const (
	// exclusiveWeight is the capacity of sizeGate.requests. A shared holder acquires 1.
	exclusiveWeight = math.MaxInt32
	// maxGateThreadCount bounds sizeGate.threads. The oldest entry is evicted.
	maxGateThreadCount = 64
	// maxExcessDropCount bounds the drops before the reply to one append. sendfile and mappings can refill pages without a GETATTR.
	maxExcessDropCount = 8
	// maxDropDelay bounds the wait of a drop for reads in progress.
	maxDropDelay = 250 * time.Millisecond
)

// sizeGate keeps read from returning the zeros that pad the last page while the kernel's size exceeds the file's.
//
// The kernel chooses the offset of an append from its cached size, and raises that size to the end of the append after
// the reply. After another mount's truncation that is beyond the end of the file, and no notification lowers it. A short
// READ does, unless a WRITE reply or a notification overlaps it. So such an append is answered while the file has no
// pages and no read is in progress, and the following reads, which each start with a GETATTR, run one at a time.
//
// The cache's mutex guards the fields.
type sizeGate struct {
	// requests is held until the reply to a GETATTR or to such an append has been written. It is nil until its first use.
	requests *semaphore.Weighted
	// threads holds the callers of replies that may still be in their system call.
	threads []uint32
	// fillCount counts the READ requests in progress that fill pages.
	fillCount int
	// dropCount counts the notifications in progress that drop all pages.
	dropCount int
	// failedThreadID and failureTime describe the last fill that exposesPadding rejected. The kernel sends its retry after that time.
	failedThreadID uint32
	failureTime    time.Time
	// discardTime is the last notification or WRITE that may have overlapped a fill.
	discardTime time.Time
	// lastSize is the last size seen of the latest content version, and lastSizeTime is when it changed.
	lastSize     uint64
	lastSizeTime time.Time
	// hasExcessSize is set from such an append or truncation until the next GETATTR, which sets exclusiveDeadline.
	hasExcessSize bool
	// exclusiveDeadline is when GETATTR requests may overlap again.
	exclusiveDeadline time.Time
}

// gateHold is the part of a sizeGate that a reply releases. It is the zero value for other replies.
type gateHold struct {
	gate *sizeGate
	// weight is 0 for a READ, which holds page locks and so must not wait.
	weight int64
}

// noteDiscard records an event that makes the kernel ignore the attributes or the end of file in an overlapping reply.
func (node *node) noteDiscard(now time.Time) {
	node.permissions.noteDiscard(now)
	node.sizeGate.discardTime = now
}

// noteCurrentSize detects another mount's truncation. The request that fetched size began at startTime.
func (node *node) noteCurrentSize(size uint64, isOwnTruncation bool, startTime time.Time) {
	gate := &node.sizeGate
	if size < gate.lastSize && !isOwnTruncation {
		if !startTime.After(gate.lastSizeTime) {
			// Unsaved appends change no content version, so this may only be an older size.
			return
		}
		gate.hasExcessSize = gate.hasExcessSize || node.pages.cachedReaderCount > 0
	}
	if size != gate.lastSize {
		gate.lastSize, gate.lastSizeTime = size, time.Now()
	}
}

// mayHaveExcessSize reports whether attributes must get no timeout. Each read then sends a GETATTR, and no recall expires them during a READ.
func (node *node) mayHaveExcessSize(now time.Time) bool {
	return node.pages.cachedReaderCount > 0 && (node.sizeGate.hasExcessSize || now.Before(node.sizeGate.exclusiveDeadline))
}

// enterGateForAttributes precedes the fetch of attributes for a GETATTR.
func (cache *kernelCache) enterGateForAttributes(ctx context.Context, reply *reply, inode client.Inode, isExempt func() bool) error {
	cache.mu.Lock()
	node := cache.nodes[inode]
	isNeeded := node != nil && node.pages.cachedReaderCount > 0
	cache.mu.Unlock()
	if !isNeeded || isExempt() {
		return nil
	}
	gate := &node.sizeGate
	if err := cache.acquireGate(ctx, reply, gate, 1); err != nil {
		return err
	}
	cache.mu.Lock()
	if gate.hasExcessSize {
		gate.hasExcessSize, gate.exclusiveDeadline = false, time.Now().Add(quietTime)
	}
	isExclusive := time.Now().Before(gate.exclusiveDeadline)
	cache.mu.Unlock()
	if !isExclusive {
		return nil
	}
	cache.releaseGate(reply)
	return cache.acquireGate(ctx, reply, gate, exclusiveWeight)
}

// enterGateForFill precedes a READ that fills pages. It may be repeated for one reply. It returns the last size seen.
func (cache *kernelCache) enterGateForFill(reply *reply, node *node) (previousSize uint64) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if reply.gateHold.gate == nil {
		reply.gateHold.gate = &node.sizeGate
		node.sizeGate.fillCount++
	}
	return node.sizeGate.lastSize
}

// enterGateForDrop precedes a notification that drops all pages. The caller decrements gate.dropCount after it.
func (cache *kernelCache) enterGateForDrop(gate *sizeGate, waitsForReads bool) {
	if waitsForReads {
		ctx, cancel := context.WithTimeout(context.Background(), maxDropDelay)
		defer cancel()
		_ = cache.waitForGateThreads(ctx, gate) // After the timeout, exposesPadding fails the fill.
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	gate.dropCount++
}

// enterGateForAppend precedes the reply to an append, after which the kernel's size is at least kernelEnd. Unless isWithinFile
// is set and no reader has seen a truncation since, it returns when the file has no pages and no read is in progress.
func (cache *kernelCache) enterGateForAppend(ctx context.Context, reply *reply, file *openFile, kernelEnd uint64, isWithinFile bool) error {
	gate, pages := &file.node.sizeGate, &file.node.pages
	cache.mu.Lock()
	isNeeded := !isWithinFile || pages.knownSize < kernelEnd || file.node.mayHaveExcessSize(time.Now())
	cache.mu.Unlock()
	if !isNeeded {
		return nil
	}
	if err := cache.acquireGate(ctx, reply, gate, exclusiveWeight); err != nil {
		return err
	}
	cache.mu.Lock()
	// A short fill from before the append lowers knownSize too. That is no truncation, and must fail no read.
	gate.hasExcessSize = gate.hasExcessSize || !isWithinFile
	isWithinFile = isWithinFile && pages.knownSize >= kernelEnd
	cache.mu.Unlock()
	if isWithinFile {
		return nil
	}
	for range maxExcessDropCount {
		// The drop also expires the attributes.
		select {
		case <-cache.discardPages(file.inode):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := cache.waitForGateThreads(ctx, gate); err != nil {
			return err
		}
		cache.mu.Lock()
		hasPages := pages.hasPages || pages.dropped != nil
		cache.mu.Unlock()
		if !hasPages {
			break
		}
	}
	return nil
}

// acquireGate also waits for the system calls of earlier holders if weight is exclusiveWeight.
func (cache *kernelCache) acquireGate(ctx context.Context, reply *reply, gate *sizeGate, weight int64) error {
	cache.mu.Lock()
	if gate.requests == nil {
		gate.requests = semaphore.NewWeighted(exclusiveWeight)
	}
	cache.mu.Unlock()
	// The ID is 0 for all threads outside the daemon's PID namespace.
	if reply.threadID != 0 {
		cache.removeGateThread(gate, reply.threadID)
	}
	if err := gate.requests.Acquire(ctx, weight); err != nil {
		return err
	}
	reply.gateHold = gateHold{gate, weight}
	if weight != exclusiveWeight {
		return nil
	}
	return cache.waitForGateThreads(ctx, gate)
}

// releaseGate ends the hold of reply, if it has one, and records its caller.
func (cache *kernelCache) releaseGate(reply *reply) {
	gate, weight := reply.gateHold.gate, reply.gateHold.weight
	if gate == nil {
		return
	}
	reply.gateHold = gateHold{}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if !slices.Contains(gate.threads, reply.threadID) {
		gate.threads = append(gate.threads[max(len(gate.threads)+1-maxGateThreadCount, 0):], reply.threadID)
	}
	if weight == 0 {
		gate.fillCount--
		return
	}
	gate.requests.Release(weight)
}

// waitForGateThreads returns when the recorded threads have left their system calls and no fill is in progress.
func (cache *kernelCache) waitForGateThreads(ctx context.Context, gate *sizeGate) error {
	// Readers that send no GETATTR can record threads indefinitely.
	for threadCount := 0; threadCount < maxGateThreadCount && ctx.Err() == nil; {
		cache.mu.Lock()
		threads, fillCount := slices.Clone(gate.threads), gate.fillCount
		cache.mu.Unlock()
		if len(threads) == 0 && fillCount == 0 {
			break
		}
		if len(threads) == 0 {
			time.Sleep(invisibleThreadDelay)
		}
		for _, threadID := range threads {
			cache.waitForGateThread(ctx, gate, threadID)
			cache.removeGateThread(gate, threadID)
		}
		threadCount += len(threads)
	}
	return ctx.Err()
}

// removeGateThread notes that a thread has left the system call for which it was recorded.
func (cache *kernelCache) removeGateThread(gate *sizeGate, threadID uint32) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	gate.threads = slices.DeleteFunc(gate.threads, func(recorded uint32) bool { return recorded == threadID })
}

// waitForGateThread returns when the thread sleeps outside a read, has exited, has used enough CPU time or waits for the gate.
// A thread that sleeps in a read may wait for a READ that the daemon has yet to receive, so it is given replySlack.
func (cache *kernelCache) waitForGateThread(ctx context.Context, gate *sizeGate, threadID uint32) {
	isRecorded := func() bool {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		return slices.Contains(gate.threads, threadID)
	}
	startTicks, deadline := cache.readScheduling(threadID).cpuTicks, time.Now().Add(replySlack)
	for delay := firstRetryDelay; ctx.Err() == nil && isRecorded(); delay = min(2*delay, time.Millisecond) {
		if state := cache.readScheduling(threadID); state.isRunnable {
			if state.cpuTicks-startTicks >= replyTickCount {
				return
			}
		} else if call, isRunning := peekSystemCall(threadID); !isRunning {
			if !call.isKnown {
				time.Sleep(invisibleThreadDelay)
				return
			}
			if !call.isRead() || time.Now().After(deadline) {
				return
			}
		}
		time.Sleep(delay)
	}
}

// exposesPadding reports whether the kernel may ignore the end of the file that a short fill reports at end, and keep a larger size.
// previousSize is the result of enterGateForFill. A page fault is exempt: a mapping shows the padding anyway, and an error would be SIGBUS.
func (cache *kernelCache) exposesPadding(reply *reply, node *node, end, previousSize uint64) bool {
	cache.mu.Lock()
	gate, now, isTruncated := &node.sizeGate, time.Now(), end < previousSize
	// sendTime estimates when the kernel sent the READ, minus the time that an appender may take to process its reply.
	sendTime := reply.startTime
	if gate.failedThreadID == reply.threadID && sendTime.Sub(gate.failureTime) < replySlack {
		sendTime, gate.failureTime = gate.failureTime, time.Time{}
	} else if isTruncated && node.pages.appenderCount > 0 && !node.mayHaveExcessSize(now) {
		sendTime = sendTime.Add(-replySlack)
	}
	gate.hasExcessSize = gate.hasExcessSize || isTruncated
	isOverlapped := gate.dropCount > 0 || gate.discardTime.After(sendTime)
	isAtRisk := isOverlapped && (isTruncated || node.mayHaveExcessSize(now))
	if isAtRisk {
		gate.failedThreadID, gate.failureTime = reply.threadID, now
	}
	cache.mu.Unlock()
	if !isAtRisk {
		return false
	}
	call := readSystemCall(reply.threadID)
	return !call.isKnown || call.isRead()
}
