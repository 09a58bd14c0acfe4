package virtual

import (
	"sync"
	"unsafe"
)

// These types keep their waiters in the scheduler, because libraries copy them before use and assert their sizes.

// Mutex replaces sync.Mutex.
type Mutex struct {
	waiterCount uint32
	isLocked    bool
}

func (mutex *Mutex) Lock() {
	preemptIfDue()
	for !mutex.TryLock() {
		mutex.waiterCount++
		waitOn(unsafe.Pointer(mutex))
		mutex.waiterCount--
	}
}

func (mutex *Mutex) TryLock() (isAcquired bool) {
	isAcquired, mutex.isLocked = !mutex.isLocked, true
	return isAcquired
}

func (mutex *Mutex) Unlock() {
	if !mutex.isLocked {
		panic("unlock of an unlocked mutex")
	}
	if mutex.isLocked = false; mutex.waiterCount > 0 {
		wakeAll(unsafe.Pointer(mutex))
	}
}

// RWMutex replaces sync.RWMutex. As there, a waiting writer blocks new readers.
type RWMutex struct {
	writer  Mutex
	readers WaitGroup
}

func (mutex *RWMutex) Lock() {
	mutex.writer.Lock()
	mutex.readers.Wait()
}

func (mutex *RWMutex) TryLock() bool { return mutex.readers.count == 0 && mutex.writer.TryLock() }

func (mutex *RWMutex) Unlock() { mutex.writer.Unlock() }

func (mutex *RWMutex) RLock() {
	mutex.writer.Lock()
	mutex.readers.Add(1)
	mutex.writer.Unlock()
}

func (mutex *RWMutex) TryRLock() (isAcquired bool) {
	if isAcquired = !mutex.writer.isLocked; isAcquired {
		mutex.readers.Add(1)
	}
	return isAcquired
}

func (mutex *RWMutex) RUnlock() { mutex.readers.Done() }

// WaitGroup replaces sync.WaitGroup.
type WaitGroup struct{ count, waiterCount int32 }

func (group *WaitGroup) Add(delta int) {
	if group.count += int32(delta); group.count < 0 {
		panic("negative WaitGroup counter")
	}
	if group.count == 0 && group.waiterCount > 0 {
		group.waiterCount = 0
		wakeAll(unsafe.Pointer(group))
	}
}

func (group *WaitGroup) Done() { group.Add(-1) }

func (group *WaitGroup) Go(run func()) {
	group.Add(1)
	Go(func() {
		GetProcess().stallGroupTask(run)
		run()
		group.Done()
	})
}

func (group *WaitGroup) Wait() {
	if group.count > 0 {
		group.waiterCount++
		waitOn(unsafe.Pointer(group))
	}
}

// Cond replaces sync.Cond.
type Cond struct{ L sync.Locker }

// NewCond replaces sync.NewCond.
func NewCond(locker sync.Locker) *Cond { return &Cond{L: locker} }

func (condition *Cond) Wait() {
	condition.L.Unlock()
	waitOn(unsafe.Pointer(condition))
	condition.L.Lock()
}

func (condition *Cond) Signal() {
	for _, waiting := range scheduler.waiters[unsafe.Pointer(condition)] {
		if waiting.task.isBlocked {
			waiting.task.wake()
			return
		}
	}
}

func (condition *Cond) Broadcast() { wakeAll(unsafe.Pointer(condition)) }

// Once replaces sync.Once.
type Once struct {
	mu     Mutex
	isDone bool
}

func (once *Once) Do(run func()) {
	once.mu.Lock()
	defer once.mu.Unlock()
	if !once.isDone {
		once.isDone = true
		run()
	}
}

// OnceFunc replaces sync.OnceFunc.
func OnceFunc(run func()) func() {
	var once Once
	return func() { once.Do(run) }
}

// OnceValue replaces sync.OnceValue.
func OnceValue[Value any](compute func() Value) func() Value {
	var once Once
	var value Value
	return func() Value {
		once.Do(func() { value = compute() })
		return value
	}
}

// OnceValues replaces sync.OnceValues.
func OnceValues[First, Second any](compute func() (First, Second)) func() (First, Second) {
	var once Once
	var first First
	var second Second
	return func() (First, Second) {
		once.Do(func() { first, second = compute() })
		return first, second
	}
}

// Pool replaces sync.Pool, whose content depends on the garbage collector.
type Pool struct {
	New   func() any
	items []any
}

func (pool *Pool) Get() (item any) {
	if last := len(pool.items) - 1; last >= 0 {
		item, pool.items = pool.items[last], pool.items[:last]
	} else if pool.New != nil {
		item = pool.New()
	}
	return item
}

func (pool *Pool) Put(item any) { pool.items = append(pool.items, item) }
