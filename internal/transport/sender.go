package transport

import (
	"context"
	"errors"
	"sync"

	"github.com/kivane/kivo/internal/process/wait"
)

var (
	// ErrQueueFull is returned by TrySend when the queue has no space for the item.
	ErrQueueFull = errors.New("send queue is full")
	// ErrSenderClosed is returned once Close was called or Run has returned.
	ErrSenderClosed = errors.New("sender is closed")
)

// itemOverhead is added to the size of each item, so that empty items are bounded too.
const itemOverhead = 32

// SenderLimits are in bytes. An empty queue or batch accepts one item of any size.
type SenderLimits struct {
	// QueueSize bounds the items that wait. As many again may be in flushes.
	QueueSize int
	// BatchSize bounds the items of one flush.
	BatchSize int
}

// Sender turns items from many goroutines into ordered batches for one stream.
// It has no timer: an item on an idle stream is flushed at once, and items that
// arrive during a flush form the next batch.
type Sender[T any] struct {
	limits  SenderLimits
	getSize func(T) int
	wakeup  chan struct{}

	mu         sync.Mutex
	queue      sendQueue[T]
	isClosed   bool
	spaceFreed chan struct{} // Non-nil while a Send waits.
}

type sendQueue[T any] struct {
	items     []T
	sizes     []int
	totalSize int
}

// NewSender returns a sender that queues items until Run is called. getSize estimates the encoded size of an item.
func NewSender[T any](limits SenderLimits, getSize func(T) int) *Sender[T] {
	return &Sender[T]{limits: limits, getSize: getSize, wakeup: make(chan struct{}, 1)}
}

// TrySend queues item without blocking.
func (sender *Sender[T]) TrySend(item T) error {
	_, err := sender.enqueue(item)
	return err
}

// Send queues item, and waits while the queue is full.
func (sender *Sender[T]) Send(ctx context.Context, item T) error {
	for {
		spaceFreed, err := sender.enqueue(item)
		if !errors.Is(err, ErrQueueFull) {
			return err
		}
		select {
		case <-spaceFreed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetQueuedSize returns the bytes of the items that wait for a flush to start.
func (sender *Sender[T]) GetQueuedSize() int {
	sender.mu.Lock()
	defer sender.mu.Unlock()
	return sender.queue.totalSize
}

// Close refuses further items. Run flushes those already queued and returns nil.
func (sender *Sender[T]) Close() {
	sender.mu.Lock()
	defer sender.mu.Unlock()
	sender.isClosed = true
	sender.releaseWaitersLocked()
	sender.wakeFlusher()
}

// Run calls flush for each batch until flush fails, ctx ends or the sender is
// closed. flush must not retain the slice. Run may be called only once.
func (sender *Sender[T]) Run(ctx context.Context, flush func(batch []T) error) error {
	defer sender.Close()
	var taken sendQueue[T]
	for isClosed := false; !isClosed; {
		select {
		case <-sender.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		sender.mu.Lock()
		taken, sender.queue = sender.queue, taken
		isClosed = sender.isClosed
		sender.releaseWaitersLocked()
		sender.mu.Unlock()
		if err := taken.drain(sender.limits.BatchSize, flush); err != nil {
			return err
		}
	}
	return nil
}

// enqueue returns, with ErrQueueFull, a channel that is closed when the queue has been emptied.
func (sender *Sender[T]) enqueue(item T) (<-chan struct{}, error) {
	size := sender.getSize(item) + itemOverhead
	sender.mu.Lock()
	defer sender.mu.Unlock()
	queue := &sender.queue
	switch {
	case sender.isClosed:
		return nil, ErrSenderClosed
	case len(queue.items) == 0:
		sender.wakeFlusher()
	case queue.totalSize+size > sender.limits.QueueSize:
		if sender.spaceFreed == nil {
			sender.spaceFreed = make(chan struct{})
		}
		return sender.spaceFreed, ErrQueueFull
	}
	queue.items, queue.sizes = append(queue.items, item), append(queue.sizes, size)
	queue.totalSize += size
	return nil, nil
}

func (sender *Sender[T]) wakeFlusher() {
	wait.Notify(sender.wakeup)
}

func (sender *Sender[T]) releaseWaitersLocked() {
	if sender.spaceFreed != nil {
		close(sender.spaceFreed)
		sender.spaceFreed = nil
	}
}

// drain flushes all items in batches of at most batchSize bytes, and keeps the slices for reuse.
func (queue *sendQueue[T]) drain(batchSize int, flush func([]T) error) error {
	for start, end := 0, 0; start < len(queue.items); start = end {
		for size := 0; end < len(queue.items) && (end == start || size+queue.sizes[end] <= batchSize); end++ {
			size += queue.sizes[end]
		}
		if err := flush(queue.items[start:end:end]); err != nil {
			return err
		}
	}
	clear(queue.items)
	*queue = sendQueue[T]{items: queue.items[:0], sizes: queue.sizes[:0]}
	return nil
}
