package supervisor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/wait"
)

const (
	// scanInterval is the longest time between two scans of the handle table.
	scanInterval = 200 * time.Millisecond
	// blockedDropTimeout is the time after which a drop is assumed to wait for a locked page.
	blockedDropTimeout = 2 * time.Millisecond
	// maxBlockedDrops is the number of the watchdog's threads in the kernel from which it splits no more ranges.
	maxBlockedDrops = 4096
	// heartbeatTimeout is the time without a heartbeat after which a daemon counts as paused.
	heartbeatTimeout = 2 * time.Second
	// splitFactor is the number of parts into which a blocked range is split.
	splitFactor = 16
	minDropSize = 4096
)

// watchdog drops the pages of open files whose deadline has passed. The kernel
// serves mmap and sendfile from cached pages without a request, so nothing else
// would stop them when the daemon is paused, dead or cut off.
//
// The kernel drops a range in order and waits at each page that a READ has
// locked. A paused daemon never answers that READ, so the watchdog splits a
// blocked range and drops the parts in parallel, until only locked pages remain.
type watchdog struct {
	table     *HandleTable
	dropPages func(nodeID uint64, offset, length int64) error
	// stuck delivers a value when maxDropCount keeps expired pages from being dropped and the
	// daemon is paused. Killing it fails the requests that block the drops. A running daemon
	// is waiting out a failover, and ends those requests itself within a session term.
	stuck        chan struct{}
	wakeup       chan struct{}
	stopping     chan struct{}
	stopped      chan struct{}
	dropCount    atomic.Int32
	maxDropCount int32
	// unsplitCount counts the blocked ranges that may hide cached pages.
	unsplitCount atomic.Int32

	mutex sync.Mutex
	// blockedNodes holds the nodes with a drop that is still in the kernel.
	blockedNodes map[uint64]struct{}
}

func startWatchdog(table *HandleTable, maxDropCount int32, dropPages func(nodeID uint64, offset, length int64) error) *watchdog {
	instance := &watchdog{
		maxDropCount: maxDropCount,
		table:        table,
		dropPages:    dropPages,
		stuck:        make(chan struct{}),
		wakeup:       make(chan struct{}, 1),
		stopping:     make(chan struct{}),
		stopped:      make(chan struct{}),
		blockedNodes: make(map[uint64]struct{}),
	}
	go instance.runScans()
	return instance
}

// wake starts a scan now.
func (watchdog *watchdog) wake() {
	wait.Notify(watchdog.wakeup)
}

// stop returns when the watchdog no longer uses the table. Blocked drops end with the connection.
func (watchdog *watchdog) stop() {
	close(watchdog.stopping)
	<-watchdog.stopped
}

func (watchdog *watchdog) runScans() {
	defer close(watchdog.stopped)
	for {
		select {
		case <-time.After(watchdog.scanTable()):
		case <-watchdog.wakeup:
		case <-watchdog.stopping:
			return
		}
	}
}

// scanTable drops the pages that are due, and returns the time until the next scan.
func (watchdog *watchdog) scanTable() time.Duration {
	now := watchdog.table.getReading(time.Now())
	delay := scanInterval
	slots := watchdog.table.GetSlots()
	for index := range slots {
		nodeID, deadline := slots[index].NodeID.Load(), slots[index].pageDeadline.Load()
		switch {
		case nodeID == 0 || deadline == 0:
		case deadline > now:
			delay = min(delay, time.Duration(deadline-now))
		default:
			watchdog.dropFile(nodeID)
		}
	}
	if watchdog.unsplitCount.Load() > 0 && time.Duration(now-watchdog.table.layout.heartbeat.Load()) > heartbeatTimeout {
		wait.Notify(watchdog.stuck)
	}
	return delay
}

// dropFile returns when the pages are dropped or the drop has blocked.
func (watchdog *watchdog) dropFile(nodeID uint64) {
	watchdog.mutex.Lock()
	_, isBlocked := watchdog.blockedNodes[nodeID]
	watchdog.blockedNodes[nodeID] = struct{}{}
	watchdog.mutex.Unlock()
	if isBlocked {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		watchdog.dropCount.Add(1)
		watchdog.dropRange(nodeID, 0, volume.MaxFileSize)
		watchdog.mutex.Lock()
		delete(watchdog.blockedNodes, nodeID)
		watchdog.mutex.Unlock()
	}()
	waitForDrop(done)
}

// dropRange returns when the range has been dropped. Length is a power of two, and dropCount includes the drop.
func (watchdog *watchdog) dropRange(nodeID uint64, offset, length int64) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer watchdog.dropCount.Add(-1)
		// The thread exits with the goroutine; otherwise the runtime would keep all that were blocked.
		runtime.LockOSThread()
		_ = watchdog.dropPages(nodeID, offset, length) // Fails only if the node or the mount is gone.
	}()
	partLength := max(length/splitFactor, minDropSize)
	switch {
	case waitForDrop(done) || length <= minDropSize:
	case !watchdog.reserveDrops(int32(length / partLength)):
		watchdog.unsplitCount.Add(1)
		defer watchdog.unsplitCount.Add(-1)
	default:
		var parts sync.WaitGroup
		for partOffset := offset; partOffset < offset+length; partOffset += partLength {
			parts.Go(func() { watchdog.dropRange(nodeID, partOffset, partLength) })
		}
		parts.Wait()
	}
	<-done
}

func (watchdog *watchdog) reserveDrops(count int32) bool {
	if watchdog.dropCount.Add(count) > watchdog.maxDropCount {
		watchdog.dropCount.Add(-count)
		return false
	}
	return true
}

// waitForDrop reports whether done was closed within blockedDropTimeout.
func waitForDrop(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(blockedDropTimeout):
		return false
	}
}
