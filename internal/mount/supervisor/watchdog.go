package supervisor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// scanInterval is the longest time between two scans of the handle table.
	scanInterval = time.Second
	// blockedDropTimeout is the time after which a drop is assumed to wait for a locked page.
	blockedDropTimeout = 2 * time.Millisecond
	// maxBlockedDrops is the number of the watchdog's threads in the kernel from which it splits no more ranges.
	maxBlockedDrops = 4096
	// stuckTimeout is how long a range that cannot be split may stay blocked.
	stuckTimeout = 200 * time.Millisecond
	// splitRetryInterval is short, because each level of splitting can find the limit taken by drops that are about to end.
	splitRetryInterval = stuckTimeout / 20
)

// watchdog drops the pages of open files whose deadline has passed. The kernel
// serves mmap and sendfile from cached pages without a request, so nothing else
// would stop them when the daemon is paused, dead or cut off.
//
// The kernel drops a range in order and waits at each page that a request has locked.
// The watchdog therefore splits a blocked range and drops the parts in parallel, until
// only locked pages remain. Each blocked part costs a thread.
type watchdog struct {
	table     *HandleTable
	dropPages func(nodeID uint64, offset, length int64) error
	// stuck delivers a value when maxDropCount keeps expired pages from being dropped. The
	// requests that block the drops are then ones that the daemon does not read, so it must be replaced.
	stuck        chan struct{}
	wakeup       chan struct{}
	dropCount    atomic.Int32
	maxDropCount int32
	stopping     chan struct{}
	// goroutines holds those that use the table.
	goroutines sync.WaitGroup

	mu sync.Mutex
	// expiries holds those with a drop of the whole file that is still in the kernel.
	expiries map[pageExpiry]struct{}
	// unfinishedCounts counts by node the drops of the whole file that are in the kernel, or have a part that is or may yet be.
	unfinishedCounts map[uint64]int
	dropFinished     sync.Cond
}

// pageExpiry is a deadline of a node that has passed.
type pageExpiry struct {
	nodeID   uint64
	deadline int64
}

func startWatchdog(table *HandleTable, maxDropCount int32, dropPages func(nodeID uint64, offset, length int64) error) *watchdog {
	instance := &watchdog{
		maxDropCount:     maxDropCount,
		table:            table,
		dropPages:        dropPages,
		stuck:            make(chan struct{}),
		wakeup:           make(chan struct{}, 1),
		stopping:         make(chan struct{}),
		expiries:         make(map[pageExpiry]struct{}),
		unfinishedCounts: make(map[uint64]int),
	}
	instance.dropFinished.L = &instance.mu
	instance.goroutines.Go(instance.runScans)
	return instance
}

// expirePages has the pages of all open files dropped. The daemon must have exited.
func (watchdog *watchdog) expirePages() {
	watchdog.table.forgetReads()
	watchdog.expireDeadlines()
}

// expireDeadlines has the pages of all open files dropped, unless the daemon extends their deadlines first.
func (watchdog *watchdog) expireDeadlines() {
	watchdog.table.expireDeadlines()
	watchdog.wake()
}

// wake starts a scan now.
func (watchdog *watchdog) wake() { wait.Notify(watchdog.wakeup) }

// stop returns when the pages that are due have been dropped or are locked, and the table is no longer used.
// Blocked drops end with the connection.
func (watchdog *watchdog) stop() {
	close(watchdog.stopping)
	watchdog.goroutines.Wait()
}

func (watchdog *watchdog) runScans() {
	for {
		select {
		case <-time.After(watchdog.scanTable()):
		case <-watchdog.wakeup:
		case <-watchdog.stopping:
			watchdog.scanTable()
			return
		}
	}
}

// scanTable drops the pages that are due, and returns the time until the next scan.
func (watchdog *watchdog) scanTable() time.Duration {
	now := watchdog.table.getReading(time.Now())
	delay := scanInterval
	// This precedes the scan, so the daemon reports every earlier deadline that the scan misses.
	watchdog.table.layout.nextScan.Store(now + int64(delay))
	slots := watchdog.table.GetSlots()
	for index := range slots {
		nodeID, deadline := slots[index].NodeID.Load(), slots[index].pageDeadline.Load()
		switch {
		case nodeID == 0 || deadline == 0:
		case deadline > now:
			delay = min(delay, time.Duration(deadline-now))
		default:
			watchdog.dropFile(&slots[index], pageExpiry{nodeID, deadline})
		}
	}
	return delay - time.Duration(watchdog.table.getReading(time.Now())-now)
}

// dropFile returns when the pages are dropped or the drop has blocked.
func (watchdog *watchdog) dropFile(slot *Slot, expiry pageExpiry) {
	if !watchdog.beginExpiry(slot, expiry) {
		return
	}
	wholeFile := byteRange{0, volume.MaxFileSize}
	var drops sync.WaitGroup
	watchdog.dropCount.Add(1)
	done := watchdog.startDrop(expiry.nodeID, wholeFile, &drops)
	if !wait.UntilClosed(done, blockedDropTimeout) {
		drops.Add(1)
		watchdog.goroutines.Go(func() {
			defer drops.Done()
			watchdog.dropParts(expiry.nodeID, wholeFile, done, &drops)
		})
	}
	go func() {
		<-done
		watchdog.mu.Lock()
		delete(watchdog.expiries, expiry)
		watchdog.mu.Unlock()
		drops.Wait()
		watchdog.mu.Lock()
		defer watchdog.mu.Unlock()
		if watchdog.unfinishedCounts[expiry.nodeID]--; watchdog.unfinishedCounts[expiry.nodeID] == 0 {
			delete(watchdog.unfinishedCounts, expiry.nodeID)
			watchdog.dropFinished.Broadcast()
		}
	}()
}

// beginExpiry reports false if the drop for expiry is in the kernel already, or slot has another deadline by now.
func (watchdog *watchdog) beginExpiry(slot *Slot, expiry pageExpiry) bool {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	if _, isBlocked := watchdog.expiries[expiry]; isBlocked || slot.pageDeadline.Load() != expiry.deadline {
		return false
	}
	watchdog.expiries[expiry] = struct{}{}
	watchdog.unfinishedCounts[expiry.nodeID]++
	return true
}

// waitForDrops returns when no deadline of a node that was replaced before the call can drop a page any more.
// Such a drop may have waited at a locked page, and then goes on to pages that were filled under the new deadline.
func (watchdog *watchdog) waitForDrops(nodeID uint64) {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	for watchdog.unfinishedCounts[nodeID] > 0 {
		watchdog.dropFinished.Wait()
	}
}

// startDrop returns a channel that is closed when the range has been dropped. dropCount must include the drop.
func (watchdog *watchdog) startDrop(nodeID uint64, dropped byteRange, drops *sync.WaitGroup) <-chan struct{} {
	done := make(chan struct{})
	drops.Go(func() {
		defer close(done)
		defer watchdog.dropCount.Add(-1)
		// A thread that was blocked exits with the goroutine; otherwise the runtime would keep them all.
		runtime.LockOSThread()
		startTime := time.Now()
		_ = watchdog.dropPages(nodeID, dropped.start, dropped.end-dropped.start) // Fails only if the node or the mount is gone.
		if time.Since(startTime) < blockedDropTimeout {
			runtime.UnlockOSThread()
		}
	})
	return done
}

// dropParts returns when only locked pages remain in a range whose drop has blocked. done ends that drop.
func (watchdog *watchdog) dropParts(nodeID uint64, blocked byteRange, done <-chan struct{}, drops *sync.WaitGroup) {
	parts, isReserved := watchdog.reserveParts(nodeID, blocked)
	for deadline := time.Now().Add(stuckTimeout); !isReserved && !wait.UntilClosed(done, splitRetryInterval); {
		if parts, isReserved = watchdog.reserveParts(nodeID, blocked); !isReserved && !time.Now().Before(deadline) {
			wait.Notify(watchdog.stuck)
			return
		}
	}
	var group sync.WaitGroup
	for _, part := range parts {
		group.Go(func() {
			partDone := watchdog.startDrop(nodeID, part, drops)
			select {
			case <-partDone:
			case <-done:
				// The drop was only slow. Splitting further would multiply the drops, and slow them more.
			case <-time.After(blockedDropTimeout):
				watchdog.dropParts(nodeID, part, partDone, drops)
			}
		})
	}
	group.Wait()
}

// reserveParts splits a blocked range and adds the parts to dropCount. It returns none and false if they exceed maxDropCount.
func (watchdog *watchdog) reserveParts(nodeID uint64, blocked byteRange) ([]byteRange, bool) {
	parts := blocked.split(watchdog.table.getReadRanges(nodeID))
	// The mutex keeps a refused reservation from causing the refusal of another.
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	count := int32(len(parts))
	if count > 0 && watchdog.dropCount.Load()+count > watchdog.maxDropCount {
		return nil, false
	}
	watchdog.dropCount.Add(count)
	return parts, true
}
