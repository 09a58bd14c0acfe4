package chunkstore

import (
	"math"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
)

// Cursor is a position in a store's change log. The log has one entry for each
// stored chunk and each tombstone, ordered by sequence within its group. Every
// Open starts a random epoch, so a store can recognize a cursor that it issued
// before it was wiped or rolled back. The zero Cursor is the start.
type Cursor struct {
	Epoch    uint64
	Sequence uint64
}

// Change is an entry of the change log.
type Change struct {
	Reference  chunk.Reference
	IsDeletion bool
	Sequence   uint64
}

// Epoch returns the epoch that Open started.
func (store *Store) Epoch() uint64 { return store.epoch }

// SyncChanges makes the change log durable and returns its end. Only a synced
// position may leave the node; otherwise a crash would look like a rollback.
func (store *Store) SyncChanges() (Cursor, error) { return store.SyncChangesThrough(math.MaxUint64) }

// SyncChangesThrough is like SyncChanges, but may return an earlier position that is at least minSequence.
func (store *Store) SyncChangesThrough(minSequence uint64) (Cursor, error) {
	store.mu.Lock()
	sequence, syncedSequence := store.mu.sequence, store.mu.syncedSequence
	store.mu.Unlock()
	if min(sequence, minSequence) <= syncedSequence {
		return Cursor{Epoch: store.epoch, Sequence: syncedSequence}, nil
	}
	if err := store.Sync(); err != nil {
		return Cursor{}, err
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	store.mu.syncedSequence = max(store.mu.syncedSequence, sequence)
	return Cursor{Epoch: store.epoch, Sequence: sequence}, nil
}

// ResolveCursor returns the sequence through which the holder of cursor has
// seen this store's log, and whether it has also seen changes that the store lost.
func (store *Store) ResolveCursor(cursor Cursor) (sequence uint64, hasLostChanges bool) {
	if cursor.Epoch == store.epoch {
		return cursor.Sequence, false
	}
	end := store.epochEnds[cursor.Epoch]
	return min(cursor.Sequence, end), cursor.Sequence > end
}

// ListChanges returns at most limit changes of group with sequences in (after, through].
func (store *Store) ListChanges(group chunk.GroupID, after, through uint64, limit int) ([]Change, error) {
	if limit <= 0 || after >= min(through, store.GetGroupSummary(group).LastSequence) {
		return nil, nil
	}
	var changes []Change
	start, end := makeKey(prefixChange, uint64(group), after+1), makeKey(prefixChange, uint64(group), through+1)
	err := store.scanRange(start, end, func(key, value []byte) bool {
		changes = append(changes, Change{
			Reference:  decodeReference(value),
			IsDeletion: State(value[referenceSize]) == StateDeleted,
			Sequence:   decodeInteger(key, 1),
		})
		return len(changes) < limit
	})
	return changes, err
}

// GetGroupSummary returns the counters of group.
func (store *Store) GetGroupSummary(group chunk.GroupID) GroupSummary {
	store.mu.Lock()
	defer store.mu.Unlock()
	if summary := store.mu.groups[group]; summary != nil {
		return *summary
	}
	return GroupSummary{}
}

// Delete replaces the chunks with tombstones, even those that the store lacks. It is durable after Sync.
func (store *Store) Delete(references []chunk.Reference) error {
	defer wait.Notify(store.compactionSignal)
	return store.updateEntries(listIDs(references), func(index int, current entry) entry {
		if current.state == StateDeleted {
			return current
		}
		return entry{reference: references[index], state: StateDeleted}
	})
}

// Revive undoes deletions of chunks that are still referenced. It removes this store's tombstones,
// and lists the chunks that it has once more, so that the peers with a tombstone see them.
func (store *Store) Revive(references []chunk.Reference) error {
	return store.updateEntries(listIDs(references), func(_ int, current entry) entry {
		if !current.hasRecord() {
			return entry{}
		}
		current.sequence = 0
		return current
	})
}

func listIDs(references []chunk.Reference) []chunk.ID {
	ids := make([]chunk.ID, len(references))
	for index, reference := range references {
		ids[index] = reference.ID
	}
	return ids
}

// TrimTombstones removes the tombstones of group with sequences up to through.
func (store *Store) TrimTombstones(group chunk.GroupID, through uint64) error {
	start, end := makeKey(prefixTombstone, uint64(group)), makeKey(prefixTombstone, uint64(group), through+1)
	return store.visitIDs(start, end, func(_, value []byte) chunk.ID { return decodeID(value) }, func(ids []chunk.ID) error {
		return store.updateEntries(ids, func(_ int, current entry) entry {
			if current.state == StateDeleted {
				return entry{}
			}
			return current
		})
	})
}

// DropGroup removes the entries of group with sequences up to through, and leaves no tombstones.
func (store *Store) DropGroup(group chunk.GroupID, through uint64) error {
	start, end := makeKey(prefixChange, uint64(group)), makeKey(prefixChange, uint64(group), through+1)
	defer wait.Notify(store.compactionSignal)
	return store.visitIDs(start, end, func(_, value []byte) chunk.ID { return decodeID(value) }, func(ids []chunk.ID) error {
		return store.updateEntries(ids, func(_ int, current entry) entry {
			if current.sequence <= through {
				return entry{}
			}
			return current
		})
	})
}
