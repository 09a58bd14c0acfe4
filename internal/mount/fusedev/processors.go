package fusedev

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxProcessorCount bounds GOMAXPROCS of a busy daemon.
	maxProcessorCount = 8
	// loadWindow is the shortest time over which the load is measured.
	loadWindow = 50 * time.Millisecond
	// A daemon gets more processors above highLoad, in cores, and returns to one after lowLoadTime below lowLoad.
	highLoad    = 0.8
	lowLoad     = 0.5
	lowLoadTime = time.Second
	// monitoredLoad is the load from which requests may leave no idle time, in which the runtime would read the network.
	monitoredLoad = 0.25
)

// ProcessorScaler runs the daemon on one processor until that is nearly saturated. With several,
// every handover between goroutines wakes a thread, which costs more than most requests do.
type ProcessorScaler struct {
	// getCPUTime and setProcessorCount refer to this process.
	getCPUTime        func() time.Duration
	setProcessorCount func(int) int
	maxCount          int
	// mayBlock reports whether requests are likely to block in system calls.
	mayBlock func() bool
	// windowStart is nil if the user has set GOMAXPROCS.
	windowStart atomic.Pointer[time.Time]

	mu       sync.Mutex
	cpuTime  time.Duration
	isScaled bool
	// busyTime is the end of the last window above lowLoad.
	busyTime time.Time
	monitor  monitorPacer
}

// NewProcessorScaler sets GOMAXPROCS to 1, unless the user has set it. The time in which device polls counts as idle.
// While mayBlock reports true, a system call that blocks gives up its processor at once.
func NewProcessorScaler(device *Device, mayBlock func() bool) *ProcessorScaler {
	getCPUTime := func() time.Duration { return getProcessCPUTime() - time.Duration(device.poller.polledTime.Load()) }
	scaler := &ProcessorScaler{
		getCPUTime: getCPUTime, setProcessorCount: runtime.GOMAXPROCS, maxCount: min(runtime.NumCPU(), maxProcessorCount),
		mayBlock: mayBlock, monitor: newMonitorPacer(),
	}
	if os.Getenv("GOMAXPROCS") == "" {
		scaler.start(time.Now())
	}
	return scaler
}

func getProcessCPUTime() time.Duration {
	var reading unix.Timespec
	// Fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}

// wakeMonitorThread makes an ordinary system call. The runtime's monitor thread, which otherwise sleeps until the next timer,
// then polls the network and preempts goroutines until the process is idle again.
func wakeMonitorThread() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

func (scaler *ProcessorScaler) start(now time.Time) {
	scaler.setProcessorCount(1)
	scaler.cpuTime = scaler.getCPUTime()
	scaler.windowStart.Store(&now)
}

// Adjust is called for each request and each round of maintenance.
func (scaler *ProcessorScaler) Adjust(now time.Time) {
	start := scaler.windowStart.Load()
	if start == nil || now.Sub(*start) < loadWindow || !scaler.windowStart.CompareAndSwap(start, new(now)) {
		return
	}
	scaler.mu.Lock()
	defer scaler.mu.Unlock()
	cpuTime := scaler.getCPUTime()
	load := float64(cpuTime-scaler.cpuTime) / float64(now.Sub(*start))
	scaler.cpuTime = cpuTime
	scaler.monitor.adjustSlack(now, load > lowLoad || scaler.isScaled || scaler.mayBlock())
	if load > monitoredLoad {
		wakeMonitorThread()
	}
	if load > lowLoad {
		scaler.busyTime = now
	}
	if !scaler.isScaled && load > highLoad {
		scaler.isScaled = true
		scaler.setProcessorCount(scaler.maxCount)
	} else if scaler.isScaled && now.Sub(scaler.busyTime) > lowLoadTime {
		scaler.isScaled = false
		scaler.setProcessorCount(1)
	}
}
