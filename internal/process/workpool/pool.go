// Package workpool runs recurring tasks on as few goroutines as keep their delay short.
//
// Waking a goroutine on an idle processor costs two system calls and cold caches, which is as much as applying
// a log entry. A node's event loop makes work for many shards at once, so one worker runs all of it in turn.
// journal/shard-path.md has the measurements.
package workpool

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxDelay is the time after which a queued task, or one behind a running task, gets another worker.
	maxDelay = 500 * time.Microsecond
	// checkInterval is how often the queue is checked while no task is scheduled or finished.
	checkInterval = 5 * time.Millisecond
)

// Pool is safe for concurrent use. Its goroutines end once all its tasks are stopped. The zero Pool is ready for use.
//
// A task may block for any time. That delays the others once, by at most checkInterval.
type Pool struct {
	mu sync.Mutex
	// queue holds the scheduled tasks that are not running, oldest first.
	queue []*Task
	// idle is a stack, so the worker with the warmest caches is woken first.
	idle, busy []*worker
	// isWaking means that a worker is on its way to the queue.
	isWaking     bool
	startedCount int
	checkTimer   *time.Timer
	isCheckDue   bool
}

type worker struct {
	// wakeup is closed to end the worker.
	wakeup chan struct{}
	// startTime is that of its current task.
	startTime time.Time
}

// Task is a function that runs once after each group of calls of Schedule, and never concurrently with itself.
type Task struct {
	pool *Pool
	run  func()
	// The pool's mutex guards the remaining fields. A task is in the queue if it is started, scheduled and not running.
	isStarted, isScheduled, isRunning bool
	queueTime                         time.Time
	// stopped is not nil while Stop waits for the task.
	stopped chan struct{}
}

// NewTask returns a task that does not run before Start.
func (pool *Pool) NewTask(run func()) *Task { return &Task{pool: pool, run: run} }

// Start lets the task run, also for earlier calls of Schedule. It may be called once.
func (task *Task) Start() {
	pool := task.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.startedCount++
	if task.isStarted = true; task.isScheduled {
		pool.enqueueLocked(task)
	}
}

// Schedule makes a run of the task begin after this call. It does not block.
func (task *Task) Schedule() {
	pool := task.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if task.isScheduled {
		return
	}
	if task.isScheduled = true; task.isStarted && !task.isRunning {
		pool.enqueueLocked(task)
	}
}

// Stop waits for the current run of a started task, and prevents all further ones. The task itself must not call it.
func (task *Task) Stop() {
	pool, stopped := task.pool, make(chan struct{})
	pool.mu.Lock()
	task.isStarted = false
	pool.queue = slices.DeleteFunc(pool.queue, func(other *Task) bool { return other == task })
	if task.isRunning {
		task.stopped = stopped
	} else {
		close(stopped)
	}
	if pool.startedCount--; pool.startedCount == 0 {
		for _, idle := range pool.idle {
			close(idle.wakeup)
		}
		pool.idle = nil
	}
	pool.mu.Unlock()
	<-stopped
}

func (pool *Pool) enqueueLocked(task *Task) {
	task.queueTime, pool.queue = time.Now(), append(pool.queue, task)
	pool.serveQueueLocked(task.queueTime)
}

// serveQueueLocked follows each change of the queue. A queue that is not empty then has a waking worker or a due check.
func (pool *Pool) serveQueueLocked(now time.Time) {
	if len(pool.queue) == 0 || pool.isWaking {
		return
	}
	isPrompt := func(current *worker) bool { return now.Sub(current.startTime) < maxDelay }
	if now.Sub(pool.queue[0].queueTime) < maxDelay && slices.ContainsFunc(pool.busy, isPrompt) {
		pool.scheduleCheckLocked()
		return
	}
	pool.isWaking = true
	if last := len(pool.idle) - 1; last >= 0 {
		pool.idle[last].wakeup <- struct{}{}
		pool.idle = pool.idle[:last]
	} else {
		go pool.runWorker(&worker{wakeup: make(chan struct{}, 1)})
	}
}

// scheduleCheckLocked never cancels or moves a check, because changing a timer can wake a thread.
func (pool *Pool) scheduleCheckLocked() {
	if pool.isCheckDue {
		return
	}
	if pool.isCheckDue = true; pool.checkTimer != nil {
		pool.checkTimer.Reset(checkInterval)
		return
	}
	pool.checkTimer = time.AfterFunc(checkInterval, func() {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.isCheckDue = false
		pool.serveQueueLocked(time.Now())
	})
}

func (pool *Pool) runWorker(self *worker) {
	for isWoken := true; isWoken; _, isWoken = <-self.wakeup {
		for task := pool.takeTask(self, nil); task != nil; task = pool.takeTask(self, task) {
			task.run()
		}
	}
}

// takeTask ends the run of finished, which is nil if self has just woken. If it returns nil, self is idle or must end.
func (pool *Pool) takeTask(self *worker, finished *Task) *Task {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	now := time.Now()
	if finished == nil {
		pool.isWaking, pool.busy = false, append(pool.busy, self)
	} else if finished.isRunning = false; finished.stopped != nil {
		close(finished.stopped)
	} else if finished.isScheduled {
		finished.queueTime, pool.queue = now, append(pool.queue, finished)
	}
	if len(pool.queue) == 0 {
		pool.busy = slices.DeleteFunc(pool.busy, func(other *worker) bool { return other == self })
		if pool.startedCount == 0 {
			close(self.wakeup)
		} else {
			pool.idle = append(pool.idle, self)
		}
		return nil
	}
	next := pool.queue[0]
	pool.queue = slices.Delete(pool.queue, 0, 1)
	next.isScheduled, next.isRunning, self.startTime = false, true, now
	pool.serveQueueLocked(now)
	return next
}
