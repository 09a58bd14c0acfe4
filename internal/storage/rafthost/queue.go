package rafthost

import (
	"sync"

	"github.com/kivane/kivo/internal/process/wait"
)

// queue passes items from any goroutine to one consumer, in batches. Pushing
// never blocks, so each producer bounds what it has outstanding.
type queue[Item any] struct {
	// ready receives a value after a push.
	ready chan struct{}

	mu    sync.Mutex
	items []Item
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{ready: make(chan struct{}, 1)} }

func (queue *queue[Item]) push(items ...Item) {
	queue.mu.Lock()
	queue.items = append(queue.items, items...)
	queue.mu.Unlock()
	queue.wake()
}

// wake makes the consumer run, even if the queue is empty.
func (queue *queue[Item]) wake() {
	wait.Notify(queue.ready)
}

// clearSignal discards a pending value of ready. The consumer must take the items afterwards.
func (queue *queue[Item]) clearSignal() {
	select {
	case <-queue.ready:
	default:
	}
}

// takeAll returns the queued items, and reuses previous, the result of the last call.
func (queue *queue[Item]) takeAll(previous []Item) []Item {
	clear(previous)
	queue.mu.Lock()
	defer queue.mu.Unlock()
	items := queue.items
	queue.items = previous[:0]
	return items
}
