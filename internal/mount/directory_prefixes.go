package mount

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

// prefixStore mirrors the prefixes of each [offsetTable] in the supervisor's table, so that the next daemon continues its listing.
//
// The mirrored prefixes of a directory are always its latest ones, or none. So the next daemon reuses no number.
type prefixStore struct {
	shared *supervisor.HandleTable

	mu          sync.Mutex
	freeIndexes []int
	// slotIndexes holds the slots of each directory handle, by ascending number.
	slotIndexes map[uint64][]int
}

// newPrefixStore adopts the prefixes of previous daemons.
func newPrefixStore(shared *supervisor.HandleTable) *prefixStore {
	store, slots := &prefixStore{shared: shared, slotIndexes: make(map[uint64][]int)}, shared.GetNamePrefixSlots()
	for index := range slots {
		if handle := slots[index].DirectoryHandle.Load(); handle != 0 {
			store.slotIndexes[handle] = append(store.slotIndexes[handle], index)
		} else {
			store.freeIndexes = append(store.freeIndexes, index)
		}
	}
	for _, indexes := range store.slotIndexes {
		slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(slots[left].Number, slots[right].Number) })
	}
	return store
}

// addPrefix precedes the first reply that refers to number. In a full table it replaces the oldest prefix of handle.
func (store *prefixStore) addPrefix(handle, number uint64, prefix string) {
	store.mu.Lock()
	defer store.mu.Unlock()
	indexes := store.slotIndexes[handle]
	index, err := supervisor.AllocateIndex(&store.freeIndexes, store.shared.AddNamePrefixSlot)
	if err != nil {
		if len(indexes) == 0 {
			return
		}
		index, indexes = indexes[0], indexes[1:]
	}
	slot := &store.shared.GetNamePrefixSlots()[index]
	slot.DirectoryHandle.Store(0)
	slot.Number, slot.Size = number, uint8(copy(slot.Bytes[:], prefix))
	slot.DirectoryHandle.Store(handle)
	store.slotIndexes[handle] = append(indexes, index)
}

// listPrefixes returns the mirrored prefixes of handle, and how many numbers precede them.
func (store *prefixStore) listPrefixes(handle uint64) (prefixes []string, forgottenCount uint64) {
	store.mu.Lock()
	defer store.mu.Unlock()
	for _, index := range store.slotIndexes[handle] {
		slot := &store.shared.GetNamePrefixSlots()[index]
		prefixes = append(prefixes, string(slot.Bytes[:slot.Size]))
		forgottenCount = slot.Number - uint64(len(prefixes))
	}
	return prefixes, forgottenCount
}

func (store *prefixStore) removeDirectory(handle uint64) {
	store.mu.Lock()
	defer store.mu.Unlock()
	for _, index := range store.slotIndexes[handle] {
		store.shared.GetNamePrefixSlots()[index].DirectoryHandle.Store(0)
		store.freeIndexes = append(store.freeIndexes, index)
	}
	delete(store.slotIndexes, handle)
}
