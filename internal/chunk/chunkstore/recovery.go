package chunkstore

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// A store with a small capacity uses smaller segments, so that compacting one fits in the reserve.
	defaultSegmentSize         = 64 << 20
	minSegmentCountPerCapacity = 128
)

// recoverStore returns a store with no workers. Its error wraps errIndexCorrupt if a rebuild would help.
func recoverStore(config Config) (*Store, error) {
	store := &Store{
		config:           config,
		maxSegmentSize:   defaultSegmentSize,
		epoch:            rand.Uint64() | 1,
		epochEnds:        map[uint64]uint64{},
		recentEntries:    recentEntries{slots: new([recentEntryCount]entry)},
		compactionSignal: make(chan struct{}, 1),
	}
	if config.Capacity != 0 {
		store.maxSegmentSize = min(defaultSegmentSize, config.Capacity/minSegmentCountPerCapacity)
	}
	store.ctx, store.cancel = context.WithCancelCause(context.Background())
	store.mu.segments = map[segmentID]*segment{}
	store.mu.groups = map[chunk.GroupID]*GroupSummary{}
	store.mu.counterBounds = counterBounds{}
	store.mu.damageSignal = make(chan struct{})
	store.mu.refusals = map[chunk.ID]time.Time{}
	if err := store.openIndex(); err != nil {
		return nil, err
	}
	for _, step := range []func() error{store.checkIndex, store.recoverSegments, store.Sync} {
		if err := step(); err != nil {
			return nil, errors.Join(err, store.index.Close())
		}
	}
	store.measureSpace()
	return store, nil
}

// checkIndex loads the index, and reads the metadata too: the caller cannot start if that is damaged.
func (store *Store) checkIndex() error {
	_, err := store.ListMetadata()
	if err == nil {
		store.mu.batches, err = kv.LoadBatchChain(store.index, prefixBatch)
	}
	if err == nil {
		err = store.loadIndex()
	}
	if err == nil {
		getID := func(key, _ []byte) chunk.ID { return decodeID(key) }
		err = store.visitEntries([]byte{prefixDamaged}, []byte{prefixDamaged + 1}, getID, func(found entry) error {
			store.mu.segments[found.location.segment].damagedCount++
			return nil
		})
	}
	return classifyIndexError(err)
}

// loadIndex reads the counters and ends the previous epoch.
func (store *Store) loadIndex() error {
	return store.updateIndex(func(update *indexUpdate) error {
		state := &store.mu
		return errors.Join(
			store.scanPrefix(prefixSegment, func(key, value []byte) {
				loaded := &segment{size: int64(decodeInteger(value, 0)), liveBytes: int64(decodeInteger(value, 1))}
				state.lastSegment = segmentID(decodeInteger(key, 0))
				state.segments[state.lastSegment] = loaded
				state.space.segmentBytes += loaded.size
				state.space.liveBytes += loaded.liveBytes
			}),
			store.scanPrefix(prefixGroup, func(key, value []byte) {
				state.groups[chunk.GroupID(decodeInteger(key, 0))] = &GroupSummary{
					ChunkCount:   int64(decodeInteger(value, 0)),
					DamagedCount: int64(decodeInteger(value, 1)),
					DataBytes:    int64(decodeInteger(value, 2)),
					LastSequence: decodeInteger(value, 3),
				}
			}),
			store.scanPrefix(prefixRefusal, func(key, _ []byte) { state.refusals[decodeID(key)] = time.Now() }),
			store.scanPrefix(prefixEpoch, func(key, value []byte) { store.epochEnds[decodeInteger(key, 0)] = decodeInteger(value, 0) }),
			store.scanPrefix(prefixHead, func(_, value []byte) {
				previousEpoch := decodeInteger(value, 0)
				state.sequence = decodeInteger(value, 1)
				store.epochEnds[previousEpoch] = state.sequence
				update.setKey(makeKey(prefixEpoch, previousEpoch), appendIntegers(nil, state.sequence))
			}),
		)
	})
}

// recoverSegments reconciles the index with the files.
func (store *Store) recoverSegments() error {
	fileSizes, err := store.listSegmentFiles()
	if err != nil {
		return err
	}
	for id := range fileSizes {
		if store.mu.segments[id] == nil {
			store.mu.segments[id] = &segment{}
		}
		store.mu.lastSegment = max(store.mu.lastSegment, id)
	}
	for _, id := range slices.Sorted(maps.Keys(store.mu.segments)) {
		switch indexedSize, fileSize := store.mu.segments[id].size, fileSizes[id]; {
		case fileSize > indexedSize:
			err = store.replaySegment(location{segment: id, offset: indexedSize}, fileSize)
		case fileSize < indexedSize:
			err = store.markTruncated(id, fileSize)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaySegment indexes the intact records from start to the end of the file.
func (store *Store) replaySegment(start location, fileSize int64) error {
	file, err := store.config.FS.OpenReadWrite(store.getSegmentPath(start.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	tail := make([]byte, fileSize-start.offset)
	if err := errors.Join(readDurably(file, tail, start.offset), file.Close()); err != nil {
		return err
	}
	return store.updateIndex(func(update *indexUpdate) error {
		update.extendSegment(start.segment, fileSize)
		return scanRecords(tail, start, func(reference chunk.Reference, at location) error {
			_, err := update.addRecord(reference, at, PurposeRepair)
			return err
		})
	})
}

// readDurably fills data with what the disk holds at offset. After a process crash the page cache may hold
// more: dirty pages, and pages that Linux marked clean after a failed writeback, which no later sync reports.
func readDurably(file vfs.File, data []byte, offset int64) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
	}
	_, err := file.ReadAt(data, offset)
	return err
}

// scanRecords visits the intact records in data, which begins at start. It skips torn and damaged ones.
func scanRecords(data []byte, start location, visit func(chunk.Reference, location) error) error {
	for offset := 0; ; {
		distance := bytes.Index(data[offset:], []byte(recordMagic))
		if distance < 0 {
			return nil
		}
		offset += distance
		at := location{segment: start.segment, offset: start.offset + int64(offset)}
		reference, isIntact := decodeRecord(data[offset:], at)
		if !isIntact {
			offset++
			continue
		}
		if err := visit(reference, at); err != nil {
			return err
		}
		offset += int(getRecordSize(reference))
	}
}

// markTruncated marks the chunks of a segment that end after fileSize as damaged.
func (store *Store) markTruncated(id segmentID, fileSize int64) error {
	return store.visitRecords(id, id+1, func(found entry) error {
		return store.updateEntries([]chunk.ID{found.reference.ID}, func(_ int, current entry) entry {
			if current.location.offset+getRecordSize(current.reference) > fileSize {
				current.state = StateDamaged
			}
			return current
		})
	})
}
