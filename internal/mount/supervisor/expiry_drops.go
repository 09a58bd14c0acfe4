package supervisor

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// blockedDropTimeout is the time after which a drop is assumed to wait for a locked page.
	blockedDropTimeout = 2 * time.Millisecond
	// maxBlockedDrops is the number of the watchdog's threads in the kernel from which it splits no more ranges blindly.
	// Splits around known reads may use 1.5 times as many, and drops of whole files twice as many.
	maxBlockedDrops = 4096
	// maxDropperCount bounds the parallel drops that have not blocked.
	maxDropperCount = 64
	// stuckTimeout is how long drops may wait for a thread.
	stuckTimeout = 200 * time.Millisecond
	// dropRetryInterval is short, because each level of splitting can find the limit taken by drops that are about to end.
	dropRetryInterval = stuckTimeout / 20
)

var wholeFile = byteRange{0, volume.MaxFileSize}

// dropPriority orders the tasks. A file that has just expired waits for nothing but others like it.
type dropPriority int

const (
	priorityNewExpiry dropPriority = iota
	priorityPart
	prioritySplit
	// priorityRepeatedExpiry is for a file that has been dropped or queued since its deadline.
	priorityRepeatedExpiry
	priorityCount
)

// expiryDropper drops the pages that the [watchdog] finds expired.
//
// The kernel drops a range in order and waits at each page that a request has locked. A blocked range is therefore
// split and its parts are dropped, until only locked pages remain. Each blocked range costs one thread, however often it expires.
type expiryDropper struct {
	table     *HandleTable
	dropPages func(nodeID uint64, offset, length int64) error
	// stuck delivers a value while maxDropCount keeps expired pages from being dropped.
	// Only the end of the requests that block the drops frees their threads, so the daemon must be replaced.
	stuck chan struct{}
	// dropCount is the size of drops.
	dropCount    atomic.Int32
	maxDropCount int32
	stopping     chan struct{}
	// goroutines holds those that use the table.
	goroutines sync.WaitGroup

	mu          sync.Mutex
	queues      [priorityCount][]dropTask
	workerCount int
	// processorCount is the usual GOMAXPROCS while that is raised, and otherwise 0.
	processorCount int
	// refusedTasks wait for a thread. refusalTime is since when there have been any, or zero.
	refusedTasks []dropTask
	refusalTime  time.Time
	// drops holds those that are in the kernel, and dropCounts counts them by node.
	drops        map[nodeRange]*rangeDrop
	dropCounts   map[uint64]int
	dropFinished sync.Cond
}

// pageExpiry is a deadline of a slot that has passed.
type pageExpiry struct {
	slot     *Slot
	nodeID   uint64
	deadline int64
}

// dropTask has an expiry, or else a blocked drop. With priorityPart it also has a part of that.
type dropTask struct {
	priority dropPriority
	expiry   pageExpiry
	blocked  *rangeDrop
	part     byteRange
}

type nodeRange struct {
	nodeID uint64
	byteRange
}

// rangeDrop is one thread's work on a range. The dropper's mutex guards all fields but nodeRange.
type rangeDrop struct {
	nodeRange
	// parent is the blocked drop of which this is a part, or nil.
	parent     *rangeDrop
	isFinished bool
	// deadline is the last one for which a whole file is dropped.
	deadline int64
	// needsRepetition is set if the range has expired again since the notification began.
	needsRepetition bool
}

// isCovered reports whether a notification for all of the range has returned. A drop was then only slow, and splitting it would slow the others more.
func (drop *rangeDrop) isCovered() bool {
	return drop != nil && (drop.isFinished || drop.parent.isCovered())
}

func newExpiryDropper(table *HandleTable, maxDropCount int32, dropPages func(nodeID uint64, offset, length int64) error) *expiryDropper {
	dropper := &expiryDropper{
		table:        table,
		dropPages:    dropPages,
		stuck:        make(chan struct{}),
		maxDropCount: maxDropCount,
		stopping:     make(chan struct{}),
		drops:        make(map[nodeRange]*rangeDrop),
		dropCounts:   make(map[uint64]int),
	}
	dropper.dropFinished.L = &dropper.mu
	return dropper
}

// waitForDrops returns when no deadline of a node that was replaced before the call can drop a page any more.
// Such a drop may have waited at a locked page, and then goes on to pages that were filled under the new deadline.
func (dropper *expiryDropper) waitForDrops(nodeID uint64) {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	for dropper.dropCounts[nodeID] > 0 {
		dropper.dropFinished.Wait()
	}
}

// isIdle reports whether no task is queued or refused.
func (dropper *expiryDropper) isIdle() bool {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	return dropper.workerCount == 0 && len(dropper.refusedTasks) == 0
}

func (dropper *expiryDropper) addTasks(tasks ...dropTask) {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	dropper.addTasksLocked(tasks...)
}

func (dropper *expiryDropper) addTasksLocked(tasks ...dropTask) {
	for _, task := range tasks {
		dropper.queues[task.priority] = append(dropper.queues[task.priority], task)
		if dropper.workerCount < maxDropperCount {
			dropper.workerCount++
			dropper.goroutines.Add(1)
			go dropper.runWorker()
		}
	}
	// A drop that blocks keeps its processor until the runtime's monitor thread takes it away, which takes milliseconds on a busy host.
	if len(dropper.queues[priorityNewExpiry]) >= maxDropperCount && dropper.processorCount == 0 {
		dropper.processorCount = runtime.GOMAXPROCS(maxDropperCount)
	}
}

// runWorker runs the queued tasks. If a drop blocks, another goroutine continues as the worker, and inherits its count in goroutines.
func (dropper *expiryDropper) runWorker() {
	for drop := dropper.beginNextDrop(); drop != nil; drop = dropper.beginNextDrop() {
		timer := time.AfterFunc(blockedDropTimeout, func() {
			dropper.addTasks(dropTask{priority: prioritySplit, blocked: drop})
			dropper.runWorker()
		})
		for isNeeded := true; isNeeded; isNeeded = dropper.endNotification(drop) {
			_ = dropper.dropPages(drop.nodeID, drop.start, drop.end-drop.start) // Fails only if the node or the mount is gone.
		}
		if !timer.Stop() {
			// The thread exits with the goroutine; otherwise the runtime would keep all that were blocked.
			runtime.LockOSThread()
			return
		}
	}
	dropper.goroutines.Done()
}

// beginNextDrop runs tasks until one needs a notification. It returns nil if none is queued, and the worker must exit.
func (dropper *expiryDropper) beginNextDrop() *rangeDrop {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	for {
		index := slices.IndexFunc(dropper.queues[:], func(queue []dropTask) bool { return len(queue) > 0 })
		if index < 0 {
			if dropper.workerCount--; dropper.workerCount == 0 && len(dropper.refusedTasks) == 0 {
				if dropper.refusalTime = (time.Time{}); dropper.processorCount > 0 {
					runtime.GOMAXPROCS(dropper.processorCount)
					dropper.processorCount = 0
				}
			}
			clear(dropper.queues[:])
			return nil
		}
		task := dropper.queues[index][0]
		dropper.queues[index] = dropper.queues[index][1:]
		var drop *rangeDrop
		switch {
		case task.blocked == nil:
			drop = dropper.beginExpiryLocked(task)
		case task.blocked.isCovered():
		case task.priority == priorityPart:
			drop = dropper.beginDropLocked(nodeRange{task.blocked.nodeID, task.part}, task.blocked, 0)
		default:
			dropper.splitDropLocked(task)
		}
		if drop != nil {
			return drop
		}
	}
}

// beginExpiryLocked skips an expiry whose drop is in the kernel already, or whose slot has another deadline by now.
func (dropper *expiryDropper) beginExpiryLocked(task dropTask) *rangeDrop {
	expiry, file := task.expiry, nodeRange{task.expiry.nodeID, wholeFile}
	running := dropper.drops[file]
	if running != nil && running.deadline == expiry.deadline || expiry.slot.pageDeadline.Load() != expiry.deadline {
		return nil
	}
	if running == nil && dropper.dropCount.Load() >= 2*dropper.maxDropCount {
		dropper.refuseTaskLocked(task)
		return nil
	}
	return dropper.beginDropLocked(file, nil, expiry.deadline)
}

// beginDropLocked returns nil if the range is in the kernel already. Its thread then repeats it, and it counts as blocked.
func (dropper *expiryDropper) beginDropLocked(dropped nodeRange, parent *rangeDrop, deadline int64) *rangeDrop {
	if running := dropper.drops[dropped]; running != nil {
		running.parent, running.deadline, running.needsRepetition = parent, deadline, true
		dropper.addTasksLocked(dropTask{priority: prioritySplit, blocked: running})
		return nil
	}
	drop := &rangeDrop{nodeRange: dropped, parent: parent, deadline: deadline}
	dropper.drops[dropped] = drop
	dropper.dropCount.Add(1)
	dropper.dropCounts[dropped.nodeID]++
	return drop
}

// endNotification ends drop, unless it reports that the notification must be repeated.
func (dropper *expiryDropper) endNotification(drop *rangeDrop) (needsRepetition bool) {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	if drop.needsRepetition {
		drop.needsRepetition = false
		return true
	}
	drop.isFinished = true
	delete(dropper.drops, drop.nodeRange)
	dropper.dropCount.Add(-1)
	if dropper.dropCounts[drop.nodeID]--; dropper.dropCounts[drop.nodeID] == 0 {
		delete(dropper.dropCounts, drop.nodeID)
		dropper.dropFinished.Broadcast()
	}
	return false
}

// splitDropLocked queues the parts of a blocked drop. No other part is queued, because those have a higher priority.
func (dropper *expiryDropper) splitDropLocked(task dropTask) {
	blocked, limit := task.blocked, dropper.maxDropCount
	reads := dropper.table.getReadRanges(blocked.nodeID)
	if slices.ContainsFunc(reads, blocked.overlaps) {
		// These parts rarely block, so they must not wait for the threads of blind splits.
		limit += limit / 2
	}
	parts := blocked.split(reads)
	if len(parts) > 0 && dropper.dropCount.Load()+int32(min(len(parts), splitFactor)) > limit {
		dropper.refuseTaskLocked(task)
		return
	}
	for _, part := range parts {
		dropper.addTasksLocked(dropTask{priority: priorityPart, blocked: blocked, part: part})
	}
}

func (dropper *expiryDropper) refuseTaskLocked(task dropTask) {
	if dropper.refusedTasks = append(dropper.refusedTasks, task); len(dropper.refusedTasks) == 1 {
		dropper.goroutines.Go(dropper.retryTasks)
	}
	if dropper.refusalTime.IsZero() {
		dropper.refusalTime = time.Now()
	}
}

// retryTasks queues the refused tasks again after dropRetryInterval. A stopping dropper gives them up after stuckTimeout.
func (dropper *expiryDropper) retryTasks() {
	time.Sleep(dropRetryInterval)
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	tasks := dropper.refusedTasks
	if dropper.refusedTasks = nil; time.Since(dropper.refusalTime) >= stuckTimeout {
		wait.Notify(dropper.stuck)
		select {
		case <-dropper.stopping:
			return
		default:
		}
	}
	dropper.addTasksLocked(tasks...)
}

// restartStuckTimeout gives the drops time to end after the requests of a daemon have failed.
func (dropper *expiryDropper) restartStuckTimeout() {
	dropper.mu.Lock()
	defer dropper.mu.Unlock()
	if !dropper.refusalTime.IsZero() {
		dropper.refusalTime = time.Now()
	}
}
