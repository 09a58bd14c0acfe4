package maintenance

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// orphanAge lets a client open an inode, with no request, on recent evidence that it was linked.
	orphanAge = volume.SessionTerm
	// garbageAge lets most reads that began before an overwrite finish with the old chunks.
	garbageAge = 2 * time.Second
	// tombstoneAge exceeds the time between a chunk's creation and its commit.
	tombstoneAge = 10 * time.Minute

	// rescanInterval is the time after which a worker returns to the items that it could not finish.
	rescanInterval = 2 * time.Second
	// batchTimeout bounds the work on one batch of items. It covers the rest of a running collection round and
	// the next one, which each wait up to 2 minutes for a client whose sessions keep expiring.
	batchTimeout = 5 * time.Minute
)

// task is one kind of work on one queue.
type task struct {
	name      string
	queue     metapb.Queue
	minAge    time.Duration
	batchSize int
	// narrow optionally restricts the range of log indexes.
	narrow func(usage *metapb.Usage, start, end uint64) (uint64, uint64)
	// process may leave items in the queue. It gets them again in the next pass, also after an error.
	process func(ctx context.Context, shard volume.ShardID, items []*metapb.QueueItem) error
	// hasOwnTimeouts exempts process from batchTimeout, because its work grows with the size of a file.
	hasOwnTimeouts bool
	// maxPendingItemCount, unless 0, lets further batches start while those in process have fewer items.
	// It is for a process that mostly waits, whose duration would otherwise limit the rate.
	maxPendingItemCount int
}

// listTasks returns the tasks of one shard.
func (s *service) listTasks() []task {
	orphans := &orphanCollector{service: s, commandSlots: newCommandSlots()}
	return []task{
		{name: "recover_intents", queue: metapb.Queue_QUEUE_INTENTS, minAge: volume.RecoveryAge, batchSize: 512, process: s.recoverIntents},
		{name: "recover_uploads", queue: metapb.Queue_QUEUE_UPLOADS, minAge: volume.RecoveryAge, batchSize: 512, process: s.recoverUploads},
		{name: "forget_outcomes", queue: metapb.Queue_QUEUE_OUTCOMES, minAge: volume.RecoveryAge, batchSize: 512, process: s.forgetOutcomes},
		{
			name: "collect_orphans", queue: metapb.Queue_QUEUE_ORPHANS, minAge: orphanAge, batchSize: 65536, process: orphans.collectOrphans,
			maxPendingItemCount: maxPendingOrphanCount,
		},
		{name: "reclaim_ranges", queue: metapb.Queue_QUEUE_ERASED_RANGES, batchSize: 16, process: s.completeItems},
		{name: "merge_extents", queue: metapb.Queue_QUEUE_MERGES, batchSize: 32, process: s.mergeExtents},
		{name: rewriteTaskName, queue: metapb.Queue_QUEUE_REWRITES, minAge: rewriteAge, batchSize: 256, process: s.rewriteFiles, hasOwnTimeouts: true},
		{name: "survey_files", queue: metapb.Queue_QUEUE_SURVEYS, batchSize: 1, process: s.surveyFiles},
		{
			name: "delete_chunks", queue: metapb.Queue_QUEUE_GARBAGE, minAge: garbageAge, batchSize: maxDeleteCount, process: s.deleteChunks,
			narrow: func(usage *metapb.Usage, start, end uint64) (uint64, uint64) {
				return max(start, usage.DeletedGarbageIndex), end
			},
		},
		{
			name: "expire_tombstones", queue: metapb.Queue_QUEUE_GARBAGE, minAge: tombstoneAge, batchSize: maxDeleteCount, process: s.completeItems,
			narrow: func(usage *metapb.Usage, start, end uint64) (uint64, uint64) {
				return start, min(end, usage.DeletedGarbageIndex)
			},
		},
	}
}

// worker runs one task for one shard, in passes over the queue. Its cursor keeps
// scans off the tombstones of completed items and lets it get past items that must stay.
type worker struct {
	*service
	task  task
	shard volume.ShardID

	// isRunning passes the remaining fields between poll and run.
	isRunning atomic.Bool
	// The pass continues with [cursor, end).
	cursor, end uint64
	// The next pass starts at lowWatermark, below which the queue is empty.
	lowWatermark        uint64
	isLowWatermarkFixed bool
	passStart           time.Time

	pending   pendingBatches
	isFailing atomic.Bool
}

// prepare sets the range of the next run, and reports whether it can hold items.
func (w *worker) prepare(now time.Time, usage *metapb.Usage, history *indexHistory) bool {
	if usage.QueueLengths[w.task.queue] == 0 {
		w.lowWatermark, w.cursor, w.isLowWatermarkFixed = usage.Index+1, usage.Index+1, false
		return false
	}
	if !w.pending.isNextBatchDue(now) {
		return false
	}
	// A pass runs to its end, so that items which keep failing do not block later ones.
	if w.cursor >= w.end && now.Sub(w.passStart) >= rescanInterval {
		w.cursor, w.isLowWatermarkFixed, w.passStart = w.lowWatermark, false, now
	}
	w.end = history.getEndIndex(now.Add(-w.task.minAge))
	if w.task.narrow != nil {
		w.cursor, w.end = w.task.narrow(usage, w.cursor, w.end)
	}
	return w.cursor < w.end
}

// run adds the goroutines of concurrent batches to running.
func (w *worker) run(ctx context.Context, running *sync.WaitGroup) {
	isConcurrent := w.task.maxPendingItemCount > 0
	for w.cursor < w.end && w.Shards.IsLeader(w.shard) && ctx.Err() == nil {
		if isConcurrent && w.pending.countItems() >= w.task.maxPendingItemCount {
			return
		}
		start := w.cursor
		items, err := w.listBatch()
		if err == nil && isConcurrent && len(items) > 0 {
			batch := w.pending.addBatch(start, w.cursor, len(items))
			running.Add(1)
			// An argument, unlike a captured variable, is freed after its last use.
			go func(items []*metapb.QueueItem) {
				defer running.Done()
				defer w.pending.removeBatch(batch)
				w.recordOutcome(ctx, w.processBatch(ctx, items))
			}(items)
			continue
		}
		if err == nil && len(items) > 0 {
			err = w.processBatch(ctx, items)
		}
		if w.recordOutcome(ctx, err); err != nil {
			w.passStart = time.Time{}
			return
		}
	}
}

func (w *worker) recordOutcome(ctx context.Context, err error) {
	if wasFailing := w.isFailing.Swap(err != nil); err != nil && ctx.Err() == nil {
		w.metrics.failures.WithLabelValues(w.task.name).Inc()
		if !wasFailing {
			w.Logger.Warn("Maintenance task failed and will be retried", "task", w.task.name, "shard", w.shard, "error", err)
		}
	}
}

// listBatch returns the next items, and moves the cursor past them. It returns none for the range of a pending batch.
func (w *worker) listBatch() (items []*metapb.QueueItem, _ error) {
	end, isPending := w.pending.findRangeEnd(w.cursor, w.end)
	if isPending {
		// That batch may leave items in the queue.
		if !w.isLowWatermarkFixed {
			w.lowWatermark, w.isLowWatermarkFixed = w.cursor, true
		}
		w.cursor = end
		return nil, nil
	}
	view := w.Shards.View
	if namespace.IsQueueResident(w.task.queue) {
		view = w.Shards.ViewInMemory
	}
	err := view(w.shard, func(store kv.Reader) {
		items = namespace.ListQueue(store, w.task.queue, w.cursor, end, w.task.batchSize)
	})
	if err != nil {
		return nil, err
	}
	first, next := end, end
	if len(items) > 0 {
		first = items[0].Index
	}
	if len(items) >= w.task.batchSize {
		next = items[len(items)-1].Index + 1
	}
	w.cursor = next
	if !w.isLowWatermarkFixed {
		w.lowWatermark, w.isLowWatermarkFixed = first, len(items) > 0
	}
	return items, nil
}

func (w *worker) processBatch(ctx context.Context, items []*metapb.QueueItem) error {
	if !w.task.hasOwnTimeouts {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, batchTimeout)
		defer cancel()
	}
	itemCount := len(items) // No later use of items keeps them in memory while process waits.
	if err := w.task.process(ctx, w.shard, items); err != nil {
		return err
	}
	w.metrics.items.WithLabelValues(w.task.name).Add(float64(itemCount))
	return nil
}
