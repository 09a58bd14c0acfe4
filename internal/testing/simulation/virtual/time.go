package virtual

import (
	"container/heap"
	"time"
)

// maxTimerDuration stands for any longer one, such as math.MaxInt64, which would overflow.
const maxTimerDuration = 365 * 24 * time.Hour

var epoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// event is a callback at a true time. It runs outside any task, so it must not block.
type event struct {
	dueTime time.Duration
	run     func()
	// position is 1 plus the index in the heap, or 0 while the event is not pending.
	position int
}

type timerHeap []*event

func (events timerHeap) Len() int { return len(events) }

func (events timerHeap) Less(left, right int) bool {
	return events[left].dueTime < events[right].dueTime
}

func (events timerHeap) Swap(left, right int) {
	events[left], events[right] = events[right], events[left]
	events[left].position, events[right].position = left+1, right+1
}

func (events *timerHeap) Push(value any) {
	*events = append(*events, value.(*event))
	value.(*event).position = len(*events)
}

func (events *timerHeap) Pop() any {
	last := (*events)[len(*events)-1]
	*events, last.position = (*events)[:len(*events)-1], 0
	return last
}

// Schedule calls run after delay of true time, whatever happens to the calling process. run must not block.
func Schedule(delay time.Duration, run func()) {
	heap.Push(&scheduler.timers, &event{dueTime: scheduler.elapsed + delay, run: run})
}

func (process *Process) readClock() time.Time {
	return epoch.Add(process.clockOffset + time.Duration(float64(scheduler.elapsed)*process.clockRate))
}

// Now replaces time.Now. It reads the clock of the calling process.
func Now() time.Time { return scheduler.current.process.readClock() }

// Since replaces time.Since.
func Since(start time.Time) time.Duration { return Now().Sub(start) }

// Until replaces time.Until.
func Until(end time.Time) time.Duration { return end.Sub(Now()) }

// Sleep replaces time.Sleep.
func Sleep(duration time.Duration) {
	if duration > 0 {
		startTimer(duration, scheduler.current.wake)
		block()
	}
}

// Timer replaces time.Timer. It runs on the clock of the process that last set it.
type Timer struct {
	C       <-chan time.Time
	event   event
	process *Process
}

func startTimer(duration time.Duration, run func()) *Timer {
	timer := &Timer{event: event{run: run}}
	timer.Reset(duration)
	return timer
}

// NewTimer replaces time.NewTimer.
func NewTimer(duration time.Duration) (timer *Timer) {
	ticks := make(chan time.Time, 1)
	timer = startTimer(duration, func() { Select(false, To(ticks).NewSend(timer.process.readClock())) })
	timer.C = ticks
	return timer
}

// After replaces time.After.
func After(duration time.Duration) <-chan time.Time { return NewTimer(duration).C }

// AfterFunc replaces time.AfterFunc.
func AfterFunc(duration time.Duration, run func()) (timer *Timer) {
	timer = startTimer(duration, func() { timer.process.Go(run) })
	return timer
}

// Stop also discards a value that was not received, and then reports true, as time.Timer does since Go 1.23.
func (timer *Timer) Stop() (wasPending bool) {
	if wasPending = timer.event.position != 0; wasPending {
		heap.Remove(&scheduler.timers, timer.event.position-1)
	}
	select {
	case <-timer.C:
		return true
	default:
		return wasPending
	}
}

func (timer *Timer) Reset(duration time.Duration) (wasPending bool) {
	wasPending, timer.process = timer.Stop(), scheduler.current.process
	timer.schedule(duration)
	return wasPending
}

func (timer *Timer) schedule(duration time.Duration) {
	// roundingMargin covers the truncations here and in readClock, so that the timer never fires early.
	const roundingMargin = 3 * time.Nanosecond
	trueDuration := time.Duration(float64(min(max(duration, 0), maxTimerDuration))/timer.process.clockRate) + roundingMargin
	timer.event.dueTime = scheduler.elapsed + trueDuration
	heap.Push(&scheduler.timers, &timer.event)
}

// Ticker replaces time.Ticker.
type Ticker struct {
	C      <-chan time.Time
	timer  *Timer
	period time.Duration
}

// NewTicker replaces time.NewTicker.
func NewTicker(period time.Duration) *Ticker {
	timer := NewTimer(period)
	ticker, sendTick := &Ticker{C: timer.C, timer: timer, period: period}, timer.event.run
	timer.event.run = func() {
		sendTick()
		timer.schedule(ticker.period)
	}
	return ticker
}

// Tick replaces time.Tick.
func Tick(period time.Duration) <-chan time.Time { return NewTicker(period).C }

func (ticker *Ticker) Stop() { ticker.timer.Stop() }

func (ticker *Ticker) Reset(period time.Duration) {
	ticker.period = period
	ticker.timer.Reset(period)
}
