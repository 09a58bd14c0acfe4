package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
)

const (
	// maxBatchSize is the size of the changed rows at which a checkpoint is made, in bytes.
	maxBatchSize = 32 << 20
	// rowOverhead is charged against maxBatchSize for each row, in bytes.
	rowOverhead        = 96
	checkpointInterval = 10 * time.Second
)

// treeWriter applies changed rows to a tree in batches, each of which yields a checkpoint. It is safe for concurrent use.
type treeWriter struct {
	data, pages    *repository.PackWriter
	saveCheckpoint func(context.Context, *backuppb.BlobReference) error
	// interval is the time after which a batch ends.
	interval time.Duration

	// applying has an element while a batch is applied. Its holder uses tree and err.
	applying chan struct{}
	tree     tree
	err      error

	mu        sync.Mutex
	batch     []*backuppb.Row
	batchSize int
	startTime time.Time
	// isBatchDue is written with mu held.
	isBatchDue atomic.Bool
}

// addRecords changes rows. The blobs of their pieces must have been given to writer.data. A nil Record deletes its key.
func (writer *treeWriter) addRecords(ctx context.Context, records ...keyedRecord) (err error) {
	rows, size := make([]*backuppb.Row, len(records)), 0
	for index, record := range records {
		if rows[index] = (&backuppb.Row{Key: record.key}); record.Record != nil {
			if rows[index].Value, err = record.MarshalVT(); err != nil {
				return err
			}
		}
		size += len(record.key) + len(rows[index].Value) + rowOverhead
	}
	writer.mu.Lock()
	writer.batch, writer.batchSize = append(writer.batch, rows...), writer.batchSize+size
	writer.isBatchDue.Store(writer.batchSize >= maxBatchSize || time.Since(writer.startTime) >= writer.interval)
	writer.mu.Unlock()
	if !writer.isBatchDue.Load() {
		return nil
	}
	// Other callers fill the next batch meanwhile, and wait here once that is due too.
	writer.applying <- struct{}{}
	defer func() { <-writer.applying }()
	if writer.isBatchDue.Load() && writer.err == nil {
		if writer.err = writer.applyBatch(ctx); writer.err == nil {
			writer.err = writer.saveCheckpoint(ctx, writer.tree.root)
		}
	}
	return writer.err
}

// applyBatch makes writer.tree a durable tree with all rows that have been added.
func (writer *treeWriter) applyBatch(ctx context.Context) (err error) {
	writer.mu.Lock()
	batch := writer.batch
	writer.batch, writer.batchSize, writer.startTime = nil, 0, time.Now()
	writer.isBatchDue.Store(false)
	writer.mu.Unlock()
	if writer.tree.root, err = writer.tree.rows.Update(ctx, writer.pages, writer.tree.root, batch); err != nil {
		return err
	}
	if err := writer.pages.Flush(ctx); err != nil {
		return err
	}
	return writer.data.Flush(ctx)
}
