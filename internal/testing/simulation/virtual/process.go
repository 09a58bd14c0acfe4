package virtual

import (
	"reflect"
	"runtime"
	"time"
)

// processorCount is what every simulated process sees, so that no history depends on the machine.
const processorCount = 1

// Process is a set of tasks with one clock. A task belongs to the process of the task that started it.
type Process struct {
	Name string
	// GetStall, if set, returns how long a task is descheduled before it starts, or before it takes a mutex of the product.
	GetStall func(isStarting bool) time.Duration
	// GetGroupStall, if set, returns how long a task of WaitGroup.Go is descheduled before it calls the function with this qualified name.
	GetGroupStall func(functionName string) time.Duration

	clockOffset time.Duration
	clockRate   float64
	isPaused    bool
	pausedTasks []*task
}

// NewProcess returns a process whose clock reads clockOffset plus clockRate times the true time.
func NewProcess(name string, clockOffset time.Duration, clockRate float64) *Process {
	return &Process{Name: name, clockOffset: clockOffset, clockRate: clockRate}
}

// GetProcess returns the process of the calling task.
func GetProcess() *Process { return scheduler.current.process }

// Go starts a task in the process.
func (process *Process) Go(run func()) {
	scheduler.lastTaskID++
	scheduler.runnable = append(scheduler.runnable, &task{id: scheduler.lastTaskID, process: process, run: run})
}

// Pause stops all tasks of the process, as SIGSTOP does. Its clock continues. A process that never resumes has crashed.
func (process *Process) Pause() { process.isPaused = true }

// Resume undoes Pause.
func (process *Process) Resume() {
	scheduler.runnable = append(scheduler.runnable, process.pausedTasks...)
	process.isPaused, process.pausedTasks = false, nil
}

func (process *Process) stallTask(isStarting bool) {
	if process.GetStall != nil {
		Sleep(process.GetStall(isStarting))
	}
}

func (process *Process) stallGroupTask(run func()) {
	if process.GetGroupStall != nil {
		Sleep(process.GetGroupStall(runtime.FuncForPC(reflect.ValueOf(run).Pointer()).Name()))
	}
}

// LockAfterPreemption lets other tasks run, and then calls lock. Only the product's own mutexes are taken through it.
func LockAfterPreemption(lock func()) {
	const yieldPeriod = 16
	if current := scheduler.current; current != rootTask {
		current.process.stallTask(false)
		if random.Uint32N(yieldPeriod) == 0 {
			Gosched()
		}
	}
	lock()
}

// GOMAXPROCS replaces runtime.GOMAXPROCS.
func GOMAXPROCS(int) int { return processorCount }

// NumCPU replaces runtime.NumCPU.
func NumCPU() int { return processorCount }

// SetFinalizer replaces runtime.SetFinalizer. A finalizer would run outside the scheduler, so it never does.
func SetFinalizer(any, any) {}

// Hostname replaces os.Hostname.
func Hostname() (string, error) { return GetProcess().Name, nil }

// Geteuid replaces os.Geteuid.
func Geteuid() int { return 0 }

// Getegid replaces os.Getegid.
func Getegid() int { return 0 }
