package mount

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// A direct read pins its buffer, which may be a shared mapping. The pin makes a page dirty, the reply fills it, and the caller makes it
// dirty again when it next runs. A drop detaches pinned pages too, and anywhere between the first and the last of these steps it loses the data.
// Two rules cover that period:
//
//   - A read is admitted only if its pages are still attached; see [handler.admitDirectRead]. Otherwise it fails.
//   - No drop runs from the admission until the caller has made the pages dirty; see [cacheCore.runDrop] for the daemon's drops,
//     [handler.excludeExpiry] for the supervisor's, and write_exclusion.go for those of writes. read_repair.go covers the kernel's other drops.

const (
	// unpinnedRecordLifetime exceeds the longest wait of a read or a page fault.
	unpinnedRecordLifetime = 10 * time.Minute
	// maxUnpinnedThreadCount bounds unpinnedTimes. A thread that is forgotten can have one more read refused.
	maxUnpinnedThreadCount = 1 << 16
	// addressSpaceTimeout bounds the wait of a drop for /proc to show a thread's mappings. That takes the lock of its address space,
	// which an mmap or a page fault can hold while it waits for the drop.
	addressSpaceTimeout = 50 * time.Millisecond
)

// errDetachedBuffer is EINTR because most runtimes then repeat the call.
var errDetachedBuffer = fmt.Errorf("the buffer of the read may be in mapped pages that were dropped: %w", syscall.EINTR)

// errDetachedRingBuffer is EAGAIN because io_uring then repeats the read by itself, except in a blocking worker.
var errDetachedRingBuffer = fmt.Errorf("the process has mapped pages that were dropped since the thread's last read: %w", syscall.EAGAIN)

// pinnedBufferTable orders direct reads and drops of mapped pages. The cache's mutex guards it, except for hasNodes.
type pinnedBufferTable struct {
	// reads holds each direct read from its request until its release.
	reads map[*directRead]struct{}
	// nodes holds the open files that have had a mapping lease, by the inode that /proc shows.
	nodes    map[client.Inode][]*node
	hasNodes atomic.Bool
	// unpinnedTimes holds a time for each thread after which its next read pins its buffer.
	unpinnedTimes map[uint32]time.Time
	// dropTime is the latest one of nodes.
	dropTime time.Time
}

// pinnedBufferState is the part of a [mappingState] that direct reads into its pages use.
type pinnedBufferState struct {
	// inode is the key in [pinnedBufferTable.nodes], or 0.
	inode      client.Inode
	writeBacks writeBackLog
	// activeDropCount counts the drops in progress. dropsEnded is closed when it reaches 0.
	activeDropCount int
	dropsEnded      chan struct{}
	// dropTime is the end of the last drop.
	dropTime time.Time
	// isReadBuffer is set once a direct read may have pinned a page.
	isReadBuffer bool
}

type directRead struct {
	threadID uint32
	// requested is the part of the source that the request names.
	requested content.Range
	// answered is closed when the reply has been written, and released when the caller is known to have made its pages dirty.
	answered, released chan struct{}
	// lockReleases ends the holds of [mappingCache.excludeWrites]. Only the goroutine of the request uses it.
	lockReleases []func()
	// data is a copy of the reply for a mapped buffer. It is set before isAdmitted.
	data []byte

	// The cache's mutex guards these fields.

	// isAdmitted is set when the reply waits for nothing any more. Drops of pinnedNodes then wait for the release.
	isAdmitted  bool
	pinnedNodes []*node
	// disruptionCount counts the drops, write-backs and fills that have begun and the holds that have timed out. Each outdates a check of the pages.
	disruptionCount int
	isAnswered      bool
	// hasLaterFill is set by a fill that the thread has caused, probably after this read.
	hasLaterFill bool
	// hasLaterRead is set by the thread's next direct read.
	hasLaterRead bool

	// listing sets pinned, and then closes listed.
	listing sync.Once
	listed  chan struct{}
	pinned  threadinfo.PinnedMappings
}

// listMappedBuffers is [threadinfo.ListPinnedMappings] for the caller of read. It keeps the first result.
func (read *directRead) listMappedBuffers() map[uint64][]threadinfo.AddressRange {
	read.listing.Do(func() {
		read.pinned = threadinfo.ListPinnedMappings(read.threadID, read.requested.Start, read.requested.End-read.requested.Start)
		close(read.listed)
	})
	return read.pinned.Buffers
}

// waitForBuffers reports false if read is answered or deadline passes before its buffers are listed.
func (read *directRead) waitForBuffers(deadline time.Time) bool {
	select {
	case <-read.listed:
	case <-read.answered:
	case <-time.After(time.Until(deadline)):
	}
	// The first select chooses at random once deadline has passed.
	select {
	case <-read.listed:
		return true
	default:
		return false
	}
}

func (pins *pinnedBufferTable) addNode(inode client.Inode, node *node) {
	if state := &node.mapping.pins; state.inode == 0 {
		state.inode, pins.nodes[inode] = inode, append(pins.nodes[inode], node)
		pins.hasNodes.Store(true)
	}
}

// removeExpired forgets the files that can have no mapping any more.
func (pins *pinnedBufferTable) removeExpired(now time.Time) {
	for inode, nodes := range pins.nodes {
		pins.nodes[inode] = slices.DeleteFunc(nodes, func(node *node) bool {
			if mapping := &node.mapping; mapping.fileCount == 0 && mapping.lease == nil {
				mapping.pins.inode = 0
			}
			return node.mapping.pins.inode == 0
		})
	}
	maps.DeleteFunc(pins.nodes, func(_ client.Inode, nodes []*node) bool { return len(nodes) == 0 })
	maps.DeleteFunc(pins.unpinnedTimes, func(_ uint32, unpinnedTime time.Time) bool { return now.Sub(unpinnedTime) > unpinnedRecordLifetime })
	pins.hasNodes.Store(len(pins.nodes) > 0)
}

// getUnpinnedTime returns a time after which the thread's current read has pinned its buffer.
func (pins *pinnedBufferTable) getUnpinnedTime(threadID uint32) time.Time {
	if unpinnedTime, isKnown := pins.unpinnedTimes[threadID]; isKnown {
		return unpinnedTime
	}
	return time.Now().Add(-unpinnedRecordLifetime)
}

// setUnpinnedTime takes a time at which the thread waited for a reply other than a fill's. It pins nothing until that reply.
func (pins *pinnedBufferTable) setUnpinnedTime(threadID uint32, unpinnedTime time.Time) {
	if len(pins.unpinnedTimes) == maxUnpinnedThreadCount {
		clear(pins.unpinnedTimes)
	}
	if len(pins.nodes) > 0 && threadID != 0 {
		pins.unpinnedTimes[threadID] = unpinnedTime
	}
}

// unpinnedOpcodes are frequent requests whose caller always waits for them, and has pinned no buffer of a read.
var unpinnedOpcodes = []uint32{fusedev.OpcodeOpen, fusedev.OpcodeCreate, fusedev.OpcodeGetAttr, fusedev.OpcodeFlush, fusedev.OpcodeFsync}

// noteUnpinnedCaller spares the next read of reply's thread a refusal for earlier drops.
func (cache *mappingCache) noteUnpinnedCaller(reply *reply) {
	if cache.pins.hasNodes.Load() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		cache.pins.setUnpinnedTime(reply.threadID, reply.startTime)
	}
}

// noteFillCaller precedes a fill, which can wait for an eviction.
func (cache *mappingCache) noteFillCaller(reply *reply, mapping *mappingState) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	mapping.noteMapperLocked(reply.threadID)
	for read := range cache.pins.reads {
		read.hasLaterFill = read.hasLaterFill || read.isAdmitted && read.threadID == reply.threadID
	}
}

// beginDirectRead records a read until its release.
func (cache *mappingCache) beginDirectRead(reply *reply, requested content.Range) {
	// The request is served again if its reply has missed the page deadline.
	isRepeated := reply.directRead != nil
	if isRepeated {
		cache.endDirectRead(reply.directRead)
	}
	reply.pageDeadline, reply.directRead = time.Time{}, &directRead{
		threadID: reply.threadID, requested: requested, answered: make(chan struct{}), released: make(chan struct{}), listed: make(chan struct{}),
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if len(cache.pins.nodes) > 0 {
		for read := range cache.pins.reads {
			read.hasLaterRead = read.hasLaterRead || read.threadID == reply.threadID
		}
	}
	cache.pins.reads[reply.directRead] = struct{}{}
	if isRepeated {
		delete(cache.pins.unpinnedTimes, reply.threadID)
	}
}

// endDirectRead follows the reply to read.
func (cache *mappingCache) endDirectRead(read *directRead) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	read.isAnswered = true
	close(read.answered)
	if len(read.pinnedNodes) == 0 && len(read.lockReleases) == 0 {
		delete(cache.pins.reads, read)
		return
	}
	go func() {
		cache.waitForDirtyPages(read)
		cache.mu.Lock()
		delete(cache.pins.reads, read)
		cache.mu.Unlock()
		close(read.released)
		for _, release := range read.lockReleases {
			release()
		}
	}()
}

// waitForDirtyPages returns when the caller of an answered read has made its pages dirty: it has slept elsewhere, exited, had its
// next request or used enough CPU time. A write-back may have cleaned them since their pin, and a clean page is dropped without a request.
func (cache *mappingCache) waitForDirtyPages(read *directRead) {
	first := cache.readScheduling(read.threadID)
	if read.threadID == 0 || first.IsHidden {
		time.Sleep(fillUseTime)
		return
	}
	answerTime, backoff := time.Now(), wait.Backoff{Min: firstRetryDelay, Max: time.Millisecond}
	for {
		// A thread that is preempted inside request_wait_answer has the state of a sleeping one, but shows no call.
		call, isOnRunQueue := threadinfo.PeekSystemCall(read.threadID)
		state := cache.readScheduling(read.threadID)
		isAsleep := !isOnRunQueue && !state.IsRunnable && !state.IsUninterruptible
		cache.mu.Lock()
		hasLaterRequest, hasLaterFill := read.hasLaterRead || cache.pins.unpinnedTimes[read.threadID].After(answerTime), read.hasLaterFill
		cache.mu.Unlock()
		if hasLaterRequest || isAsleep || state.CPUTicks-first.CPUTicks >= replyTickCount {
			return
		}
		isDirtying, isKnown := threadinfo.IsDirtyingPages(read.threadID, state)
		if isKnown && !isDirtying {
			return
		}
		// Without the stack, the thread may also wait for a page whose fill waits for the drop.
		if !isKnown && state.IsUninterruptible {
			isInPageFault := call.IsKnown && call.Number == -1
			if hasLaterFill || isInPageFault || time.Since(answerTime) > maxReadWaitTime && cache.abandonRead(read) {
				return
			}
		}
		time.Sleep(backoff.Next())
	}
}

// abandonRead reports whether a drop waits for an answered read. The drop loses its data if that is in
// a page that a write-back has cleaned, so the mappings of such a file are refused first, and msync fails.
func (cache *mappingCache) abandonRead(read *directRead) bool {
	var affected []*openFile
	cache.mu.Lock()
	isAwaited := slices.ContainsFunc(read.pinnedNodes, func(node *node) bool { return node.mapping.pins.activeDropCount > 0 })
	for _, node := range read.pinnedNodes {
		state := &node.mapping.pins
		if isAwaited && len(read.pinned.Buffers[uint64(state.inode)]) > 0 && len(state.writeBacks) > 0 {
			affected = append(affected, node.files...)
		}
	}
	cache.mu.Unlock()
	for _, file := range affected {
		cache.reportLostStores(file)
	}
	return isAwaited
}

// runDrop calls notify, which drops pages of node, when every admitted read into them is released. It admits none meanwhile.
func (cache *cacheCore) runDrop(node *node, notify func() error) error {
	state := &node.mapping.pins
	cache.mu.Lock()
	if state.activeDropCount++; state.activeDropCount == 1 {
		state.dropsEnded = make(chan struct{})
	}
	mayBeDirty := node.mapping.fileCount > 0
	var admitted []*directRead
	for read := range cache.pins.reads {
		if slices.Contains(read.pinnedNodes, node) && read.isAdmitted {
			admitted = append(admitted, read)
		} else if slices.Contains(read.pinnedNodes, node) {
			read.disruptionCount++
		}
	}
	cache.mu.Unlock()
	for _, read := range admitted {
		<-read.released
	}
	var err error
	if mayBeDirty {
		err = cache.background.runWriteBack(notify)
	} else {
		err = notify()
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if state.inode != 0 {
		state.dropTime = time.Now()
		cache.pins.dropTime = state.dropTime
	}
	if state.activeDropCount--; state.activeDropCount == 0 {
		close(state.dropsEnded)
	}
	return err
}

// waitForUnadmittedReads precedes the drop of all pages under lease, which would make the reads into them fail.
func (cache *mappingCache) waitForUnadmittedReads(lease *mappingLease) {
	inode, deadline := lease.pin.Inode(), time.Now().Add(maxReadWaitTime)
	reads := cache.listDirectReads(func(read *directRead) bool { return !read.isAdmitted })
	for _, read := range reads {
		go read.listMappedBuffers()
	}
	listingDeadline := time.Now().Add(addressSpaceTimeout)
	for _, read := range reads {
		if !lease.pin.IsValid() || time.Now().After(deadline) {
			break
		}
		if read.waitForBuffers(listingDeadline) && (!read.pinned.IsComplete || read.pinned.Buffers[uint64(inode)] != nil) {
			wait.UntilClosed(read.answered, time.Until(deadline))
		}
	}
}

// listDirectReads skips those that are answered.
func (cache *mappingCache) listDirectReads(isMatch func(*directRead) bool) (reads []*directRead) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for read := range cache.pins.reads {
		if !read.isAnswered && isMatch(read) {
			reads = append(reads, read)
		}
	}
	return reads
}
