package supervisor

import (
	"time"

	"github.com/kivane/kivo/internal/process/wait"
)

// scanInterval is the longest time between two scans of the handle table.
const scanInterval = time.Second

// watchdog drops the pages of open files whose deadline has passed. The kernel
// serves mmap and sendfile from cached pages without a request, so nothing else
// would stop them when the daemon is paused, dead or cut off.
//
// The deadlines leave it time for all files; see [HandleTable.GetExpiryDuration].
type watchdog struct {
	*expiryDropper
	wakeup chan struct{}
	// scanned has the expiry of each slot at the last scan, or zero. Only scanTable uses it.
	scanned []pageExpiry
}

func startWatchdog(table *HandleTable, maxDropCount int32, dropPages func(nodeID uint64, offset, length int64) error) *watchdog {
	instance := &watchdog{expiryDropper: newExpiryDropper(table, maxDropCount, dropPages), wakeup: make(chan struct{}, 1)}
	instance.goroutines.Go(instance.runScans)
	return instance
}

// expirePages has the pages of all open files dropped. The daemon must have exited.
func (watchdog *watchdog) expirePages() {
	watchdog.table.forgetReads()
	watchdog.restartStuckTimeout()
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

// scanTable starts to drop the pages that are due, and returns the time until the next scan.
func (watchdog *watchdog) scanTable() time.Duration {
	now := watchdog.table.getReading(time.Now())
	delay := scanInterval
	// This precedes the scan, so the daemon reports every earlier deadline that the scan misses.
	watchdog.table.layout.nextScan.Store(now + int64(delay))
	slots, repeatsDrops := watchdog.table.GetSlots(), watchdog.isIdle()
	watchdog.scanned = append(watchdog.scanned, make([]pageExpiry, len(slots)-len(watchdog.scanned))...)
	var tasks []dropTask
	var leasedCount uint32
	for index := range slots {
		expiry := pageExpiry{&slots[index], slots[index].NodeID.Load(), slots[index].pageDeadline.Load()}
		switch {
		case expiry.nodeID == 0 || expiry.deadline == 0:
			expiry = pageExpiry{}
		case expiry.deadline > now:
			delay = min(delay, time.Duration(expiry.deadline-now))
			expiry, leasedCount = pageExpiry{}, leasedCount+1
		case expiry != watchdog.scanned[index]:
			tasks = append(tasks, dropTask{priority: priorityNewExpiry, expiry: expiry})
		case repeatsDrops:
			tasks = append(tasks, dropTask{priority: priorityRepeatedExpiry, expiry: expiry})
		}
		watchdog.scanned[index] = expiry
	}
	watchdog.table.layout.leasedSlotCount.Store(leasedCount)
	watchdog.addTasks(tasks...)
	return delay - time.Duration(watchdog.table.getReading(time.Now())-now)
}
