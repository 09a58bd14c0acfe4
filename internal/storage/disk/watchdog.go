package disk

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
)

// The watchdog counts ticks and not elapsed time, so that a pause of the process is no hang.
const (
	watchdogTick = 250 * time.Millisecond
	// HangTimeout is how long an access must be stuck for the disk to count as hung, unless the disk has lately been almost that slow.
	HangTimeout   = 2 * time.Second
	hangTickCount = int64(HangTimeout / watchdogTick)
	// An access that spans slowTickCount ticks has waited for the device, unlike a hit in the page cache.
	slowTickCount = 2
	// For latencyMemory ticks after a call has returned, the timeout is twice its duration, up to maxHangTickCount.
	latencyMemory    = int64(time.Minute / watchdogTick)
	maxHangTickCount = 5 * hangTickCount
)

// ErrHung means that an access to the disk does not return.
var ErrHung = errors.New("the disk is hung")

// Access is a set of kinds of file operations.
type Access uint8

// The kinds of access. A sync is a write.
const (
	Reads Access = 1 << iota
	Writes
)

// Watchdog tells a hung disk from a slow one. A kind of access is hung once one call is older than
// the timeout and no slow call of any kind has returned for as long.
// An overloaded disk has old calls too, but keeps finishing them. A hung one finishes only what the page cache serves.
type Watchdog struct {
	mu sync.Mutex
	// tick is the current one, and progressTick the last one in which a slow call returned.
	tick, progressTick int64
	// timeoutTickCount is the current timeout, and timeoutTick when a call last raised or confirmed it.
	timeoutTickCount, timeoutTick int64
	// callCounts counts the running calls by their kind and first tick.
	callCounts map[watchedCall]int
	hung       Access
	// hangTick is when hung last stopped being empty.
	hangTick int64
	// nextHang is closed and replaced when a kind of access becomes hung.
	nextHang chan struct{}
}

type watchedCall struct {
	access Access
	tick   int64
}

// NewWatchdog returns a watchdog that reports no hang until it runs.
func NewWatchdog() *Watchdog {
	return &Watchdog{timeoutTickCount: hangTickCount, callCounts: map[watchedCall]int{}, nextHang: make(chan struct{})}
}

// Run watches the calls until ctx ends.
func (watchdog *Watchdog) Run(ctx context.Context) {
	for wait.Sleep(ctx, watchdogTick) == nil {
		watchdog.advanceTick()
	}
}

func (watchdog *Watchdog) advanceTick() {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	watchdog.tick++
	if watchdog.tick-watchdog.timeoutTick > latencyMemory {
		watchdog.timeoutTickCount = hangTickCount
	}
	var overdue Access
	for call := range watchdog.callCounts {
		if watchdog.tick-call.tick > watchdog.timeoutTickCount {
			overdue |= call.access
		}
	}
	if watchdog.tick-watchdog.progressTick <= watchdog.timeoutTickCount {
		overdue = 0
	}
	if watchdog.hung == 0 {
		watchdog.hangTick = watchdog.tick
	}
	if overdue&^watchdog.hung != 0 {
		close(watchdog.nextHang)
		watchdog.nextHang = make(chan struct{})
	}
	watchdog.hung = overdue
}

// GetHang returns the kinds of access that are hung, and a channel that is closed when another kind is.
func (watchdog *Watchdog) GetHang() (hung Access, nextHang <-chan struct{}) {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	return watchdog.hung, watchdog.nextHang
}

// HasFailed reports whether the disk has been hung for FailureTimeout.
func (watchdog *Watchdog) HasFailed() bool {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	return watchdog.hung != 0 && watchdog.tick-watchdog.hangTick >= int64(FailureTimeout/watchdogTick)
}

func (watchdog *Watchdog) beginCall(access Access) watchedCall {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	call := watchedCall{access, watchdog.tick}
	watchdog.callCounts[call]++
	return call
}

func (watchdog *Watchdog) endCall(call watchedCall) {
	watchdog.mu.Lock()
	defer watchdog.mu.Unlock()
	if watchdog.callCounts[call]--; watchdog.callCounts[call] == 0 {
		delete(watchdog.callCounts, call)
	}
	tickCount := watchdog.tick - call.tick
	if tickCount >= slowTickCount {
		watchdog.progressTick = watchdog.tick
	}
	if timeout := min(2*tickCount, maxHangTickCount); timeout >= watchdog.timeoutTickCount {
		watchdog.timeoutTickCount, watchdog.timeoutTick = timeout, watchdog.tick
	}
}
