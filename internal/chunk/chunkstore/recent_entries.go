package chunkstore

import (
	"sync"

	"github.com/kivane/kivo/internal/chunk"
)

// recentEntryCount is the number of slots of recentEntries, which then takes 9 MiB.
const recentEntryCount = 1 << 17

// recentEntries caches the index entries that were written last.
// Both peers list each new chunk within a second, and most reads are of new chunks.
//
// A cached entry equals the committed one: an update removes it before its commit, and inserts the new one afterwards.
// The table has its own mutex, because a hung write can hold the store's.
type recentEntries struct {
	mu    sync.Mutex
	slots *[recentEntryCount]entry
}

// getSlotLocked gives the consecutive chunks of a session adjacent slots.
func (recent *recentEntries) getSlotLocked(id chunk.ID) *entry {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &recent.slots[(uint64(id.Session)*goldenRatio>>32+id.Counter)%recentEntryCount]
}

func (recent *recentEntries) get(id chunk.ID) (found entry, isCached bool) {
	recent.mu.Lock()
	defer recent.mu.Unlock()
	found = *recent.getSlotLocked(id)
	return found, found.state != StateAbsent && found.reference.ID == id
}

// remove empties the slots of changed.
func (recent *recentEntries) remove(changed []entry) {
	recent.mu.Lock()
	defer recent.mu.Unlock()
	for _, removed := range changed {
		*recent.getSlotLocked(removed.reference.ID) = entry{}
	}
}

// insert takes committed entries in the order of their changes. An absent one empties its slot.
func (recent *recentEntries) insert(changed []entry) {
	recent.mu.Lock()
	defer recent.mu.Unlock()
	for _, inserted := range changed {
		*recent.getSlotLocked(inserted.reference.ID) = inserted
	}
}

// getCachedEntry is getEntry of the committed index. Checks of the disk must not use it.
func (store *Store) getCachedEntry(id chunk.ID) (entry, error) {
	if found, isCached := store.recentEntries.get(id); isCached {
		return found, nil
	}
	return store.getEntry(store.index, id)
}
