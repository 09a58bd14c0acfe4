package chunkstore

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
)

// scrubWindowSize is the bytes that the scrub reads at once.
const scrubWindowSize = 256 << 10

// Scrub verifies the chunks in the next segment after position, at the byte
// rate of limiter, and marks damaged ones. A pass starts at position 0, and has
// ended when nextPosition is 0. The limiter's burst must be at least the chunk size limit.
func (store *Store) Scrub(ctx context.Context, position uint64, limiter *rate.Limiter) (nextPosition uint64, err error) {
	err = store.scanRange(makeKey(prefixLocation, position+1), []byte{prefixLocation + 1}, func(key, _ []byte) bool {
		nextPosition = decodeInteger(key, 0)
		return false
	})
	if err != nil || nextPosition == 0 {
		return 0, err
	}
	window := store.openScrubWindow(segmentID(nextPosition))
	defer window.close()
	return nextPosition, store.visitRecords(segmentID(nextPosition), segmentID(nextPosition+1), func(found entry) error {
		if err := limiter.WaitN(ctx, max(found.reference.Size, chunk.BlockSize)); err != nil {
			return err
		}
		if window.isIntact(found) {
			return nil
		}
		_, err := store.VerifyChunk(found.reference)
		return err
	})
}

// scrubWindow lets consecutive small records share one read of the disk. It only proves records
// intact: a record may have moved or been written since its range was read, so VerifyChunk decides on damage.
type scrubWindow struct {
	segment segmentID
	// file is nil if it could not be opened or read.
	file vfs.File
	// content is what the disk had at offset.
	content []byte
	offset  int64
}

func (store *Store) openScrubWindow(id segmentID) *scrubWindow {
	window := &scrubWindow{segment: id}
	if file, err := store.config.FS.Open(store.getSegmentPath(id)); err == nil {
		enableDirectIO(file)
		window.file, window.content = file, make([]byte, 0, scrubWindowSize)
	}
	return window
}

func (window *scrubWindow) close() {
	if window.file != nil {
		_ = window.file.Close() // It was only read.
		window.file = nil
	}
}

// isIntact reports whether the window proves that the record of found matches its checksums.
func (window *scrubWindow) isIntact(found entry) bool {
	start := found.location.offset + int64(recordHeaderSize)
	end := start + int64(chunk.TableSize(found.reference.Size)+found.reference.Size)
	if window.file == nil || found.location.segment != window.segment || end-start > scrubWindowSize/2 {
		return false
	}
	if start < window.offset || end > window.offset+int64(len(window.content)) {
		window.offset = start - start%directAlignment
		size, err := window.file.ReadAt(window.content[:scrubWindowSize], window.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			window.close() // Each further read of a bad sector could take seconds.
			return false
		}
		window.content = window.content[:size]
	}
	if end > window.offset+int64(len(window.content)) {
		return false
	}
	_, err := found.reference.Verify(found.reference.FullSpan(), window.content[start-window.offset:end-window.offset])
	return err == nil
}
