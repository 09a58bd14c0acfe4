package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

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

// maxInlineSize bounds the items that Release flushes on its caller's goroutine, in bytes.
const maxInlineSize = 128 << 10

// minSingleFlushInterval is the least time since the previous ReleaseSingle at which the next one flushes.
const minSingleFlushInterval = 100 * time.Microsecond

// flushBurstCount is the number of flushes that an idle Sender makes before MinInterval applies.
const flushBurstCount = 4

// SenderLimits are in bytes. An empty queue or batch accepts one item of any size.
type SenderLimits struct {
	// QueueSize bounds the items that wait. As many again may be in flushes.
	QueueSize int
	// BatchSize bounds the items of one flush.
	BatchSize int
	// MinInterval, unless 0, is the least mean time between the flushes of Run, so that frequent items share them.
	MinInterval time.Duration
}

// Sender turns items from many goroutines into ordered batches for one stream.
// An item on an idle stream is flushed at once, and items that arrive during a flush form the next batch.
//
// A caller that holds no lock can enclose its items in Hold and Release. It then writes
// them itself, and wakes no goroutine. journal/log-path.md has the measurements.
type Sender[T any] struct {
	limits  SenderLimits
	getSize func(T) int
	wakeup  chan struct{}

	// flushMu is held during a flush, and guards the fields up to mu. It is taken before mu.
	flushMu sync.Mutex
	// flush is that of Run. It is nil before and after Run, and once it has failed with flushError.
	flush      func(batch []T) error
	flushError error
	taken      sendQueue[T]
	// writer is nil unless AllowInline has found one.
	writer inlineWriter

	mu        sync.Mutex
	queue     sendQueue[T]
	holdCount int
	// lastSingleTime is that of the last ReleaseSingle.
	lastSingleTime time.Time
	isClosed       bool
	spaceFreed     chan struct{} // Non-nil while a Send waits.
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

// AllowInline lets Release flush. streamCtx is the context of the stream on which each flush of Run
// sends one message, without blocking otherwise. It has no effect unless that stream is Dedicated.
func (sender *Sender[T]) AllowInline(streamCtx context.Context) {
	sender.flushMu.Lock()
	defer sender.flushMu.Unlock()
	sender.writer = getInlineWriter(streamCtx)
}

// Hold lets the items of all callers wait for the next Release, which must follow promptly.
func (sender *Sender[T]) Hold() {
	sender.mu.Lock()
	defer sender.mu.Unlock()
	sender.holdCount++
}

// Release ends one Hold and flushes the queue, even if other holds remain. It never
// blocks: if the stream is busy or the items are large, it leaves them to Run.
func (sender *Sender[T]) Release() { sender.release(false) }

// ReleaseSingle is Release for a caller that has no batch, only one item. While such
// calls are frequent it leaves the items to Run, so that they do not cost a flush each.
func (sender *Sender[T]) ReleaseSingle() { sender.release(true) }

func (sender *Sender[T]) release(isSingle bool) {
	sender.mu.Lock()
	sender.holdCount--
	isEmpty, isFrequent := len(sender.queue.items) == 0, false
	if isSingle {
		now := time.Now()
		isFrequent, sender.lastSingleTime = now.Sub(sender.lastSingleTime) < minSingleFlushInterval, now
	}
	sender.mu.Unlock()
	if !isEmpty && (isFrequent || !sender.tryFlushInline()) {
		sender.wakeFlusher()
	}
}

// TrySendNow is TrySend between Hold and ReleaseSingle.
func (sender *Sender[T]) TrySendNow(item T) error {
	sender.Hold()
	defer sender.ReleaseSingle()
	return sender.TrySend(item)
}

func (sender *Sender[T]) tryFlushInline() (isFlushed bool) {
	if !sender.flushMu.TryLock() {
		return false
	}
	defer sender.flushMu.Unlock()
	if sender.flush == nil || sender.writer == nil || !sender.writer.beginInlineWrite() {
		return false
	}
	defer sender.writer.endInlineWrite()
	sender.mu.Lock()
	isSmall := sender.queue.totalSize <= min(maxInlineSize, sender.limits.BatchSize)
	if isSmall {
		sender.takeQueueLocked()
	}
	sender.mu.Unlock()
	return isSmall && sender.flushTakenLocked() == nil
}

// takeQueueLocked needs both mutexes.
func (sender *Sender[T]) takeQueueLocked() {
	sender.taken, sender.queue = sender.queue, sender.taken
	sender.releaseWaitersLocked()
}

// flushTakenLocked needs flushMu.
func (sender *Sender[T]) flushTakenLocked() error {
	if sender.flushError = sender.taken.drain(sender.limits.BatchSize, sender.flush); sender.flushError != nil {
		sender.flush = nil
	}
	return sender.flushError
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
// closed. flush must not retain the slice. Its calls, including those of Release, are
// serialized, and none outlasts Run. Run may be called only once.
func (sender *Sender[T]) Run(ctx context.Context, flush func(batch []T) error) error {
	defer sender.Close()
	sender.setFlush(flush)
	defer sender.setFlush(nil)
	limiter := rate.NewLimiter(rate.Every(sender.limits.MinInterval), flushBurstCount-1)
	for isClosed := false; !isClosed; {
		select {
		case <-sender.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		var err error
		if isClosed, err = sender.flushQueue(); err != nil {
			return err
		}
		if sender.limits.MinInterval > 0 && !isClosed {
			// The token is for the next flush, so an item that arrives meanwhile wakes no goroutine.
			time.Sleep(limiter.Reserve().Delay())
		}
	}
	return nil
}

func (sender *Sender[T]) setFlush(flush func(batch []T) error) {
	sender.flushMu.Lock()
	defer sender.flushMu.Unlock()
	sender.flush = flush
}

// flushQueue reports whether the sender was closed before the flush.
func (sender *Sender[T]) flushQueue() (isClosed bool, _ error) {
	sender.flushMu.Lock()
	defer sender.flushMu.Unlock()
	if sender.flushError != nil {
		return false, sender.flushError
	}
	sender.mu.Lock()
	sender.takeQueueLocked()
	isClosed = sender.isClosed
	sender.mu.Unlock()
	return isClosed, sender.flushTakenLocked()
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
		if sender.holdCount == 0 {
			sender.wakeFlusher()
		}
	case queue.totalSize+size > sender.limits.QueueSize:
		sender.wakeFlusher() // The caller of Send may be the one that holds.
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
