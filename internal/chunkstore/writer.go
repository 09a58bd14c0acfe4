package chunkstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/disk"
)

const (
	// maxWriteSize bounds the direct write that a small chunk can find ahead of it
	// in the device's queue. The addend keeps a full chunk's header from needing a write of its own.
	maxWriteSize = 512<<10 + directAlignment
	// Zeros are written in steps of this fraction of a segment, after a batch of at most a quarter of a step.
	fillDivisor = 128
)

var zeros [defaultSegmentSize / fillDivisor]byte

type segmentWriter struct {
	store      *Store
	queue      *writeQueue
	sealSignal chan struct{}
	file       vfs.File // nil between segments.
	end        location
	// filledSize is where the zeros after end stop. They are not counted as used space.
	filledSize int64
	batch      []*appendRequest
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
			if writer.end.offset >= writer.store.maxSegmentSize {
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
	at := writer.end
	writeErr := writer.writeBatch()
	<-writer.queue.turns
	indexErr := writer.store.updateIndex(func(update *indexUpdate) (err error) {
		update.extendSegment(at.segment, writer.end.offset)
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
	at, size := writer.end, getBatchSize(writer.batch)
	pieces := make([][]byte, len(writer.batch))
	for index, request := range writer.batch {
		encodeRecordHeader(request.bytes, request.record.reference, at)
		pieces[index], at.offset = request.bytes, at.offset+int64(len(request.bytes))
	}
	if !writer.queue.isDirect && len(pieces) > 1 && size <= 2*groupCommitSize {
		// Copying small records costs less than a system call for each.
		joined, buffer := chunk.AllocateBuffer(size)
		defer buffer.Free()
		joined = joined[:0]
		for _, piece := range pieces {
			joined = append(joined, piece...)
		}
		pieces = append(pieces[:0], joined)
	}
	for _, piece := range pieces {
		for part := range slices.Chunk(piece, maxWriteSize) {
			writtenSize, err := writer.file.WriteAt(part, writer.end.offset)
			writer.end.offset += int64(writtenSize)
			if err != nil {
				return err
			}
		}
	}
	if err := writer.fillAhead(int64(size)); err != nil {
		return err
	}
	return writer.file.SyncData()
}

// fillAhead extends the file with zeros once the records have reached its end. A sync that changes neither the
// size nor the extents of a file needs no commit of the file system's journal, which takes several times as long.
// Large batches amortize that commit, and are not worth writing twice.
func (writer *segmentWriter) fillAhead(batchSize int64) error {
	step := writer.store.maxSegmentSize / fillDivisor
	size := min(step, writer.store.maxSegmentSize-writer.end.offset)
	if !writer.queue.fillsAhead || writer.end.offset <= writer.filledSize || batchSize > step/4 || size <= 0 {
		return nil
	}
	writer.filledSize = writer.end.offset + size
	_, err := writer.file.WriteAt(zeros[:size], writer.end.offset)
	return err
}

func (writer *segmentWriter) ensureSegment() error {
	if writer.file != nil {
		return nil
	}
	store := writer.store
	store.mu.Lock()
	store.mu.lastSegment++
	id := store.mu.lastSegment
	store.mu.segments[id] = &segment{sealSignal: writer.sealSignal}
	store.mu.Unlock()

	writer.end, writer.filledSize = location{segment: id}, 0
	file, err := store.config.FS.Create(store.getSegmentPath(id), vfs.WriteCategoryUnspecified)
	if err == nil {
		writer.file = file
		if writer.queue.isDirect {
			enableDirectIO(file)
		}
		err = disk.SyncDirectory(store.config.FS, store.getSegmentsPath())
	}
	if err != nil {
		writer.sealSegment()
	}
	return err
}

func (writer *segmentWriter) sealSegment() {
	if writer.file != nil {
		_ = writer.file.Close() // Everything that was acknowledged is synced.
		writer.file = nil
	}
	writer.store.mu.Lock()
	defer writer.store.mu.Unlock()
	if segment := writer.store.mu.segments[writer.end.segment]; segment != nil {
		segment.sealSignal = nil
	}
}
