package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/disk"
)

// Each writer appends to its own segment. Several share a queue, so that a
// request need not wait for a sync that is already running.
const (
	smallWriterCount  = 2
	mediumWriterCount = 3
	bulkWriterCount   = 4
	// A group commit takes no further request once it has this many bytes.
	groupCommitSize = 2 << 20
	// maxWriteSize bounds the direct write that a small chunk can find ahead of it
	// in the device's queue. The addend keeps a full chunk's header from needing a write of its own.
	maxWriteSize = 512<<10 + directAlignment
)

type appendRequest struct {
	reference chunk.Reference
	bytes     []byte // The record. The writer fills in the header.
	purpose   Purpose
	result    chan error
}

// Put returns once the record is durable. It fails with chunk.ErrNoSpace if the
// store is full, and with chunk.ErrRefused if the chunk has been deleted.
func (store *Store) Put(record *Record, purpose Purpose) error {
	if err := record.verifyTable(); err != nil {
		return err
	}
	// Loads the blocks that indexing will read, so that no disk read happens under store.mu.
	if _, err := store.GetState(record.reference.ID); err != nil {
		return err
	}
	switch class := chunk.GetSizeClass(record.reference.Size); {
	case class != chunk.Small:
		return store.appendRecord(store.queues[class], record.reference, padRecord(record.bytes), purpose)
	case purpose == PurposeUpload:
		return store.appendRecord(store.queues[class], record.reference, record.bytes, purpose)
	default:
		return store.appendRecord(store.backgroundQueue, record.reference, record.bytes, purpose)
	}
}

func (store *Store) appendRecord(queue chan<- *appendRequest, reference chunk.Reference, bytes []byte, purpose Purpose) error {
	if err := store.reserveSpace(int64(len(bytes)), purpose); err != nil {
		return err
	}
	defer store.releaseSpace(int64(len(bytes)))
	request := &appendRequest{reference: reference, bytes: bytes, purpose: purpose, result: make(chan error, 1)}
	select {
	case queue <- request:
		return <-request.result
	case <-store.ctx.Done():
		return fmt.Errorf("chunk store has stopped: %w", context.Cause(store.ctx))
	}
}

type segmentWriter struct {
	store      *Store
	sealSignal chan struct{}
	isDirect   bool     // Whether every request is padded for direct I/O.
	file       vfs.File // nil between segments.
	end        location
}

// startWriters returns the queue that the new writers share.
func (store *Store) startWriters(count int, isDirect bool) chan *appendRequest {
	queue := make(chan *appendRequest)
	for range count {
		writer := &segmentWriter{store: store, sealSignal: make(chan struct{}, 1), isDirect: isDirect}
		store.workers.Go(func() { writer.run(queue) })
	}
	return queue
}

func (writer *segmentWriter) run(queue <-chan *appendRequest) {
	defer writer.sealSegment()
	for {
		// Creating the segment ahead keeps the directory sync off a request's path.
		// After a failure, commitRequests tries again and reports the error.
		_ = writer.ensureSegment()
		select {
		case request := <-queue:
			writer.commitRequests(collectRequests(request, queue))
			if writer.end.offset >= writer.store.maxSegmentSize {
				writer.sealSegment()
			}
		case <-writer.sealSignal:
			writer.sealSegment()
		case <-writer.store.ctx.Done():
			return
		}
	}
}

func collectRequests(first *appendRequest, queue <-chan *appendRequest) []*appendRequest {
	requests := []*appendRequest{first}
	for size := len(first.bytes); size < groupCommitSize; {
		select {
		case request := <-queue:
			requests = append(requests, request)
			size += len(request.bytes)
		default:
			return requests
		}
	}
	return requests
}

func (writer *segmentWriter) commitRequests(requests []*appendRequest) {
	rejections := make([]error, len(requests))
	err := writer.ensureSegment()
	if err == nil {
		err = writer.appendRequests(requests, rejections)
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = fmt.Errorf("%w: %w", chunk.ErrNoSpace, err)
	}
	for index, request := range requests {
		request.result <- errors.Join(err, rejections[index])
	}
}

func (writer *segmentWriter) appendRequests(requests []*appendRequest, rejections []error) error {
	at := writer.end
	writeErr := writer.writeRecords(requests)
	indexErr := writer.store.updateIndex(func(update *indexUpdate) (err error) {
		update.extendSegment(at.segment, writer.end.offset)
		for index := 0; index < len(requests) && writeErr == nil && err == nil; index++ {
			request := requests[index]
			rejections[index], err = update.addRecord(request.reference, at, request.purpose)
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

func (writer *segmentWriter) writeRecords(requests []*appendRequest) error {
	for _, request := range requests {
		encodeRecordHeader(request.bytes, request.reference, writer.end)
		for piece := range slices.Chunk(request.bytes, maxWriteSize) {
			writtenSize, err := writer.file.WriteAt(piece, writer.end.offset)
			writer.end.offset += int64(writtenSize)
			if err != nil {
				return err
			}
		}
	}
	return writer.file.SyncData()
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

	writer.end = location{segment: id}
	file, err := store.config.FS.Create(store.getSegmentPath(id), vfs.WriteCategoryUnspecified)
	if err == nil {
		writer.file = file
		if writer.isDirect {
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
