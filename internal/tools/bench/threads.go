package bench

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/sysmon"
)

const (
	// requestsPerProcessor is a rate, per second, that leaves a processor mostly idle.
	requestsPerProcessor = 500
	// monitorTimerSlack is the period of the runtime's monitor thread in a process whose workers block their threads.
	// It is also the longest time for which a collection waits for a worker that has just entered a system call.
	monitorTimerSlack = 50 * time.Millisecond
	// blockingGCPercent makes collections rare there. Each starts a thread per processor, and its pauses count as latency.
	blockingGCPercent = 800
	// spareProcessorCount is for the goroutines of a client process that are not workers.
	spareProcessorCount = 4
)

// threadPolicy adapts the Go scheduler to a process that makes blocking system calls. Its monitor thread polls every
// 20 µs during such a call, to pass the caller's processor on, and that costs more than the call (journal/load-generator.md).
type threadPolicy struct {
	// isBlocking gives each worker a thread and a processor of its own, so that the monitor is not needed.
	isBlocking bool

	mu          sync.Mutex
	workerCount int
}

func newThreadPolicy(assigned assignment) *threadPolicy {
	config, policy := assigned.Config, &threadPolicy{}
	if assigned.Targets[0].MountPath == "" || config.Workload == "bulk" {
		return policy
	}
	if policy.isBlocking = sysmon.SetTimerSlack(monitorTimerSlack) == nil; policy.isBlocking {
		runtime.GOMAXPROCS(2 * spareProcessorCount)
		debug.SetGCPercent(blockingGCPercent)
	} else {
		// Without an idle processor the monitor acts at once, and then sleeps.
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+int(config.Rate/float64(config.ProcessCount)/requestsPerProcessor)))
	}
	return policy
}

// newTimer is called once by each worker.
func (p *threadPolicy) newTimer(ctx context.Context) (arrivalTimer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.workerCount++; p.isBlocking && p.workerCount+spareProcessorCount > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))
	}
	return newPreciseTimer(ctx, p.isBlocking)
}
