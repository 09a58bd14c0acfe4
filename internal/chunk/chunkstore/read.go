package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/disk"
)

// scanBatchCount is the number of keys that a background scan reads with one iterator.
const scanBatchCount = 1024

// Read returns the chunk's table followed by the bytes of span, both verified.
// The caller frees the buffer. A copy that fails verification is marked damaged.
func (store *Store) Read(reference chunk.Reference, span chunk.Span) (mem.Buffer, error) {
	return store.readSpan(reference, span, sourceCache)
}

// readSource says whether a read may use the page cache.
type readSource uint8

const (
	sourceCache readSource = iota
	sourceDisk
)

func (store *Store) readSpan(reference chunk.Reference, span chunk.Span, source readSource) (mem.Buffer, error) {
	content, buffer := chunk.AllocateBuffer(chunk.TableSize(reference.Size) + span.Size())
	if err := store.readContent(reference, span, content, source); err != nil {
		buffer.Free()
		return nil, err
	}
	return buffer, nil
}

func (store *Store) readContent(reference chunk.Reference, span chunk.Span, content []byte, source readSource) error {
	for {
		found, err := store.getCachedEntry(reference.ID)
		if err != nil {
			return err
		}
		if !found.hasRecord() || found.reference != reference {
			return fmt.Errorf("%w: %v", chunk.ErrNotFound, reference.ID)
		}
		readErr := store.readRecord(found, span, content, source)
		if !isDamage(readErr) {
			return readErr
		}
		hasMoved := false
		err = store.updateEntries([]chunk.ID{reference.ID}, func(_ int, current entry) entry {
			if hasMoved = current.location != found.location; !hasMoved {
				current.state = StateDamaged
			}
			return current
		})
		if err != nil {
			return err
		}
		if !hasMoved {
			if found.state != StateDamaged {
				store.reportDamage(found, readErr)
			}
			return fmt.Errorf("%w: stored copy of %v is damaged", chunk.ErrCorrupt, reference.ID)
		}
	}
}

func isDamage(err error) bool {
	return errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || disk.IsFileDamaged(err)
}

func (store *Store) readRecord(found entry, span chunk.Span, content []byte, source readSource) error {
	if source == sourceCache {
		file, err := store.acquireSegment(found.location.segment)
		if err != nil {
			return err
		}
		defer file.release()
		return readVerifiedSpan(file.File, found, span, content)
	}
	file, err := store.config.FS.Open(store.getSegmentPath(found.location.segment))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	enableDirectIO(file)
	return readVerifiedSpan(directReader{file}, found, span, content)
}

func readVerifiedSpan(reader io.ReaderAt, found entry, span chunk.Span, content []byte) (err error) {
	tableOffset, tableSize := found.location.offset+int64(recordHeaderSize), chunk.TableSize(found.reference.Size)
	if span.Start == 0 {
		_, err = reader.ReadAt(content, tableOffset)
	} else if _, err = reader.ReadAt(content[:tableSize], tableOffset); err == nil {
		_, err = reader.ReadAt(content[tableSize:], tableOffset+int64(tableSize+span.Start))
	}
	if err == nil {
		_, err = found.reference.Verify(span, content)
	}
	return err
}

// WatchDamage returns a channel that is closed when the next chunk is marked damaged.
func (store *Store) WatchDamage() <-chan struct{} {
	store.mu.Lock()
	defer store.mu.Unlock()
	return store.mu.damageSignal
}

func (store *Store) reportDamage(damaged entry, cause error) {
	store.config.Logger.Error("chunk is damaged", "chunk", damaged.reference.ID, "segment", damaged.location.segment, "error", cause)
	store.mu.Lock()
	defer store.mu.Unlock()
	close(store.mu.damageSignal)
	store.mu.damageSignal = make(chan struct{})
}

// VisitDamaged calls visit with the damaged chunks of each segment that has any, oldest first, until it returns an error.
func (store *Store) VisitDamaged(visit func([]chunk.Reference) error) error {
	for _, id := range store.listDamagedSegments() {
		var references []chunk.Reference
		err := store.visitRecords(id, id+1, func(found entry) error {
			if found.state == StateDamaged {
				references = append(references, found.reference)
			}
			return nil
		})
		if err == nil {
			err = visit(references)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (store *Store) listDamagedSegments() (ids []segmentID) {
	store.mu.Lock()
	defer store.mu.Unlock()
	for id, segment := range store.mu.segments {
		if segment.damagedCount > 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// visitRecords calls visit for each live record of the segments in [first, end), in file order.
func (store *Store) visitRecords(first, end segmentID, visit func(entry) error) error {
	getID := func(_, value []byte) chunk.ID { return decodeID(value) }
	return store.visitEntries(makeKey(prefixLocation, uint64(first)), makeKey(prefixLocation, uint64(end)), getID, visit)
}

// visitEntries calls visit, with no iterator open, for the chunks with a record that the keys in [start, end) name.
func (store *Store) visitEntries(start, end []byte, getID func(key, value []byte) chunk.ID, visit func(entry) error) error {
	return store.visitIDs(start, end, getID, func(ids []chunk.ID) error {
		for _, id := range ids {
			found, err := store.getEntry(store.index, id)
			if err == nil && found.hasRecord() {
				err = visit(found)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// visitIDs calls visit, with no iterator open, for batches of the chunks that the keys in [start, end) name.
func (store *Store) visitIDs(start, end []byte, getID func(key, value []byte) chunk.ID, visit func([]chunk.ID) error) error {
	for {
		var ids []chunk.ID
		nextStart := []byte{start[0]}
		err := store.scanRange(start, end, func(key, value []byte) bool {
			ids = append(ids, getID(key, value))
			nextStart = append(append(nextStart[:1], key...), 0)
			return len(ids) < scanBatchCount
		})
		if err == nil {
			err = visit(ids)
		}
		if err != nil || len(ids) < scanBatchCount {
			return err
		}
		start = nextStart
	}
}

// VerifyChunk reports whether the disk has a copy that matches the checksums of reference. It marks a copy that does not as damaged.
func (store *Store) VerifyChunk(reference chunk.Reference) (isIntact bool, _ error) {
	buffer, err := store.readSpan(reference, reference.FullSpan(), sourceDisk)
	if err != nil {
		return false, ignoreLostRecord(err)
	}
	buffer.Free()
	return true, nil
}

// ignoreLostRecord returns nil if err says that a chunk was deleted or is marked damaged.
func ignoreLostRecord(err error) error {
	if errors.Is(err, chunk.ErrNotFound) || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrRefused) {
		return nil
	}
	return err
}
