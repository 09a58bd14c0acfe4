package chunkstore

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/disk"
)

// Zeros are written in steps of this fraction of a segment. A batch of more
// than a quarter of a step amortizes its journal commit, and is not worth writing twice.
const fillDivisor = 128

type segmentWriter struct {
	store      *Store
	queue      *writeQueue
	sealSignal chan struct{}
	segment    segmentID
	file       segmentFile // Its file is nil between segments.
	batch      []*appendRequest
}

func (writer *segmentWriter) getEnd() location { return location{writer.segment, writer.file.getEnd()} }

func (writer *segmentWriter) isFull() bool {
	return writer.file.getEnd() >= writer.store.maxSegmentSize
}

func (writer *segmentWriter) run() {
	defer writer.sealSegment()
	for {
		// Creating the segment ahead keeps the directory sync off a request's path.
		// After a failure, commitBatch tries again and reports the error.
		_ = writer.ensureSegment()
		select {
		case writer.queue.turns <- struct{}{}:
		case <-writer.sealSignal:
			writer.sealSegment()
			continue
		}
		select {
		case request, isOpen := <-writer.queue.requests:
			if !isOpen {
				<-writer.queue.turns
				return
			}
			writer.batch = writer.queue.collectRequests(append(writer.batch[:0], request))
			writer.finishBatch(writer.commitBatch())
			if writer.isFull() {
				writer.sealSegment()
			}
		case <-writer.sealSignal:
			<-writer.queue.turns
			writer.sealSegment()
		}
	}
}

// commitBatch ends the writer's turn as soon as the batch is synced.
func (writer *segmentWriter) commitBatch() error {
	if err := errors.Join(writer.store.checkRunning(), writer.ensureSegment()); err != nil {
		<-writer.queue.turns
		return err
	}
	at := writer.getEnd()
	writeErr := writer.writeBatch()
	<-writer.queue.turns
	indexedSize := writer.file.getEnd()
	if writeErr != nil || writer.isFull() {
		indexedSize = writer.file.size // Leaves recovery nothing to replay.
	}
	indexErr := writer.store.updateIndex(func(update *indexUpdate) (err error) {
		update.extendSegment(at.segment, indexedSize)
		for index := 0; index < len(writer.batch) && writeErr == nil && err == nil; index++ {
			request := writer.batch[index]
			request.rejection, err = update.addRecord(request.record.reference, at, request.purpose)
			at.offset += int64(len(request.bytes))
		}
		return err
	})
	if writeErr != nil {
		// After a failed sync the state of the file's pages is unknown, so nothing more may depend on it.
		writer.store.config.Logger.Error("chunk write failed", "segment", at.segment, "error", writeErr)
		writer.sealSegment()
		// Its pages may stay readable without being on disk, so recovery must not replay them.
		indexErr = errors.Join(indexErr, writer.store.Sync())
	}
	return errors.Join(writeErr, indexErr)
}

func (writer *segmentWriter) finishBatch(err error) {
	if errors.Is(err, syscall.ENOSPC) {
		err = fmt.Errorf("%w: %w", chunk.ErrNoSpace, err)
	}
	writer.store.releaseSpace(int64(getBatchSize(writer.batch)))
	for _, request := range writer.batch {
		writer.queue.backlogSize.Add(-int64(chunk.GetMemoryWeight(request.record.reference.Size)))
		request.record.Free()
		request.done(errors.Join(err, request.rejection))
	}
	clear(writer.batch)
}

func getBatchSize(batch []*appendRequest) (size int) {
	for _, request := range batch {
		size += len(request.bytes)
	}
	return size
}

func (writer *segmentWriter) writeBatch() error {
	appendRecord := writer.file.appendCopy
	if writer.queue.isPadded {
		appendRecord = writer.file.appendAligned
	}
	for _, request := range writer.batch {
		encodeRecordHeader(request.bytes, request.record.reference, writer.getEnd())
		if err := appendRecord(request.bytes); err != nil {
			return err
		}
	}
	fillSize := int(writer.store.maxSegmentSize / fillDivisor)
	if !writer.queue.fillsAhead || getBatchSize(writer.batch) > fillSize/4 || writer.isFull() {
		fillSize = 0
	}
	return writer.file.sync(fillSize)
}

func (writer *segmentWriter) ensureSegment() error {
	if writer.file.file != nil {
		return nil
	}
	store := writer.store
	store.mu.Lock()
	store.mu.lastSegment++
	id := store.mu.lastSegment
	store.mu.segments[id] = &segment{sealSignal: writer.sealSignal}
	store.mu.Unlock()

	file, err := store.config.FS.Create(store.getSegmentPath(id), vfs.WriteCategoryUnspecified)
	writer.segment, writer.file = id, segmentFile{staged: writer.file.staged[:0]}
	if err == nil {
		writer.file.file = file
		enableDirectIO(file)
		err = disk.SyncDirectory(store.config.FS, store.getSegmentsPath())
	}
	if err != nil {
		writer.sealSegment()
	}
	return err
}

func (writer *segmentWriter) sealSegment() {
	if writer.file.file != nil {
		_ = writer.file.file.Close() // Everything that was acknowledged is synced.
		writer.file.file = nil
	}
	writer.store.mu.Lock()
	defer writer.store.mu.Unlock()
	if segment := writer.store.mu.segments[writer.segment]; segment != nil {
		segment.sealSignal = nil
	}
}
