// Package virtual is a deterministic replacement for Go's scheduler, clock and sources of randomness.
//
// Package rewrite redirects go statements, channel operations, map iteration and the concurrent parts of the standard
// library here. Goroutines become coroutines, of which one runs at a time, and a seed decides which. Time advances by
// stepDuration per step, and jumps to the next timer when no task is runnable. The state is global, as the runtime's is.
package virtual

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
	"unsafe"
)

// stepDuration is the cost of running a task until it blocks. It lets a polling loop reach its deadline.
const stepDuration = time.Microsecond

// maxStepLockCount is the number of locks after which a task that has not blocked is preempted. A loop that waits for
// another task without blocking, as gRPC's retry on a closing transport does, would otherwise never end.
const maxStepLockCount = 1 << 18

// ErrDeadlock is returned by Run if the main task waits while no task is runnable and no timer is pending.
var ErrDeadlock = errors.New("all tasks are blocked")

// task is a goroutine of the simulated program.
type task struct {
	id      uint64
	process *Process
	run     func()
	// coroutine is nil until the first step.
	coroutine *coroutine
	isBlocked bool
}

// coroutine runs one task after another, because growing a new stack costs more than most tasks do.
type coroutine struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

// waiter is a task in the wait queue of an address.
type waiter struct {
	task *task
	// operation is set if the address is that of a channel.
	operation Case
}

type schedulerState struct {
	elapsed    time.Duration
	current    *task
	lastTaskID uint64
	runnable   []*task
	timers     timerHeap
	waiters    map[unsafe.Pointer][]waiter
	idle       []*coroutine
	traceHash  uint64
	// stepLockCount counts the calls of Mutex.Lock in the current step.
	stepLockCount int
	isFinished    bool
	failure       error
}

var (
	// rootProcess runs package initializers, the main task and the callbacks of Schedule.
	rootProcess = &Process{Name: "simulation", clockRate: 1}
	rootTask    = &task{process: rootProcess}
	scheduler   = schedulerState{current: rootTask, waiters: map[unsafe.Pointer][]waiter{}}
)

// Run runs main and the tasks that it starts, until main returns, a task panics or timeout passes on the virtual clock.
// Tasks that are still blocked then stay in memory, so a process calls Run once.
func Run(seed uint64, timeout time.Duration, main func()) error {
	source.Seed(seed, 0)
	rootProcess.Go(func() {
		main()
		scheduler.isFinished = true
	})
	for !scheduler.isFinished {
		switch {
		case scheduler.elapsed > timeout:
			return fmt.Errorf("the main task has not returned after %v of virtual time", timeout)
		case len(scheduler.timers) > 0 && (len(scheduler.runnable) == 0 || scheduler.timers[0].dueTime <= scheduler.elapsed):
			due := heap.Pop(&scheduler.timers).(*event)
			scheduler.elapsed = max(scheduler.elapsed, due.dueTime)
			due.run()
		case len(scheduler.runnable) > 0:
			runRandomTask()
		default:
			return ErrDeadlock
		}
	}
	return scheduler.failure
}

// GetElapsed returns the true time since the start of the simulation.
func GetElapsed() time.Duration { return scheduler.elapsed }

func runRandomTask() {
	index, last := random.IntN(len(scheduler.runnable)), len(scheduler.runnable)-1
	next := scheduler.runnable[index]
	scheduler.runnable[index], scheduler.runnable = scheduler.runnable[last], scheduler.runnable[:last]
	if next.process.isPaused {
		next.process.pausedTasks = append(next.process.pausedTasks, next)
		return
	}
	if next.coroutine == nil {
		next.coroutine = takeCoroutine()
	}
	scheduler.elapsed += stepDuration
	AddToTraceHash(next.id)
	scheduler.current, scheduler.stepLockCount = next, 0
	next.coroutine.resume()
	scheduler.current = rootTask
}

func takeCoroutine() (taken *coroutine) {
	if last := len(scheduler.idle) - 1; last >= 0 {
		taken, scheduler.idle = scheduler.idle[last], scheduler.idle[:last]
		return taken
	}
	taken = &coroutine{}
	taken.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		defer recordPanic()
		for taken.yield = yield; ; yield(struct{}{}) {
			scheduler.current.process.stallTask(true)
			scheduler.current.run()
			scheduler.idle = append(scheduler.idle, taken)
		}
	})
	return taken
}

func recordPanic() {
	if value := recover(); value != nil {
		scheduler.isFinished = true
		scheduler.failure = fmt.Errorf("panic in %s: %v\n%s", scheduler.current.process.Name, value, debug.Stack())
	}
}

// Go replaces the go statement.
func Go(run func()) { scheduler.current.process.Go(run) }

// Gosched replaces runtime.Gosched.
func Gosched() {
	scheduler.runnable = append(scheduler.runnable, scheduler.current)
	scheduler.current.coroutine.yield(struct{}{})
}

func preemptIfDue() {
	if scheduler.stepLockCount++; scheduler.stepLockCount > maxStepLockCount && scheduler.current != rootTask {
		Gosched()
	}
}

// block suspends the current task until its wake method is called.
func block() {
	scheduler.current.isBlocked = true
	scheduler.current.coroutine.yield(struct{}{})
}

func (blocked *task) wake() {
	if blocked.isBlocked {
		blocked.isBlocked = false
		scheduler.runnable = append(scheduler.runnable, blocked)
	}
}

// waitOn blocks until the next wakeAll of address.
func waitOn(address unsafe.Pointer) {
	addWaiter(address, nil)
	block()
	removeWaiter(address)
}

func wakeAll(address unsafe.Pointer) {
	for _, waiting := range scheduler.waiters[address] {
		waiting.task.wake()
	}
}

func addWaiter(address unsafe.Pointer, operation Case) {
	scheduler.waiters[address] = append(scheduler.waiters[address], waiter{scheduler.current, operation})
}

func removeWaiter(address unsafe.Pointer) {
	remaining := slices.DeleteFunc(scheduler.waiters[address], func(waiting waiter) bool { return waiting.task == scheduler.current })
	if len(remaining) == 0 {
		delete(scheduler.waiters, address)
	} else {
		scheduler.waiters[address] = remaining
	}
}
