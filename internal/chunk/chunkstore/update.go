package chunkstore

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kivane/kivo/internal/chunk"
)

// segment describes one segment file.
type segment struct {
	size      int64 // Every record below it is in the index or is dead.
	liveBytes int64
	// damagedCount is the number of live records that are marked damaged. It is not stored.
	damagedCount int64
	// sealSignal asks the segment's writer to start another. It is nil once nothing is appended any more.
	sealSignal chan struct{}
	// lastRelease is when a record last became dead.
	lastRelease time.Time
	// retryTime delays compaction after it left records behind.
	retryTime time.Time
}

// GroupSummary describes the store's part of one placement group.
type GroupSummary struct {
	ChunkCount   int64
	DamagedCount int64
	DataBytes    int64
	// LastSequence is the sequence of the group's last change.
	LastSequence uint64
}

// indexUpdate is one atomic change of the index and of the counters derived from it.
type indexUpdate struct {
	store    *Store
	batch    *pebble.Batch
	segments map[segmentID]struct{}
	groups   map[chunk.GroupID]struct{}
	// changedEntries lists the new entries, in order. A removed one is absent and keeps its reference.
	changedEntries []entry
}

// updateIndex commits, without a sync, what apply does while it holds store.mu.
// apply fails only if the index has failed, after which nothing is committed.
func (store *Store) updateIndex(apply func(*indexUpdate) error) error {
	store.mu.Lock()
	defer store.mu.Unlock()
	if err := store.checkRunning(); err != nil {
		return err
	}
	update := &indexUpdate{
		store:    store,
		batch:    store.index.NewIndexedBatch(),
		segments: map[segmentID]struct{}{},
		groups:   map[chunk.GroupID]struct{}{},
	}
	defer func() { _ = update.batch.Close() }() // Fails only if closed twice.
	if err := apply(update); err != nil {
		return store.checkIndexError(err)
	}
	for id := range update.segments {
		segment := store.mu.segments[id]
		update.setKey(makeKey(prefixSegment, uint64(id)), appendIntegers(nil, uint64(segment.size), uint64(segment.liveBytes)))
	}
	for id := range update.groups {
		group := store.mu.groups[id]
		update.setKey(makeKey(prefixGroup, uint64(id)),
			appendIntegers(nil, uint64(group.ChunkCount), uint64(group.DamagedCount), uint64(group.DataBytes), group.LastSequence))
	}
	update.setKey(makeKey(prefixHead), appendIntegers(nil, store.epoch, store.mu.sequence))
	if err := store.mu.batches.Append(update.batch); err != nil {
		return store.checkIndexError(err)
	}
	store.recentEntries.remove(update.changedEntries)
	if err := update.batch.Commit(pebble.NoSync); err != nil {
		return store.checkIndexError(err)
	}
	store.recentEntries.insert(update.changedEntries)
	return nil
}

// Writes to a batch fail only for keys and values of gigabytes.
func (update *indexUpdate) setKey(key, value []byte) { _ = update.batch.Set(key, value, nil) }
func (update *indexUpdate) deleteKey(key []byte)     { _ = update.batch.Delete(key, nil) }

func (update *indexUpdate) getEntry(id chunk.ID) (entry, error) {
	return update.store.getEntry(update.batch, id)
}

// replaceEntry changes a chunk's entry from previous to next and maintains
// every derived key and counter. A next.sequence of 0 appends a change log entry.
func (update *indexUpdate) replaceEntry(previous, next entry) {
	if previous.hasRecord() {
		update.countRecord(previous, -1)
		update.deleteKey(makeLocationKey(previous.location))
	}
	if previous.state == StateDamaged {
		update.deleteKey(makeIDKey(prefixDamaged, previous.reference.ID))
	}
	if previous.state != StateAbsent && previous.sequence != next.sequence {
		group := uint64(previous.reference.Group)
		update.deleteKey(makeKey(prefixChange, group, previous.sequence))
		if previous.state == StateDeleted {
			update.deleteKey(makeKey(prefixTombstone, group, previous.sequence))
		}
	}
	if next.state == StateAbsent {
		update.deleteKey(makeChunkKey(previous.reference.ID))
		update.changedEntries = append(update.changedEntries, entry{reference: previous.reference})
		return
	}
	if next.sequence == 0 {
		next.sequence = update.appendChange(next)
	}
	if next.hasRecord() {
		update.countRecord(next, 1)
		update.setKey(makeLocationKey(next.location), appendID(nil, next.reference.ID))
	}
	if next.state == StateDamaged {
		update.setKey(makeIDKey(prefixDamaged, next.reference.ID), nil)
	}
	update.store.mu.counterBounds.raise(next.reference.ID)
	update.setKey(makeChunkKey(next.reference.ID), next.encode())
	update.changedEntries = append(update.changedEntries, next)
}

func (update *indexUpdate) appendChange(changed entry) (sequence uint64) {
	update.store.mu.sequence++
	sequence = update.store.mu.sequence
	group := changed.reference.Group
	update.modifyGroup(group).LastSequence = sequence
	update.setKey(makeKey(prefixChange, uint64(group), sequence), append(appendReference(nil, changed.reference), byte(changed.state)))
	if changed.state == StateDeleted {
		update.setKey(makeKey(prefixTombstone, uint64(group), sequence), appendID(nil, changed.reference.ID))
	}
	return sequence
}

// countRecord adds the record of counted to the counters if sign is 1, and subtracts it if sign is -1.
func (update *indexUpdate) countRecord(counted entry, sign int64) {
	group := update.modifyGroup(counted.reference.Group)
	group.ChunkCount += sign
	group.DataBytes += sign * int64(counted.reference.Size)
	segment := update.modifySegment(counted.location.segment)
	if counted.state == StateDamaged {
		group.DamagedCount += sign
		segment.damagedCount += sign
	}
	segment.liveBytes += sign * getRecordSize(counted.reference)
	update.store.mu.space.liveBytes += sign * getRecordSize(counted.reference)
	if sign < 0 {
		segment.lastRelease = time.Now()
	}
}

// extendSegment records that the index covers the segment up to size.
func (update *indexUpdate) extendSegment(id segmentID, size int64) {
	segment := update.modifySegment(id)
	update.store.mu.space.segmentBytes += size - segment.size
	segment.size = size
}

func (update *indexUpdate) modifySegment(id segmentID) *segment {
	update.segments[id] = struct{}{}
	return update.store.mu.segments[id]
}

func (update *indexUpdate) modifyGroup(id chunk.GroupID) *GroupSummary {
	update.groups[id] = struct{}{}
	if update.store.mu.groups[id] == nil {
		update.store.mu.groups[id] = &GroupSummary{}
	}
	return update.store.mu.groups[id]
}

// addRecord indexes a synced record in place of any earlier copy. If it returns
// a rejection, the record is dead. A copy made by compaction never adds a chunk.
func (update *indexUpdate) addRecord(reference chunk.Reference, at location, purpose Purpose) (rejection, err error) {
	var previous entry
	mayExist, err := update.store.mu.counterBounds.mayContain(update.batch, reference.ID)
	if mayExist {
		previous, err = update.getEntry(reference.ID)
	}
	if err != nil {
		return nil, err
	}
	next := entry{reference: reference, state: StateStored, location: at}
	switch {
	case previous.state == StateDeleted, previous.state == StateAbsent && purpose == purposeCompaction:
		return fmt.Errorf("%w: %v has been deleted", chunk.ErrRefused, reference.ID), nil
	case previous.state != StateAbsent && previous.reference != reference:
		return fmt.Errorf("%w: %v already exists with other content", chunk.ErrInvalid, reference.ID), nil
	case previous.state == StateStored:
		// A repaired chunk gets a new sequence instead, because peers may have skipped it.
		next.sequence = previous.sequence
	}
	update.replaceEntry(previous, next)
	return nil, nil
}

// updateBatchCount bounds how long a background update holds store.mu.
const updateBatchCount = 64

// updateEntries replaces the entry of each of ids, in several updates, with
// what transform returns for its index in ids and its current entry.
func (store *Store) updateEntries(ids []chunk.ID, transform func(index int, current entry) entry) error {
	for start := 0; start < len(ids); start += updateBatchCount {
		batch := ids[start:min(start+updateBatchCount, len(ids))]
		for _, id := range batch {
			// Loads the blocks into the cache, so that no disk read happens under store.mu.
			if _, err := store.getEntry(store.index, id); err != nil {
				return err
			}
		}
		err := store.updateIndex(func(update *indexUpdate) error {
			for index, id := range batch {
				current, err := update.getEntry(id)
				if err != nil {
					return err
				}
				if next := transform(start+index, current); next != current {
					update.replaceEntry(current, next)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
