package chunkstore

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
)

// queueLayout describes the writers of one queue. Each appends to its own segment.
type queueLayout struct {
	writerCount int
	// syncCount is how many writers may write at once. The others index their last batch or create a segment meanwhile.
	syncCount int
	// isPadded means that every record is padded to whole blocks, and so is written without a copy.
	isPadded bool
	// fillsAhead makes most syncs overwrite zeros instead of extending the file; see segmentFile.sync.
	fillsAhead bool
	// capacity is the number of requests above which StartPut blocks.
	capacity int
	// minSyncInterval, unless 0, is the least mean time between two batches while few bytes wait.
	minSyncInterval time.Duration
}

var (
	uploadLayouts = [chunk.SizeClassCount]queueLayout{
		// The commit that runs beside an upload waits for three iterations of the Raft loop, so this interval delays no save.
		chunk.Small:  {writerCount: 2, syncCount: 1, fillsAhead: true, capacity: 32 << 10, minSyncInterval: 2 * time.Millisecond},
		chunk.Medium: {writerCount: 3, syncCount: 3, isPadded: true, capacity: 2 << 10},
		chunk.Bulk:   {writerCount: 4, syncCount: 4, isPadded: true, capacity: 512},
	}
	backgroundLayout = queueLayout{writerCount: 1, syncCount: 1, capacity: 1 << 10}
)

// A group commit takes no further request once it has groupCommitSize bytes.
const groupCommitSize = 2 << 20

// An idle queue writes syncBurstCount batches before minSyncInterval applies. So does one with a backlog of maxDelayedSize bytes.
const syncBurstCount, maxDelayedSize = 4, groupCommitSize / 4

type writeQueue struct {
	queueLayout
	syncLimiter *rate.Limiter
	requests    chan *appendRequest
	// turns holds one value for each writer that collects or writes a batch.
	turns       chan struct{}
	backlogSize atomic.Int64 // chunk.GetMemoryWeight of the unfinished requests.
}

type appendRequest struct {
	record  *Record
	bytes   []byte // The record with its padding. The writer fills in the header.
	purpose Purpose
	done    func(error)
	// rejection is why the record is dead although it was written.
	rejection error
}

// startWriters returns the queue that the new writers share.
func (store *Store) startWriters(layout queueLayout) *writeQueue {
	queue := &writeQueue{queueLayout: layout, requests: make(chan *appendRequest, layout.capacity), turns: make(chan struct{}, layout.syncCount)}
	queue.syncLimiter = rate.NewLimiter(rate.Every(layout.minSyncInterval), syncBurstCount)
	for range layout.writerCount {
		writer := &segmentWriter{store: store, queue: queue, sealSignal: make(chan struct{}, 1)}
		store.writers.Go(writer.run)
	}
	return queue
}

// StartPut returns an error, or later calls done, which must not block, with nil once the record is durable.
// It fails with chunk.ErrNoSpace if the store is full, and with chunk.ErrRefused if the chunk has been deleted.
// The caller may free the record at once.
func (store *Store) StartPut(record *Record, purpose Purpose, done func(error)) error {
	request := &appendRequest{record: record, bytes: record.bytes, purpose: purpose, done: done}
	class := chunk.GetSizeClass(record.reference.Size)
	queue := store.queues[class]
	if purpose == purposeCompaction || purpose == PurposeRepair && class == chunk.Small {
		queue = store.backgroundQueue
	}
	if queue.isPadded {
		request.bytes = padRecord(record.bytes)
	}
	if err := store.reserveSpace(int64(len(request.bytes)), purpose); err != nil {
		return err
	}
	record.buffer.Ref()
	queue.backlogSize.Add(int64(chunk.GetMemoryWeight(record.reference.Size)))
	queue.requests <- request
	return nil
}

// Put is StartPut that waits for the result.
func (store *Store) Put(record *Record, purpose Purpose) error {
	result := make(chan error, 1)
	if err := store.StartPut(record, purpose, func(err error) { result <- err }); err != nil {
		return err
	}
	return <-result
}

// GetBacklogSize returns the memory weight, in bytes, of the unfinished writes of class.
func (store *Store) GetBacklogSize(class chunk.SizeClass) int {
	return int(store.queues[class].backlogSize.Load())
}

// collectRequests appends waiting requests to batch, which has one. A busy queue first lets more arrive, because a
// sync, an index update and a frame of acknowledgements cost the same for any number of small chunks.
func (queue *writeQueue) collectRequests(batch []*appendRequest) []*appendRequest {
	if queue.backlogSize.Load() < maxDelayedSize {
		time.Sleep(queue.syncLimiter.Reserve().Delay())
	}
	for size := len(batch[0].bytes); size < groupCommitSize; {
		select {
		case request, isOpen := <-queue.requests:
			if !isOpen {
				return batch
			}
			batch, size = append(batch, request), size+len(request.bytes)
		default:
			return batch
		}
	}
	return batch
}
